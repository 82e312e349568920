"""Lets concurrent callers share one read, without giving any a result from before its call."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from typing import Any

from expunge.transport.quorum import discard_peer_error


class SharedReads:
    def __init__(self) -> None:
        # The reads that have not yet observed any state.
        self._open_reads: dict[Hashable, asyncio.Task[Any]] = {}

    def join_read(
        self, key: Hashable, read: Callable[[Callable[[], None]], Coroutine[Any, Any, Any]]
    ) -> asyncio.Future[Any]:
        """Join the open read of `key`, or start `read`. That must call its argument before it observes any state."""

        def close_read(*_: object) -> None:
            if self._open_reads.get(key) is task:
                del self._open_reads[key]

        if (task := self._open_reads.get(key)) is None:
            task = self._open_reads[key] = asyncio.create_task(read(close_read))
            task.add_done_callback(close_read)
            task.add_done_callback(discard_peer_error)
        return asyncio.shield(task)
