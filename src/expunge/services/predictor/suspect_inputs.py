"""The inputs of the calls that have crashed or hung a plug-in's process.

A request with one of them is scored alone, so a repetition that ends the process gets 500 at once, and delays no batch.
Only Python's salted hashes of the inputs are kept.
"""

import asyncio
from collections.abc import Iterator
from typing import Any

RETENTION_SECONDS = 60


class SuspectInputs:
    """Only the event loop uses it. While it is empty, no input is hashed."""

    def __init__(self) -> None:
        # The hashes of each fatal call.
        self._hash_sets: list[set[int]] = []

    def add_inputs(self, inputs: list[Any]) -> None:
        self._hash_sets.append(set(_compute_hashes(inputs)))
        asyncio.get_running_loop().call_later(RETENTION_SECONDS, self._hash_sets.pop, 0)

    def discard_inputs(self, inputs: list[Any]) -> None:
        for hashes in filter(None, self._hash_sets):
            hashes.difference_update(_compute_hashes(inputs))

    def contains_any(self, inputs: list[Any]) -> bool:
        return any(not hashes.isdisjoint(_compute_hashes(inputs)) for hashes in filter(None, self._hash_sets))


def _compute_hashes(inputs: list[Any]) -> Iterator[int]:
    return (hash(repr(value)) for value in inputs)
