"""Verify a settled cluster: its record count, its scores against independent training, and its own audit."""

import asyncio
import multiprocessing
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from typing import TypeVar

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from benchmarks.harness.dataset import Dataset, match_users
from benchmarks.harness.gateway import GatewayClient
from expunge.api import MAX_PREDICT_INPUTS, AuditResult
from expunge.config import TrainingSpecification
from expunge.models.base import Weights, pack_texts
from expunge.models.ensemble import create_ensemble
from expunge.training.audit import train_records

SHARD_CONCURRENCY = 16
SHARD_TIMEOUT_SECONDS = 900
Item = TypeVar("Item")
Result = TypeVar("Result")


async def map_concurrently(
    function: Callable[[Item], Awaitable[Result]], items: Sequence[Item], concurrency: int
) -> list[Result]:
    results: dict[int, Result] = {}
    remaining = enumerate(items)

    async def process_items() -> None:
        for index, item in remaining:
            results[index] = await function(item)

    await asyncio.gather(*(process_items() for _ in range(concurrency)))
    return [results[index] for index in range(len(items))]


async def fetch_scores(gateway: GatewayClient, predictor_url: str, messages: Sequence[str]) -> np.ndarray:
    starts = range(0, len(messages), MAX_PREDICT_INPUTS)
    replies = [await gateway.predict(predictor_url, messages[start : start + MAX_PREDICT_INPUTS]) for start in starts]
    return np.concatenate([reply.scores for reply in replies])


def compute_scores(specification: TrainingSpecification, voters: dict[int, Weights], texts: list[str]) -> np.ndarray:
    return create_ensemble(specification).replace_voters(voters).compute_scores(pack_texts(texts))


async def recompute_scores(gateway: GatewayClient, dataset: Dataset, is_from_export: bool) -> np.ndarray:
    """Train outside the cluster on the remaining records, and return the score of each of `dataset.messages`.

    With `is_from_export`, the records are the cluster's export less the erased users, one shard at a time. Otherwise
    they are generated again, which takes nothing from the cluster and holds them all in memory.
    """
    specification = await gateway.get("/v1/specification", TrainingSpecification)
    if not is_from_export:
        voters = train_records(dataset.generate_remaining_records(), specification)
        return compute_scores(specification, voters, dataset.messages)

    def select_remaining_records(data: bytes) -> pa.Table:
        table = pa.ipc.open_stream(data).read_all()
        return table.filter(pc.invert(match_users(table, dataset.erased_user_ids)))

    async def train_shard(index: int) -> dict[int, Weights]:
        data = await gateway.request("GET", f"/v1/shards/{index}/records", timeout_seconds=SHARD_TIMEOUT_SECONDS)
        table = await asyncio.to_thread(select_remaining_records, data)
        return await asyncio.get_running_loop().run_in_executor(executor, train_records, table, specification)

    # The built-in kernels release the GIL, and a plug-in may not.
    is_plug_in = ":" in specification.model.name
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(SHARD_CONCURRENCY, context) if is_plug_in else ThreadPoolExecutor() as executor:
        shards = await map_concurrently(train_shard, range(specification.ensemble.shard_count), SHARD_CONCURRENCY)
    voters = {index: weights for shard in shards for index, weights in shard.items()}
    return compute_scores(specification, voters, dataset.messages)


async def audit_shards(gateway: GatewayClient, shard_count: int) -> list[AuditResult]:
    async def audit_shard(index: int) -> AuditResult:
        reply = await gateway.request("POST", f"/v1/shards/{index}/audit", timeout_seconds=SHARD_TIMEOUT_SECONDS)
        return msgspec.json.decode(reply, type=AuditResult)

    return await map_concurrently(audit_shard, range(shard_count), 4 * SHARD_CONCURRENCY)


def check_audit(results: Sequence[AuditResult]) -> list[str]:
    shard_indexes = [result.index for result in results if not result.is_match]
    return [f"P5: the audit failed: {shard_indexes=}"] if shard_indexes else []


def check_record_count(record_count: int, expected_count: int) -> list[str]:
    return [f"P7: {record_count=}, {expected_count=}"] if record_count != expected_count else []
