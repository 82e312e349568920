"""Counts the copies that a running cluster moves: `PYTHONPATH=. python journal/experiments/placement_cluster.py`."""

import tempfile
from pathlib import Path

from tests.support.commands import get_json_output
from tests.support.machines import MachineCluster
from tests.support.system import create_records
from tests.support.waiting import wait_until

ZONES = dict(zip("abcdefg", "xyzxyzx", strict=True))
SHARD_COUNT = 96


def configure_node(cluster: MachineCluster, name: str) -> None:
    path = cluster.directory / name / "etc" / "expunge.toml"
    lines = [
        f"shard_count = {SHARD_COUNT}" if line.startswith("shard_count") else line
        for line in path.read_text().splitlines()
    ]
    text = "\n".join(lines)
    for node_name, zone in ZONES.items():
        text = text.replace(f'{{ name = "{node_name}",', f'{{ name = "{node_name}", zone = "{zone}",')
    path.write_text(text)


def wait_for_copies(cluster: MachineCluster, holder_count: int) -> set[tuple[str, str]]:
    """Return each node and shard, once `holder_count` nodes hold three copies of each shard."""

    def find_copies() -> set[tuple[str, str]] | None:
        paths = cluster.directory.glob("*/data/*/objects/shard-*/*-segment*")
        copies = {(path.parents[2].name, path.parent.name) for path in paths}
        counts = [sum(name == holder for name, _ in copies) for holder in ZONES]
        is_balanced = all(count in (0, SHARD_COUNT // 2, SHARD_COUNT // 3) for count in counts)
        return (
            copies if is_balanced and len(copies) == 3 * SHARD_COUNT and counts.count(0) == 7 - holder_count else None
        )

    return wait_until(find_copies, 300)


with tempfile.TemporaryDirectory() as directory, MachineCluster(Path(directory), node_names="abcdef") as machines:
    for machine_name in machines.nodes:
        configure_node(machines, machine_name)
    machines.start_nodes()
    with machines.create_client() as client:
        client.ingest(create_records(1500))
        client.wait_until_settled(300)
    first_copies = wait_for_copies(machines, 6)
    machines.install_node("g")
    configure_node(machines, "g")
    machines.start_nodes("g")
    second_copies = wait_for_copies(machines, 7)
    print(f"adding g moved {len(second_copies - first_copies)} of {len(first_copies)}; minimum {SHARD_COUNT // 3}")
    get_json_output("remove-node", "d", "--data-directory", machines.get_data_directory("a"))
    print(f"removing d moved {len(wait_for_copies(machines, 6) - second_copies)}; minimum {SHARD_COUNT // 3}")
