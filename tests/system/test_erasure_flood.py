"""HT2: real gateways refuse the erasures that their leader does not admit, instead of queueing them."""

import asyncio
import itertools
import math
import resource
import signal
import time
from collections import Counter

import aiohttp

from expunge.client.async_client import DEFAULT_TIMEOUT_SECONDS
from expunge.services.gateway.admission_window import CLUSTER_WINDOW_SIZE, MAX_DELAY_SECONDS
from tests.support.in_memory_shard import create_record
from tests.support.system import create_config

NODE_COUNT = 3
EXCESS_COUNT = 900
# Half of the time after which an erasure that waits for the leader gets 503.
MAX_REFUSAL_SECONDS = 10


async def test_flood_beyond_the_window_gets_429_without_waiting_for_the_leader(start_cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    cluster = start_cluster(create_config(), node_count=NODE_COUNT)
    description, user_ids = cluster.read_description(), (f"user{index}" for index in itertools.count())
    urls, statuses = description.gateway_urls, {}
    headers = {"Authorization": f"Bearer {description.token}", "Prefer": "respond-async"}

    async def erase_user(url):
        """Return whether the admission window refused the request."""
        async with session.post(f"{url}/v1/erasures", json={"user_ids": [user_id := next(user_ids)]}) as response:
            text, statuses[user_id] = await response.text(), response.status
        assert response.status != 429 or int(response.headers["Retry-After"]) > 0
        return response.status == 429 and "s for the leader" in text

    def start_erasures(url, count):
        tasks.extend(new_tasks := [asyncio.create_task(erase_user(url)) for _ in range(count)])
        return new_tasks

    async def flood_gateway(url):
        """A stall can delay the arrival of the first requests, so single ones find out when the window is full."""
        own_tasks = start_erasures(url, math.ceil(CLUSTER_WINDOW_SIZE / NODE_COUNT))
        while not any(task.done() for task in own_tasks):
            await asyncio.sleep(MAX_DELAY_SECONDS / 2)
            own_tasks += start_erasures(url, 1)
        assert all(task.result() for task in own_tasks if task.done()), Counter(statuses.values())
        async with asyncio.timeout(MAX_REFUSAL_SECONDS):
            assert all(await asyncio.gather(*start_erasures(url, EXCESS_COUNT // NODE_COUNT)))

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), headers=headers) as session:
        tasks = []
        assert cluster.signal_processes(signal.SIGSTOP, role="controller")
        try:
            await asyncio.gather(*map(flood_gateway, urls))
        finally:
            cluster.signal_processes(signal.SIGCONT, role="controller")
        resume_time = time.monotonic()
        await asyncio.gather(*tasks)
        assert time.monotonic() - resume_time < DEFAULT_TIMEOUT_SECONDS
        assert not any(await asyncio.gather(*map(erase_user, urls)))
    assert {202, 429} <= {*statuses.values()} <= {200, 202, 429, 503}

    with cluster.create_client() as client:
        for selected_statuses, is_applied in (({429}, False), ({200, 202}, True)):
            records = [create_record(key, 0) for key, status in statuses.items() if status in selected_statuses]
            result = await asyncio.to_thread(client.ingest, records)
            assert result.suppressed == len(records) * is_applied
