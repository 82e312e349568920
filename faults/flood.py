"""Sends one kind of request until a queue is full. It is a process of its own, so that it does not delay the workload.

It reads a `Flood` from its input, prints a line at the first 429 or at `max_count`, and ends with a `FloodResult`.
"""

import asyncio
import contextlib
import itertools
import resource
import sys
from collections import Counter

import aiohttp
import msgspec
import uvloop

# The flood continues this long after the queue is full, so that it is still full when the leader fails.
_OVERRUN_SECONDS = 8
_TIMEOUT_SECONDS = 120
_RETRY_DELAY_SECONDS = 0.2


class Flood(msgspec.Struct, kw_only=True):
    urls: list[str]
    token: str
    connection_count: int
    max_count: int
    # Each request has `body`, or else erases `id_count` new ids that start with `id_prefix`.
    body: object = None
    id_count: int = 1
    id_prefix: str = ""
    is_asynchronous: bool = True
    # A 429 with this text is from a queue in front of the intended one. It neither ends the flood nor counts.
    ignored_refusal: str | None = None


class FloodResult(msgspec.Struct):
    # A failed connection has the status 0.
    status_counts: dict[int, int]
    erasure_ids: list[str]


async def run_flood(flood: Flood) -> FloodResult:
    result, numbers, is_full = FloodResult(Counter(), []), itertools.count(), asyncio.Event()
    headers = {"Authorization": f"Bearer {flood.token}", "Content-Type": "application/json"}
    headers |= {"Prefer": "respond-async"} if flood.is_asynchronous else {}
    is_stopped, ignored_count = False, 0

    def report_limit(message: str) -> None:
        if not is_full.is_set():
            print(f"{message} after {sum(result.status_counts.values())} replies", flush=True)
            is_full.set()

    async def send_requests(session: aiohttp.ClientSession, url: str) -> None:
        nonlocal ignored_count
        while not is_stopped:
            if (number := next(numbers)) - ignored_count >= flood.max_count:
                report_limit("no refusal")
            body = flood.body or {"user_ids": [f"{flood.id_prefix}-{number}-{i}" for i in range(flood.id_count)]}
            status = 0
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with session.post(url, data=msgspec.json.encode(body)) as response:
                    content, status = await response.read(), response.status
            result.status_counts[status] += 1
            if status == 429 and flood.ignored_refusal and flood.ignored_refusal in content.decode():
                ignored_count += 1
            elif status == 429:
                report_limit(content.decode())
            if status not in (200, 202):
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
            elif not flood.body:
                result.erasure_ids.append(msgspec.json.decode(content)["id"])

    connector, timeout = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout(total=_TIMEOUT_SECONDS)
    async with (
        aiohttp.ClientSession(connector=connector, headers=headers, timeout=timeout) as session,
        asyncio.TaskGroup() as tasks,
    ):
        for url in itertools.islice(itertools.cycle(flood.urls), flood.connection_count):
            tasks.create_task(send_requests(session, url))
        await is_full.wait()
        await asyncio.sleep(_OVERRUN_SECONDS)
        is_stopped = True
    return result


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    flood_result = uvloop.run(run_flood(msgspec.json.decode(sys.stdin.read(), type=Flood)))
    # With PYTHONUNBUFFERED, `print` drops the rest of a partial write to the pipe.
    with open(sys.stdout.fileno(), "wb", closefd=False) as output:
        output.write(msgspec.json.encode(flood_result))
