"""Compares rules that choose one owner in each zone: the busiest node's copies, and the copies that a change moves."""

import math
import statistics
from collections import Counter

from expunge.control.replicas import rank_nodes

# Each rule maps a node's number of copies so far to a level. A lower level is preferred to a higher rank.
RULES = {
    "rendezvous": lambda count: 0,
    "least loaded": lambda count: count,
    "levels of 4": lambda count: count // 4,
    "levels of 8": lambda count: count // 8,
    "levels of 16": lambda count: count // 16,
    "levels of 3%": lambda count: int(math.log(count + 1, 1.03)),
}


def place_shards(rule, zones, shard_count):
    counts, copies = Counter(), set()
    for index in range(shard_count):
        used_zones = set()
        for name in sorted(rank_nodes(f"shard-{index}", zones), key=lambda name: rule(counts[name])):
            if zones[name] not in used_zones and len(used_zones) < 3:
                used_zones.add(zones[name])
                counts[name] += 1
                copies.add((index, name))
    return max(counts.values()), copies


def create_zones(prefix, node_count):
    return {f"{prefix}{index}": index % 3 for index in range(node_count)}


for node_count, shard_count in [(16, 1024), (6, 384), (16, 64)]:
    print(f"{node_count} nodes, {shard_count} shards; the least maximum is {-(-shard_count // (node_count // 3))}")
    for label, rule in RULES.items():
        rows = []
        for prefix in (f"cluster{index}-" for index in range(20)):
            zones = create_zones(prefix, node_count)
            max_count, copies = place_shards(rule, zones, shard_count)
            unzoned_max, unzoned = place_shards(RULES["rendezvous"], {name: name for name in zones}, shard_count)
            _, grown = place_shards(rule, create_zones(prefix, node_count + 1), shard_count)
            rows.append(
                (max_count, unzoned_max, len(grown - copies) / len(copies), len(copies - unzoned) / len(copies))
            )
        mean_max, unzoned_max, added, zoned = map(statistics.mean, zip(*rows, strict=True))
        print(
            f"  {label:14} busiest {mean_max:.0f} (worst {max(rows)[0]}, without zones {unzoned_max:.0f});"
            f" moved by a new node {added:.1%}, by zones {zoned:.1%}"
        )
