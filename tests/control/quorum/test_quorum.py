"""The requests that change the quorum, and an exhaustive model of the ledger during the changes."""

import functools
import itertools
from typing import NamedTuple

import pytest

from expunge.config import NodeConfig, Quorum, QuorumChange
from expunge.control.quorum import changes as quorum_module
from expunge.control.quorum import start_rule
from expunge.control.quorum.changes import LedgerReport, advance_change, find_ledger_blocker, has_majority, plan_request
from expunge.errors import InvalidInputError, NotFoundError

NODES = {name: NodeConfig(name, f"host-{name}") for name in "abcdefg"}


def create_quorum(names: str) -> Quorum:
    return Quorum(1, tuple(map(NODES.get, names)))


def plan_change(quorum: Quorum, request: str, absent_names: str = "") -> Quorum:
    return plan_request(quorum, *request.split(), NODES, [NODES[name] for name in NODES if name not in absent_names])


@pytest.mark.parametrize(
    ("names", "request_text", "absent_names", "message"),
    [
        ("abc", "remove c", "", "fewer than 3"),
        ("ab", "remove b", "b", "fewer than 3"),
        ("abcde", "remove a", "de", "lose its majority"),
        ("abc", "add d", "d", "does not answer"),
        ("abc", "add c", "c", "does not answer"),
        ("abcdef", "add g", "", "the limit"),
        ("abc", "add x", "", "no such node"),
        ("abc", "remove x", "", "no such node"),
    ],
)
def test_unsafe_request_is_refused(names, request_text, absent_names, message):
    with pytest.raises((InvalidInputError, NotFoundError), match=message):
        plan_change(create_quorum(names), request_text, absent_names)


def test_one_change_runs_at_a_time_and_is_reverted_only_before_it_is_applied():
    quorum = create_quorum("abc")
    assert plan_change(quorum, "add a") == plan_change(quorum, "remove d") == quorum
    prepared = plan_change(quorum, "add d")
    assert prepared == Quorum(2, quorum.members, QuorumChange("add", NODES["d"]))
    assert plan_change(prepared, "add d") == plan_change(prepared, "add e") == prepared
    assert plan_change(prepared, "remove d") == Quorum(3, quorum.members)
    assert plan_change(advance_change(prepared), "remove d") == advance_change(prepared)


def test_new_member_counts_only_once_it_has_the_ledger():
    prepared = plan_change(create_quorum("abc"), "add d")
    reports = dict.fromkeys("abc", LedgerReport(2, frozenset("abc")))
    assert "d has not copied" in find_ledger_blocker(prepared, reports | {"d": LedgerReport(2, frozenset("a"))})
    assert find_ledger_blocker(prepared, reports | {"d": LedgerReport(2, frozenset("ab"))}) is None


def test_applied_removal_needs_the_ledger_only_on_a_majority_of_the_new_members():
    prepared = plan_change(create_quorum("abcd"), "remove d", absent_names="d")
    applied = advance_change(prepared)
    assert find_ledger_blocker(prepared, dict.fromkeys("ab", LedgerReport(2, frozenset("ab"))))
    assert find_ledger_blocker(applied, dict.fromkeys("ad", LedgerReport(3, frozenset("ad"))))
    assert find_ledger_blocker(applied, dict.fromkeys("ab", LedgerReport(3, frozenset("ab")))) is None


@pytest.mark.parametrize(
    ("names", "request_text", "service", "unreachable_names", "is_blocked"),
    [
        ("abcde", "remove a", "etcd", "de", True),
        ("abcde", "remove a", "ledger", "de", True),
        ("abcde", "remove e", "etcd", "de", False),
        ("abc", "add d", "grantor", "cd", True),
        ("abc", "add d", "grantor", "c", False),
        ("abcd", "remove a", "controller", "bcd", True),
        ("abcd", "remove a", "controller", "cd", False),
    ],
)
def test_change_must_not_stop_a_service(names, request_text, service, unreachable_names, is_blocked):
    prepared = plan_change(create_quorum(names), request_text)
    assert bool(quorum_module.find_service_blocker(prepared, {service: set(unreachable_names)})) == is_blocked


class State(NamedTuple):
    """Records are named by their index in the sequence of all records."""

    committed_index: int
    # The record that each node has stored.
    known_indexes: tuple[int, ...]
    # The nodes that have the item. It is empty until a client has written it to a majority.
    holders: frozenset[str] = frozenset()
    is_written: bool = False
    # The node that has returned with an old disk, and has not caught up.
    starting_name: str | None = None
    has_lost_disk: bool = False


