"""Bounded concurrency for background work."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, TypeVar

Item = TypeVar("Item")


async def run_for_each(function: Callable[[Item], Awaitable[None]], items: Iterable[Item], worker_count: int) -> None:
    """Await `function` for every item, `worker_count` at a time."""
    iterator = iter(items)

    async def run_worker() -> None:
        for item in iterator:
            await function(item)

    async with asyncio.TaskGroup() as tasks:
        for _ in range(worker_count):
            tasks.create_task(run_worker())


async def repeat_forever(function: Callable[[], Awaitable[None]], pause_seconds: float) -> None:
    while True:
        await function()
        await asyncio.sleep(pause_seconds)


async def run_until_stopped(stop: asyncio.Event, *coroutines: Coroutine[Any, Any, None]) -> None:
    """Run `coroutines` until `stop` is set, and then cancel them. If one fails first, raise an ExceptionGroup."""
    async with asyncio.TaskGroup() as task_group:
        tasks = [task_group.create_task(coroutine) for coroutine in coroutines]
        await stop.wait()
        for task in tasks:
            task.cancel()
