"""Sends a stream of record tables to the gateways as large Arrow requests, several at once."""

import itertools
import math
import time
from collections.abc import Iterable, Iterator

import numpy as np
import pyarrow as pa

from expunge.api import IngestResult
from expunge.client.sync_client import Client
from expunge.config import EnsembleConfig
from expunge.data.kernels.parallel import DEFAULT_THREAD_COUNT, map_in_threads
from expunge.data.records.arrow_records import encode_arrow_records
from expunge.data.records.placement import compute_shard_indexes, group_rows
from expunge.data.records.schema import concatenate_records
from expunge.errors import DiskFullError, RequestTooLargeError, UnavailableError

# Each request becomes one batch object with a range for each of its shards, and each range costs a job one read. So
# requests are large, and hold the records of few shards (journal/decisions/bounded-import.md).
REQUEST_BYTES = 64 * 1024**2
MAX_REQUEST_SHARDS = 256
CONCURRENT_REQUESTS = max(2, min(DEFAULT_THREAD_COUNT, 6))
# Concurrent requests share the disks, and all time out if they are too large. So the size adapts to the reply times.
INITIAL_REQUEST_BYTES = 4 * 1024**2
MIN_REQUEST_BYTES = 512 * 1024
TARGET_REQUEST_SECONDS = 8
MAX_GROWTH_FACTOR = 3


def send_tables(
    client: Client,
    tables: Iterable[pa.Table],
    request_bytes: int = REQUEST_BYTES,
    concurrency: int = CONCURRENT_REQUESTS,
    ensemble: EnsembleConfig | None = None,
) -> Iterator[IngestResult]:
    """Yield the result of each request once its records are durable. `tables` are validated.

    With `ensemble`, the records are regrouped by its shards. That changes only the speed.
    """
    if ensemble is not None and ensemble.shard_count > MAX_REQUEST_SHARDS:
        requests = group_tables_by_shards(tables, request_bytes, ensemble)
    else:
        requests = _group_tables(tables, request_bytes)

    # A proxy does not announce its body limit, so each 413 lowers this for all later requests.
    max_bytes = request_bytes
    target_bytes: float = INITIAL_REQUEST_BYTES

    def send_table(table: pa.Table) -> list[IngestResult]:
        nonlocal max_bytes, target_bytes
        if table.nbytes <= min(max_bytes, target_bytes) or len(table) == 1:
            start_time = time.monotonic()
            try:
                result = client.ingest_arrow(bytes(encode_arrow_records(table)))
            except RequestTooLargeError:
                if len(table) == 1:
                    raise
                max_bytes = min(max_bytes, table.nbytes * 3 // 4)
            except UnavailableError as error:
                if table.nbytes <= MIN_REQUEST_BYTES or len(table) == 1 or isinstance(error, DiskFullError):
                    raise
                target_bytes = MIN_REQUEST_BYTES
            else:
                time_ratio = (time.monotonic() - start_time) / TARGET_REQUEST_SECONDS
                if time_ratio > 1:
                    target_bytes = min(target_bytes, max(MIN_REQUEST_BYTES, table.nbytes / time_ratio))
                elif time_ratio * MAX_GROWTH_FACTOR < 1:
                    target_bytes = max(target_bytes, MAX_GROWTH_FACTOR * table.nbytes)
                return [result]
        return send_table(table[: len(table) // 2]) + send_table(table[len(table) // 2 :])

    return itertools.chain.from_iterable(map_in_threads(send_table, requests, concurrency))


def group_tables_by_shards(tables: Iterable[pa.Table], max_bytes: int, ensemble: EnsembleConfig) -> Iterator[pa.Table]:
    """Yield the records in tables of about `max_bytes`, each with one range of MAX_REQUEST_SHARDS shards.

    The ranges fill at the same rate. Yielding the fullest whenever all hold half of `max_bytes` on average staggers
    them, so that the requests are evenly spaced.
    """
    range_count = math.ceil(ensemble.shard_count / MAX_REQUEST_SHARDS)
    parts: list[list[pa.Table]] = [[] for _ in range(range_count)]
    byte_counts = np.zeros(range_count, np.int64)
    for table in _group_tables(tables, max_bytes // 4):
        table = table.combine_chunks()
        shard_indexes = compute_shard_indexes(table["user_id"], ensemble).astype(np.int64)
        for index, rows in group_rows((shard_indexes * range_count // ensemble.shard_count).astype(np.uint8)):
            parts[index].append(table.take(rows))
            byte_counts[index] += parts[index][-1].nbytes
        while byte_counts.sum() > range_count * max_bytes // 2 or byte_counts.max() > max_bytes:
            # The part that exceeds `max_bytes` waits for the range's next request.
            index = int(byte_counts.argmax())
            request, *rest = _group_tables(parts[index], max_bytes)
            parts[index], byte_counts[index] = rest, sum(part.nbytes for part in rest)
            yield request
    yield from _group_tables(itertools.chain.from_iterable(parts), max_bytes)


def _group_tables(tables: Iterable[pa.Table], max_bytes: int) -> Iterator[pa.Table]:
    group: list[pa.Table] = []
    group_bytes = 0
    for table in tables:
        for part in split_table(table, max_bytes):
            if group and group_bytes + part.nbytes > max_bytes:
                yield concatenate_records(group)
                group, group_bytes = [], 0
            group.append(part)
            group_bytes += part.nbytes
    if group:
        yield concatenate_records(group)


def split_table(table: pa.Table, max_bytes: int) -> Iterator[pa.Table]:
    """Yield the rows of `table` in order, in parts of one row or of at most `max_bytes`."""
    if table.nbytes > max_bytes and len(table) > 1:
        yield from split_table(table[: len(table) // 2], max_bytes)
        yield from split_table(table[len(table) // 2 :], max_bytes)
    elif len(table):
        yield table
