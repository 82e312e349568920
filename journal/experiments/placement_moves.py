"""Counts the copies that changes of the members move: `python journal/experiments/placement_moves.py`."""

import random
import time
from collections import Counter

from msgspec import msgpack

from expunge.catalog import create_default_catalog
from expunge.config import EnsembleConfig, NodeConfig, TrainingSpecification
from expunge.control.nodes.placement import Placement
from expunge.control.replicas import get_layout
from expunge.control.state.write_batch import WriteBatch

STEP_COUNT = 40


def measure_sequence(node_count: int, shard_count: int, zones: str) -> None:
    generator, write_batch = random.Random(node_count), WriteBatch()
    catalog = create_default_catalog(TrainingSpecification(EnsembleConfig(shard_count=shard_count)))
    nodes = [
        NodeConfig(f"node-{index}", zone=zones[index % len(zones)].strip("-") or None) for index in range(node_count)
    ]
    placement, seconds = Placement(write_batch, {}), []

    def list_owners() -> list[tuple[str, ...]]:
        start_time = time.process_time()
        placed_nodes = placement.place_nodes(nodes, catalog)
        seconds.append(time.process_time() - start_time)
        layout = get_layout(placed_nodes)
        return [layout.select_owners(f"shard-{index}") for index in range(shard_count)]

    owners, ratios, first_excess = list_owners(), {"add": [], "remove": []}, 0.0
    for step in range(STEP_COUNT):
        if len(nodes) > 0.8 * node_count and generator.random() < 0.5:
            action, node = "remove", nodes.pop(generator.randrange(len(nodes)))
        else:
            action, node = "add", NodeConfig(f"new-{step}", zone=generator.choice(zones).strip("-") or None)
            nodes.append(node)
        old_owners, owners = owners, list_owners()
        moved_count = sum(len(set(new) - set(old)) for old, new in zip(old_owners, owners, strict=True))
        ratios[action].append(moved_count / sum(node.name in names for names in old_owners + owners))
        first_count = max(Counter(names[0] for names in owners).values())
        first_excess = max(first_excess, first_count - shard_count / len(nodes))
    start_time = time.process_time()
    placed_nodes = Placement(WriteBatch(), write_batch.take_changes().state).place_nodes(nodes, catalog)
    layout = get_layout(placed_nodes[1:])  # A cached layout would hide the cost.
    load_seconds = time.process_time() - start_time
    summary = ", ".join(
        f"{key} {sum(items) / len(items):.2f} (worst {max(items):.2f})" for key, items in ratios.items()
    )
    print(
        f"{node_count=} {shard_count=} {zones=}: {summary}; {first_excess=:.1f}; first table {seconds[0]:.3f} s, change"
        f" {max(seconds[1:]):.3f} s, load of {len(layout.zones)} {load_seconds:.3f} s;"
        f" {len(msgpack.encode(placed_nodes))} B"
    )


for arguments in [(6, 384), (16, 1024), (48, 4096), (200, 4096), (16, 64)]:
    for zone_names in ("abc", "abcd", "-"):
        measure_sequence(*arguments, zone_names)
