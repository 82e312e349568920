"""Bounds the erasures of one write, whose cost follows their results: a list has one for each of its shards."""

from collections.abc import Iterable
from itertools import islice
from typing import TypeVar

from expunge.control.state.entities import Erasure
from expunge.formats import ErasureDetails

Item = TypeVar("Item", Erasure, ErasureDetails)


def select_batch(erasures: Iterable[Item], max_count: int, max_result_count: float) -> list[Item]:
    """Return the first of `erasures`, and each other of the first `max_count` that fits into `max_result_count`.

    A single erasure therefore does not wait behind a backlog of lists.
    """
    selected: list[Item] = []
    result_count = 0
    for erasure in islice(erasures, max_count):
        if not selected or result_count + len(erasure.results) <= max_result_count:
            selected.append(erasure)
            result_count += len(erasure.results)
    return selected
