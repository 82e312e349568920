"""Reads of the models of many voters, which find all unreadable ones, so that the leader can replace them at once."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection
from typing import TypeVar

from expunge.errors import ObjectUnavailableError, UnreadableModelsError
from expunge.formats import ObjectReference, Voter

Model = TypeVar("Model")

MAX_CONCURRENT_READ_COUNT = 16


async def read_missing_models(
    voters: Collection[Voter], models: dict[Voter, Model], read_model: Callable[[ObjectReference], Awaitable[Model]]
) -> None:
    """Add the models of `voters` that `models` lacks. After all reads, raise UnreadableModelsError if any failed."""
    queue = [voter for voter in voters if voter not in models]

    async def read_queued_models() -> None:
        while queue:
            voter = queue.pop()
            with contextlib.suppress(ObjectUnavailableError):
                models[voter] = await read_model(voter.reference)

    await asyncio.gather(*(read_queued_models() for _ in range(min(len(queue), MAX_CONCURRENT_READ_COUNT))))
    if keys := [voter.reference.key for voter in voters if voter not in models]:
        raise UnreadableModelsError.from_keys(keys)
