"""Changes of the quorum: the nodes that run the controllers, the ledger, the grantors and managed etcd.

A change adds or removes one member, so every majority before it intersects every majority after it. It takes three
generations of the `Quorum` record. Each is committed to the metadata store, so any leader can continue the change.

| Stage    | Who counts  | Ends when                                                                              |
|----------|-------------|----------------------------------------------------------------------------------------|
| Prepared | Old members | A new member has the ledger, and both majorities know the change (`start_rule`).       |
| Applied  | New members | A new majority refuses earlier generations, and its members have merged their ledgers. |
|          |             | The leases from earlier generations have expired (`acknowledgment.py`).                |
| Complete | New members | The next change is prepared.                                                           |

The Applied stage cannot be reverted, so it waits only for the members that the cluster needs anyway.
"""

from collections.abc import Collection, Iterable, Mapping, Set

from msgspec.structs import replace

from expunge.api import QuorumStatus
from expunge.config import NodeConfig, Quorum, QuorumAction, QuorumChange, Service
from expunge.errors import InvalidInputError, NotFoundError
from expunge.formats import Message
from expunge.protocol import QuorumProgress

MIN_MEMBER_COUNT = 3
# Five, and the replacement for one of them.
MAX_MEMBER_COUNT = 6


class LedgerReport(Message, frozen=True):
    """The state of a ledger node that has caught up."""

    # The node refuses clients of earlier generations.
    generation: int
    # The peers that it has merged since they started to refuse those clients too.
    merged_names: frozenset[str]


def compute_majority_size(member_count: int) -> int:
    return member_count // 2 + 1


def has_majority(names: Iterable[str], member_names: Set[str]) -> bool:
    return len(member_names & set(names)) >= compute_majority_size(len(member_names))


def is_change_applied(quorum: Quorum) -> bool:
    change = quorum.change
    return change is not None and (change.node in quorum.members) == (change.action == "add")


def list_member_sets(quorum: Quorum) -> list[frozenset[str]]:
    """Return the members' names or, during a change, their names before it and after it."""
    names = frozenset(node.name for node in quorum.members)
    if quorum.change is None:
        return [names]
    other_names = names ^ {quorum.change.node.name}
    return [other_names, names] if is_change_applied(quorum) else [names, other_names]


def plan_request(
    quorum: Quorum,
    action: QuorumAction,
    name: str,
    nodes: Mapping[str, NodeConfig],
    reachable_nodes: Collection[NodeConfig],
) -> Quorum:
    """Return the record to commit for `quorum ACTION NAME`, or `quorum` itself if there is none.

    The caller repeats the request until the result has no change. `nodes` has the current address of each known node.
    """
    node = nodes.get(name)
    if change := quorum.change:
        is_same_node = change.node.name == name if action == "remove" else change.node == node
        if is_same_node and action != change.action and not is_change_applied(quorum):
            return _create_next_record(quorum, None)
        return quorum
    member = next((member for member in quorum.members if member.name == name), None)
    if member is None:
        if node is None:
            raise NotFoundError(f"the cluster has no such node; its nodes are {sorted(nodes)}")
        return _prepare_addition(quorum, node, reachable_nodes) if action == "add" else quorum
    # A node that has moved to another address is added again once its old address has been removed.
    if action == "remove" or node not in (None, member):
        return _prepare_removal(quorum, member, reachable_nodes)
    _check_node_answers(member, reachable_nodes)
    return quorum


def find_ledger_blocker(quorum: Quorum, reports: Mapping[str, LedgerReport]) -> str | None:
    """Return why the ledger is not ready for the next stage of `quorum.change`, or None if it is."""
    assert quorum.change is not None
    old_names, new_names = list_member_sets(quorum)
    required_sets = [new_names] if is_change_applied(quorum) else [old_names, new_names]
    ready_names = {
        name
        for name, report in reports.items()
        if report.generation == quorum.generation and has_majority(report.merged_names | {name}, required_sets[0])
    }
    if quorum.change.action == "add" and not is_change_applied(quorum) and quorum.change.node.name not in ready_names:
        return f"{quorum.change.node.name} has not copied the ledger yet"
    if not all(has_majority(ready_names, names) for names in required_sets):
        return f"the ledger has not confirmed the change on {sorted(frozenset.union(*required_sets) - ready_names)}"
    return None


