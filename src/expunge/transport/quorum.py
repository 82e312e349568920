"""Calls to several peers, of which only some must answer."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable, Sequence
from contextlib import suppress
from typing import Any, TypeVar

from expunge.errors import ExpungeError, UnavailableError

Peer = TypeVar("Peer")
Result = TypeVar("Result")


class QuorumError(UnavailableError):
    """Too few peers succeeded. `errors` holds the error of each peer that failed."""

    def __init__(self, message: str, errors: Sequence[ExpungeError] = ()) -> None:
        super().__init__(message)
        self.errors = errors


async def gather_quorum(
    call: Callable[[Peer], Coroutine[Any, Any, Result]],
    peers: Sequence[Peer],
    *,
    required_count: int,
    initial_count: int,
    hedge_seconds: float | None = None,
    detach_task: Callable[[asyncio.Task[Any]], object] = asyncio.Task.cancel,
) -> list[Result]:
    """Return at least `required_count` results of `call`, or raise QuorumError.

    The first `initial_count` peers are called at once. One more is called after each ExpungeError, and after each
    `hedge_seconds` without an answer. Calls that are still running at the end are passed to `detach_task`.
    """
    results: list[Result] = []
    errors: list[ExpungeError] = []
    running = {asyncio.create_task(call(peer)) for peer in peers[:initial_count]}
    next_index = len(running)
    try:
        while len(results) < required_count:
            if len(peers) - len(errors) < required_count:
                # A peer that could not answer explains more than those that lack what was asked for.
                first_errors = sorted(errors, key=lambda error: not isinstance(error, UnavailableError))[:3]
                details = "; ".join(map(str, first_errors))
                raise QuorumError(f"{required_count} of {len(peers)} nodes must succeed: {details}", errors)
            timeout_seconds = hedge_seconds if next_index < len(peers) else None
            finished, running = await asyncio.wait(
                running, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED
            )
            previous_error_count = len(errors)
            for task in finished:
                try:
                    results.append(task.result())
                except ExpungeError as error:
                    errors.append(error)
            if len(results) < required_count:
                added_count = len(errors) - previous_error_count if finished else 1
                for peer in peers[next_index : next_index + added_count]:
                    running.add(asyncio.create_task(call(peer)))
                    next_index += 1
    finally:
        for task in running:
            task.add_done_callback(discard_peer_error)
            detach_task(task)
    return results


async def gather_replies(
    call: Callable[[Peer], Coroutine[Any, Any, Result]], peers: Iterable[Peer]
) -> dict[Peer, Result]:
    """Call all `peers` at once, and return the result of each that raises no ExpungeError."""
    results: dict[Peer, Result] = {}

    async def call_peer(peer: Peer) -> None:
        with suppress(ExpungeError):
            results[peer] = await call(peer)

    await asyncio.gather(*map(call_peer, peers))
    return results


def discard_peer_error(task: asyncio.Task[Any]) -> None:
    if not task.cancelled() and not isinstance(task.exception(), ExpungeError):
        task.result()  # The event loop logs any other exception.
