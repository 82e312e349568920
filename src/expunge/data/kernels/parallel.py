"""Bounded, ordered parallelism for streams of large blocks."""

import os
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

DEFAULT_THREAD_COUNT = min(os.cpu_count() or 1, 8)


def map_in_threads(
    function: Callable[[Item], Result], items: Iterable[Item], thread_count: int = DEFAULT_THREAD_COUNT
) -> Iterator[Result]:
    """Yield `function(item)` in order. Unlike `Executor.map`, this holds at most `thread_count` + 1 items."""
    with ThreadPoolExecutor(thread_count) as executor:
        pending: deque[Future[Result]] = deque()
        for item in items:
            pending.append(executor.submit(function, item))
            if len(pending) > thread_count:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
