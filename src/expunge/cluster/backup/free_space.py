"""Refuses a restore that cannot fit on the disks, before it has invalidated the old state."""

from collections import Counter
from collections.abc import Mapping

from expunge.config import NodeConfig
from expunge.control.replicas import REPLICA_COUNT, ReplicaLayout, compute_quorum_size
from expunge.errors import DiskFullError
from expunge.formats import get_shard_group
from expunge.storage.objects.protocol import DiskDescription


def check_free_space(
    disks: Mapping[NodeConfig, DiskDescription],
    layout: ReplicaLayout,
    replica_sizes: Mapping[int, int],
    batch_bytes: int = 0,
) -> None:
    """Raise DiskFullError if too few nodes have room to confirm a write.

    `replica_sizes` gives, by shard index, the bytes that each owner of the shard gets. Nodes may share a file system.
    `batch_bytes` is the total size of the batches, whose replicas are spread over all nodes.
    """
    file_systems = {node.name: (node.host, disk.device_id) for node, disk in disks.items()}
    required_bytes = Counter({file_systems[node.name]: disk.reserve_bytes for node, disk in disks.items()})
    for file_system in file_systems.values():
        required_bytes[file_system] += batch_bytes * min(REPLICA_COUNT, len(disks)) // len(disks)
    for shard_index, size in replica_sizes.items():
        for name in layout.select_owners(get_shard_group(shard_index)):
            required_bytes[file_systems[name]] += size
    errors = [
        f"{node.name} has free_bytes={disk.free_bytes} and needs {required_bytes[file_systems[node.name]]}"
        for node, disk in disks.items()
        if required_bytes[file_systems[node.name]] > disk.free_bytes
    ]
    if len(disks) - len(errors) < compute_quorum_size(len(disks)):
        raise DiskFullError(f"no room: {'; '.join(errors)}")