def find_service_blocker(quorum: Quorum, unreachable_names: Mapping[Service, Set[str]]) -> str | None:
    """Return which service would stop if the prepared `quorum.change` were applied, or None.

    `unreachable_names` has, by service, the nodes on which it does not answer.
    """
    _, new_names = list_member_sets(quorum)
    for service, names in unreachable_names.items():
        required_count = 1 if service == "controller" else compute_majority_size(len(new_names))
        if len(new_names - names) < required_count:
            return (
                f"the members {sorted(new_names)} need the service {service} on {required_count} of them, and it does"
                f" not answer on {sorted(new_names & names)}: start it there first"
            )
    return None


def advance_change(quorum: Quorum) -> Quorum:
    """Return the record of the next stage of `quorum.change`."""
    assert quorum.change is not None
    if is_change_applied(quorum):
        return replace(_create_next_record(quorum, None), vacancy=quorum.vacancy, next_vacancy=quorum.next_vacancy)
    members = tuple(node for node in quorum.list_nodes() if quorum.change.action == "add" or node != quorum.change.node)
    record = quorum.create_next_generation(members, quorum.change)
    if quorum.change.action == "add":
        return replace(record, vacancy=quorum.next_vacancy)
    return replace(record, vacancy=quorum.vacancy, next_vacancy=quorum.next_vacancy)


def create_quorum_status(progress: QuorumProgress) -> QuorumStatus:
    change = progress.quorum.change
    names = [node.name for node in progress.quorum.members]
    description = f"{change.action} {change.node.name}" if change else None
    vacancy = progress.quorum.vacancy.name if progress.quorum.vacancy else None
    return QuorumStatus(names, description, progress.wait_reason, progress.quorum.generation, vacancy)


def _create_next_record(quorum: Quorum, change: QuorumChange | None) -> Quorum:
    return quorum.create_next_generation(quorum.members, change)


def _check_node_answers(node: NodeConfig, reachable_nodes: Collection[NodeConfig]) -> None:
    if node not in reachable_nodes:
        address = f"{node.host}:{node.get_port('supervisor')}"
        raise InvalidInputError(f"{node.name} does not answer at {address}: start `expunge node` there first")


def _prepare_addition(quorum: Quorum, node: NodeConfig, reachable_nodes: Collection[NodeConfig]) -> Quorum:
    if len(quorum.members) >= MAX_MEMBER_COUNT:
        raise InvalidInputError(f"the quorum has {MAX_MEMBER_COUNT} members, which is the limit: remove one first")
    for member in quorum.members:
        if (member.host, member.base_port) == (node.host, node.base_port):
            raise InvalidInputError(
                f"{node.name} has the address of {member.name}: run `expunge quorum remove {member.name}` first"
            )
    _check_node_answers(node, reachable_nodes)
    return _create_next_record(quorum, QuorumChange("add", node))


def _prepare_removal(quorum: Quorum, member: NodeConfig, reachable_nodes: Collection[NodeConfig]) -> Quorum:
    remaining_nodes = [node for node in quorum.members if node != member]
    # Two members tolerate no failure, but neither do three of which one is lost.
    min_count = MIN_MEMBER_COUNT if member in reachable_nodes else MIN_MEMBER_COUNT - 1
    if len(remaining_nodes) < min_count:
        raise InvalidInputError(
            f"without {member.name} the quorum would have fewer than {MIN_MEMBER_COUNT} members: add another one first"
        )
    absent_names = [node.name for node in remaining_nodes if node not in reachable_nodes]
    if len(remaining_nodes) - len(absent_names) < compute_majority_size(len(remaining_nodes)):
        raise InvalidInputError(
            f"without {member.name} the quorum would lose its majority: start or remove {absent_names} first"
        )
    return _create_next_record(quorum, QuorumChange("remove", member))