def list_subsets(names):
    return [frozenset(subset) for count in range(len(names) + 1) for subset in itertools.combinations(names, count)]


class LedgerModel:
    """A client of any generation writes one item, one disk is rolled back, and nodes learn records at any time."""

    def __init__(self, names: str, requests: list[str]) -> None:
        self.records = [create_quorum(names)]
        for request in requests:
            self.records.append(plan_change(self.records[-1], request, request[-1] * request.startswith("remove")))
            while self.records[-1].change:
                self.records.append(advance_change(self.records[-1]))
        self.member_names = [frozenset(node.name for node in record.members) for record in self.records]
        self.names = sorted(frozenset.union(*self.member_names))
        self.list_merges = functools.cache(self._list_merges)

    def find_lost_write(self) -> State | None:
        pending = [State(0, (0,) * len(self.names))]
        visited = set(pending)
        while pending:
            state = pending.pop()
            for index in range(state.committed_index + 1):
                if state.is_written and has_majority(
                    self.list_servers(state, index) - state.holders, self.member_names[index]
                ):
                    return state
            successors = set(self.list_successors(state)) - visited
            visited |= successors
            pending += successors
        assert any(state.committed_index == len(self.records) - 1 and state.has_lost_disk for state in visited)
        return None

    def list_servers(self, state: State, index: int) -> frozenset[str]:
        """Return the members that answer a client with the record `index`."""
        names = (name for name, known in zip(self.names, state.known_indexes, strict=True) if known <= index)
        return self.member_names[index].intersection(names) - {state.starting_name}

    def list_successors(self, state: State):
        known, last_index = dict(zip(self.names, state.known_indexes, strict=True)), state.committed_index

        def store_record(name, index):
            return state._replace(known_indexes=tuple((known | {name: index}).values()))

        for name in self.names:
            yield store_record(name, last_index)
            if name in state.holders and not state.has_lost_disk:
                for index in range(known[name] + 1):
                    yield store_record(name, index)._replace(
                        holders=state.holders - {name}, starting_name=name, has_lost_disk=True
                    )
        if not state.is_written:
            for index in range(last_index + 1):
                for names in itertools.combinations(
                    self.list_servers(state, index), len(self.member_names[index]) // 2 + 1
                ):
                    yield state._replace(holders=frozenset(names), is_written=True)
        if name := state.starting_name:
            for peers in list_subsets([peer for peer in self.names if peer != name and known[peer] <= known[name]]):
                if start_rule.is_disk_current(self.records[known[name]], name, peers, set(), is_trusted=False):
                    yield state._replace(
                        starting_name=None, holders=state.holders | {name} if peers & state.holders else state.holders
                    )
        if self.records[last_index].change:
            current_names = frozenset(name for name in self.names if known[name] == last_index) - {state.starting_name}
            for holders in self.list_merges(last_index, current_names, state.holders):
                yield state._replace(committed_index=last_index + 1, holders=holders)
        elif last_index + 1 < len(self.records):
            yield state._replace(committed_index=last_index + 1)

    def _list_merges(self, index: int, names: frozenset[str], holders: frozenset[str]) -> list[frozenset[str]]:
        """Return the holders after each pattern of merges among `names` with which the leader advances the change."""
        record, results = self.records[index], []
        for new_holders in list_subsets(names - holders if names & holders else ()):
            reports = {
                name: LedgerReport(record.generation, names if name in holders | new_holders else names - holders)
                for name in names
            }
            is_minimal = not any(result <= holders | new_holders for result in results)
            if is_minimal and find_ledger_blocker(record, reports) is None:
                results.append(holders | new_holders)
        return results


@pytest.mark.parametrize(
    ("names", "requests"),
    [
        ("abc", ["add d", "remove c"]),
        ("abc", ["remove c", "add d"]),
        ("abcd", ["add e"]),
        ("abcd", ["remove d", "remove c"]),
        ("abcde", ["remove e"]),
    ],
)
def test_no_interleaving_hides_a_confirmed_write(names, requests):
    assert LedgerModel(names, requests).find_lost_write() is None


def test_model_catches_a_start_rule_that_ignores_the_change(monkeypatch):
    monkeypatch.setattr(start_rule, "list_member_sets", lambda quorum: [{node.name for node in quorum.members}])
    assert LedgerModel("abcd", ["add e"]).find_lost_write()


def test_model_catches_a_change_that_waits_for_no_majority(monkeypatch):
    monkeypatch.setattr(quorum_module, "has_majority", lambda names, member_names: True)
    assert LedgerModel("abc", ["add d", "remove c"]).find_lost_write()
