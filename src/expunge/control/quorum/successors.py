"""Which node takes the seat of a member that leaves the quorum."""

from collections import Counter
from collections.abc import Collection

from expunge.config import NodeConfig
from expunge.control.quorum.changes import MIN_MEMBER_COUNT, compute_majority_size


def rank_successors(
    members: Collection[NodeConfig], old_member: NodeConfig, nodes: Collection[NodeConfig]
) -> list[NodeConfig]:
    """Return those of `nodes` that may take the seat of `old_member`, the best first.

    None of them gives another zone a majority. The quorum would otherwise depend on that zone after every long outage
    of a different one.
    """
    others = [member for member in members if member != old_member]
    seat_counts, other_names = Counter(member.get_zone() for member in others), {member.name for member in others}
    has_few_zones = len({node.get_zone() for node in (*others, old_member, *nodes)}) < MIN_MEMBER_COUNT

    def is_eligible(node: NodeConfig) -> bool:
        gives_majority = seat_counts[node.get_zone()] + 1 >= compute_majority_size(len(others) + 1)
        is_same_zone = node.get_zone() == old_member.get_zone()
        return node.name not in other_names and (is_same_zone or has_few_zones or not gives_majority)

    def get_rank(node: NodeConfig) -> tuple[bool, bool, int, str]:
        zone = node.get_zone()
        return zone != old_member.get_zone(), node.name != old_member.name, seat_counts[zone], node.name

    return sorted(filter(is_eligible, nodes), key=get_rank)
