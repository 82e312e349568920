"""Directed faults: each takes one queue to its limit, and then kills or freezes the leader.

The extra requests erase ids without records and replay stored records, so the history needs none of them.
"""

import asyncio
import contextlib
import logging
import signal
import sys
import time
from asyncio.subprocess import PIPE
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial

import msgspec
import psutil

from expunge.api import MAX_ERASURE_IDS, MAX_PREDICT_INPUTS
from expunge.control.ingest import MAX_TOTAL_BATCHES
from expunge.control.leader.admission import MAX_UNFINISHED_ERASURES
from faults.cluster import signal_processes
from faults.flood import Flood, FloodResult
from faults.injection import FaultKind, Target, freeze_processes
from faults.workload import RecoveryError

logger = logging.getLogger(__name__)

_VALID_STATUSES = {0, 200, 202, 429, 503}
# Of the accepted erasures, this many are looked up at random, and as many of the last ones, which met the failover.
_CHECKED_ERASURE_COUNT = 500
_FREEZE_SECONDS = 6


async def _fill_queue(target: Target, consumers: list[psutil.Process], path: str, **fields: object) -> str:
    """Freeze `consumers`, send a `Flood` with `fields` to `path`, and fail the leader once the queue is full."""
    clients = target.workload.clients
    urls = fields.pop("urls", clients.gateway_urls)
    prefix, token = f"flood-{time.monotonic_ns()}", target.cluster.secrets.token
    flood = Flood(urls=[url + path for url in urls], token=token, id_prefix=prefix, **fields)
    process = await asyncio.create_subprocess_exec(sys.executable, "-m", "faults.flood", stdin=PIPE, stdout=PIPE)
    try:
        async with freeze_processes(consumers):
            process.stdin.write(msgspec.json.encode(flood))
            process.stdin.close()
            limit = (await process.stdout.readline()).decode().strip()
            logger.info("the flood has reached its limit: %s", limit)
            leader = target.get_leader_node()
            controllers, is_killed = leader.list_processes("controller"), target.generator.random() < 0.5
            async with freeze_processes(controllers):
                signal_processes(controllers * is_killed, signal.SIGKILL)
                await asyncio.sleep(_FREEZE_SECONDS)
        result = msgspec.json.decode(await process.stdout.read(), type=FloodResult)
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()
    if not result.status_counts.keys() <= _VALID_STATUSES:
        raise RecoveryError(f"a flood of {path} got the statuses {result.status_counts}")
    start_time = time.monotonic()
    await target.workload.wait_for(f"the backlog of {path}", _wait_until_drained(target, result.erasure_ids))
    drain_seconds = time.monotonic() - start_time
    return f"{limit}, leader {'killed' if is_killed else 'frozen'}, {result.status_counts}, {drain_seconds=:.0f}"


async def _wait_until_drained(target: Target, erasure_ids: list[str]) -> None:
    """Raise NotFoundError if an accepted erasure is unknown."""
    await target.workload.purge_user()
    sample = target.generator.sample(erasure_ids, min(len(erasure_ids), _CHECKED_ERASURE_COUNT))
    for erasure_id in {*sample, *erasure_ids[-_CHECKED_ERASURE_COUNT:]}:
        await (await target.workload.clients.sdk.get_erasure(erasure_id)).wait_until("purged")


@asynccontextmanager
async def fill_id_queue(target: Target) -> AsyncIterator[str]:
    """Full-size requests reach one gateway faster than the ledger stores them."""
    urls = [target.cluster.config.cluster.get_url(target.node.config, "gateway")]
    yield await _fill_queue(
        target, [], "/v1/erasures", urls=urls, connection_count=32, max_count=40, id_count=MAX_ERASURE_IDS
    )


@asynccontextmanager
async def fill_unpurged_erasures(target: Target) -> AsyncIterator[str]:
    """No erasure is purged while a store is frozen."""
    store, max_count = target.node.list_processes("store"), 2 * MAX_UNFINISHED_ERASURES
    yield await _fill_queue(target, store, "/v1/erasures", connection_count=1000, max_count=max_count)


@asynccontextmanager
async def fill_waiting_requests(target: Target) -> AsyncIterator[str]:
    """Without trainers, each request for a shard that the floor keeps in the vote holds its connection."""
    trainers = target.cluster.list_processes("trainer")
    yield await _fill_queue(
        target,
        trainers,
        "/v1/erasures",
        connection_count=20_000,
        max_count=22_000,
        is_asynchronous=False,
        ignored_refusal="s for the leader",  # The admission window of a gateway.
    )


@asynccontextmanager
async def fill_batch_queue(target: Target) -> AsyncIterator[str]:
    """Without trainers, no batch is compacted."""
    records = [record.get_fields() for record in target.workload.records if record.kind == "background"][:20]
    trainers, body = target.cluster.list_processes("trainer"), {"records": records}
    yield await _fill_queue(target, trainers, "/v1/records", connection_count=6, max_count=MAX_TOTAL_BATCHES, body=body)


@asynccontextmanager
async def fill_prediction_queue(target: Target) -> AsyncIterator[str]:
    urls, body = target.workload.clients.predictor_urls, {"texts": ["a text of six short words"] * MAX_PREDICT_INPUTS}
    yield await _fill_queue(target, [], "/v1/predict", urls=urls, connection_count=3000, max_count=20_000, body=body)


_define_kind = partial(FaultKind, weight=1, lease_counts=(0, 0), is_exclusive=True, needs_peers=True)

QUEUE_LIMIT_KINDS = {
    inject.__name__: _define_kind(inject)
    for inject in (
        fill_id_queue,
        fill_unpurged_erasures,
        fill_waiting_requests,
        fill_batch_queue,
        fill_prediction_queue,
    )
}
