"""Whether the cluster survives the loss of any one zone."""

from collections import Counter
from collections.abc import Collection

from expunge.api import NodeStatus
from expunge.control.quorum.changes import compute_majority_size
from expunge.control.replicas import REPLICA_COUNT


def find_zone_risk(nodes: Collection[NodeStatus], member_names: Collection[str]) -> str | None:
    """Return why the loss of some zone would stop the cluster, or None. A node without a zone is its own."""
    zones = {node.name: f"the zone {node.zone}" if node.zone else node.name for node in nodes}
    if (zone_count := len(set(zones.values()))) < REPLICA_COUNT:
        return f"Its nodes are in {zone_count} zone(s), and it needs {REPLICA_COUNT}."
    for zone, count in Counter(zones.get(name, name) for name in member_names).most_common(1):
        if len(member_names) - count < compute_majority_size(len(member_names)):
            return (
                f"Without {zone}, which has {count} of its {len(member_names)} members, the quorum has no majority."
                " Move a member with `expunge quorum add` and `expunge quorum remove`."
            )
    return None
