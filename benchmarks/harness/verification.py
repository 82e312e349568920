"""Verify a settled cluster: its record count, its scores against independent training, and its own audit."""

import asyncio
import multiprocessing
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from typing import TypeVar

import msgspec
import numpy as np
import pyarrow as pa

from benchmarks.harness.dataset import Dataset
from benchmarks.harness.drivers import DriverGroup
from benchmarks.harness.gateway import GatewayClient
from expunge.api import MAX_PREDICT_INPUTS, AuditResult
from expunge.config import TrainingSpecification
from expunge.data.kernels.parallel import map_in_threads
from expunge.models.base import Weights, pack_texts
from expunge.models.ensemble import create_ensemble
from expunge.models.weights import decode_weights, encode_weights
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


async def recompute_scores(
    gateway: GatewayClient, dataset: Dataset, drivers: DriverGroup, shape: str, is_from_export: bool
) -> np.ndarray:
    """Train outside the cluster on the remaining records, and return the score of each of `dataset.messages`.

    With `is_from_export`, the records are the cluster's export less the erased users, one shard at a time. Otherwise
    they are generated again, which takes nothing from the cluster and holds them all in memory.
    """
    specification = await gateway.get("/v1/specification", TrainingSpecification)
    if not is_from_export:
        voters = train_records(dataset.generate_remaining_records(), specification)
        return compute_scores(specification, voters, dataset.messages)
    drivers.publish_value(f"{shape}-erased", sorted(map(int, dataset.erased_user_ids)))
    await train_exported_shards(gateway, drivers, shape)

    def read_weights(index: int) -> dict[int, Weights]:
        shards = drivers.wait_for_value(f"{shape}-weights/{index}", dict[int, bytes], index % drivers.count)
        return {shard_index: decode_weights(data) for shard_index, data in shards.items()}

    shards = map_in_threads(read_weights, range(specification.ensemble.shard_count))
    voters = {index: weights for shard in shards for index, weights in shard.items()}
    return compute_scores(specification, voters, dataset.messages)


async def train_exported_shards(gateway: GatewayClient, drivers: DriverGroup, shape: str) -> None:
    """Publish the weights of this driver's share of the shards, trained without the erased users."""
    erased_ids = np.array(await asyncio.to_thread(drivers.wait_for_value, f"{shape}-erased", list[int]), np.int64)
    specification = await gateway.get("/v1/specification", TrainingSpecification)

    def select_remaining_records(data: bytes) -> pa.Table:
        table = pa.ipc.open_stream(data).read_all()
        user_ids = table["user_id"].cast(pa.int64()).to_numpy()
        return table.filter(erased_ids.take(np.searchsorted(erased_ids, user_ids), mode="clip") != user_ids)

    async def train_shard(index: int) -> None:
        data = await gateway.request("GET", f"/v1/shards/{index}/records", timeout_seconds=SHARD_TIMEOUT_SECONDS)
        table = await asyncio.to_thread(select_remaining_records, data)
        shards = await asyncio.get_running_loop().run_in_executor(executor, train_records, table, specification)
        encoded_shards = {shard_index: encode_weights(weights) for shard_index, weights in shards.items()}
        await asyncio.to_thread(drivers.publish_value, f"{shape}-weights/{index}", encoded_shards)

    # The built-in kernels release the GIL, and a plug-in may not.
    is_plug_in = ":" in specification.model.name
    context = multiprocessing.get_context("spawn")
    shard_indexes = range(drivers.index, specification.ensemble.shard_count, drivers.count)
    with ProcessPoolExecutor(SHARD_CONCURRENCY, context) if is_plug_in else ThreadPoolExecutor() as executor:
        await map_concurrently(train_shard, shard_indexes, SHARD_CONCURRENCY)


async def audit_shards(gateway: GatewayClient, shard_count: int) -> list[AuditResult]:
    async def audit_shard(index: int) -> AuditResult:
        reply = await gateway.request("POST", f"/v1/shards/{index}/audit", timeout_seconds=SHARD_TIMEOUT_SECONDS)
        return msgspec.json.decode(reply, type=AuditResult)

    return await map_concurrently(audit_shard, range(shard_count), max(4 * SHARD_CONCURRENCY, shard_count // 16))


def check_audit(results: Sequence[AuditResult]) -> list[str]:
    shard_indexes = [result.index for result in results if not result.is_match]
    return [f"P5: the audit failed: {shard_indexes=}"] if shard_indexes else []


def check_record_count(record_count: int, expected_count: int) -> list[str]:
    return [f"P7: {record_count=}, {expected_count=}"] if record_count != expected_count else []
