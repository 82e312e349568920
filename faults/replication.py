"""Damages object files, and verifies from the disks themselves that every durable object is fully replicated again."""

import asyncio
import contextlib
import hashlib
import os
import random
from collections import Counter
from pathlib import Path

from faults.cluster import Node
from faults.disk_search import list_files, read_assembled_file

COPY_COUNT = 3
DAMAGE_KINDS = ("corrupt", "truncate", "delete", "swap", "zero")


def list_object_keys(node: Node) -> list[Path]:
    paths = list_files(node.objects_directory)
    return sorted(path.relative_to(node.objects_directory) for path in paths if not path.name.startswith("."))


def list_durable_keys(nodes: list[Node]) -> set[Path]:
    """A checkpoint with one copy is recomputable. Every other object must be replicated. A base is none."""
    copy_counts = Counter(key for node in nodes for key in list_object_keys(node) if "~" not in key.name)
    return {key for key, count in copy_counts.items() if count > 1 or "checkpoint" not in key.name}


def damage_objects(node: Node, kind: str, share: float, generator: random.Random) -> int:
    """Apply `kind` to about `share` of the node's objects, and return their number."""
    keys = list_object_keys(node)
    damaged_keys = [key for key in keys if generator.random() < share]
    for key in damaged_keys:
        damage_object(node, key, kind, generator.choice(keys), generator)
    return len(damaged_keys)


def damage_object(node: Node, key: Path, kind: str, other_key: Path, generator: random.Random) -> None:
    """A swap gives the object the content of `other_key`. Either may have been swept."""
    path = node.objects_directory / key
    if kind == "swap" or (kind in ("corrupt", "zero") and ("checkpoint" in path.name or "model" in path.name)):
        node.forged_paths.add(path)
    with contextlib.suppress(FileNotFoundError):
        if kind == "swap":
            data = (node.objects_directory / other_key).read_bytes()
            with path.open("r+b") as file:
                file.truncate(file.write(data))
        else:
            damage_file(path, kind, generator)


def damage_file(path: Path, kind: str, generator: random.Random) -> None:
    """Change the file in place, as a bad disk does, so that processes that have mapped it see the change."""
    offset = generator.randrange(path.stat().st_size or 1)
    if kind == "delete":
        path.unlink()
    elif kind == "truncate":
        os.truncate(path, offset)
    else:
        with path.open("r+b", buffering=0) as file:
            data = os.pread(file.fileno(), 4096, offset)
            os.pwrite(file.fileno(), bytes(0 if kind == "zero" else value ^ 0x55 for value in data), offset)


def _is_replicated(nodes: list[Node], key: Path) -> bool:
    digests = []
    for node in nodes:
        with contextlib.suppress(FileNotFoundError):
            digests.append(hashlib.sha256(read_assembled_file(node.objects_directory / key)).digest())
    return not digests or (len(digests) >= COPY_COUNT and len(set(digests)) == 1)


async def wait_until_replicated(nodes: list[Node], keys: set[Path]) -> None:
    """Wait until each of `keys` is swept, or has COPY_COUNT identical copies. `keys` shrinks to those that do not."""
    while True:
        keys.difference_update([key for key in keys if await asyncio.to_thread(_is_replicated, nodes, key)])
        if not keys:
            return
        await asyncio.sleep(0.5)
