"""An import adapts the size of its requests to the cluster's disks."""

from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest

from expunge.api import IngestResult
from expunge.cli import bulk_ingest
from expunge.config import EnsembleConfig
from expunge.control.ingest import ATTEMPT_TIMEOUT_SECONDS
from expunge.data.records.placement import compute_shard_indexes
from expunge.errors import UnavailableError
from expunge.files.synthetic import SyntheticData


def import_records(monkeypatch, bytes_per_second):
    """Import 60 MB on a simulated clock, and return the sizes of the stored requests and the count of failed ones."""
    chunk = SyntheticData(1e-5, 0).generate_chunk(0)
    tables, request_sizes, now, failure_count = [chunk] * (60_000_000 // chunk.nbytes), [], 0, 0

    def ingest_arrow(data):
        nonlocal now, failure_count
        now += (write_seconds := len(data) / bytes_per_second)
        if write_seconds > ATTEMPT_TIMEOUT_SECONDS:
            failure_count += 1
            raise UnavailableError(f"the write timed out: {failure_count=}")
        request_sizes.append(len(data))
        return IngestResult(len(pa.ipc.open_stream(data).read_all()), 0, 0, 1)

    monkeypatch.setattr(bulk_ingest, "time", SimpleNamespace(monotonic=lambda: now), raising=False)
    results = bulk_ingest.send_tables(SimpleNamespace(ingest_arrow=ingest_arrow), tables, concurrency=1)
    assert sum(result.accepted for result in results) == sum(map(len, tables))
    return request_sizes, failure_count


@pytest.mark.parametrize(("bytes_per_second", "expected_failure_count"), [(5e6 / 6, 0), (5e4, 1)])
def test_import_onto_slow_disks_stores_every_record(monkeypatch, bytes_per_second, expected_failure_count):
    assert import_records(monkeypatch, bytes_per_second)[1] == expected_failure_count


def test_requests_grow_on_fast_disks(monkeypatch):
    assert max(import_records(monkeypatch, 1e8)[0]) > 20_000_000


def test_import_fails_if_a_small_request_fails_too(monkeypatch):
    with pytest.raises(UnavailableError, match="failure_count=2"):
        import_records(monkeypatch, 1)


@pytest.mark.parametrize("is_skewed", [False, True])
def test_requests_hold_few_shards_are_evenly_spaced_and_keep_every_record(is_skewed):
    ensemble, max_bytes, read_count = EnsembleConfig(shard_count=1024), 200_000, 0
    numbers = np.arange(200_000)
    user_ids = pa.array(np.where(is_skewed & (numbers % 4 > 0), 7, numbers)).cast(pa.string())
    table = pa.table({"user_id": user_ids, "number": numbers}, metadata={"key": "value"})

    def read_tables():
        nonlocal read_count
        for batch in table.to_batches(1000):
            read_count += len(batch)
            yield pa.table(batch)

    requests = [(item, read_count) for item in bulk_ingest.group_tables_by_shards(read_tables(), max_bytes, ensemble)]
    assert pa.concat_tables(request for request, _ in requests).sort_by("number").equals(table, check_metadata=True)
    assert all(request.nbytes <= max_bytes for request, _ in requests)
    assert len(requests) <= 1.4 * table.nbytes / max_bytes
    early_requests = [(request, count) for request, count in requests if count < len(table)]
    assert len(early_requests) >= len(requests) - 4
    for request, _ in early_requests:
        assert np.ptp(compute_shard_indexes(request["user_id"], ensemble)) < bulk_ingest.MAX_REQUEST_SHARDS
    assert np.diff([count for _, count in early_requests]).max() <= 2 * max_bytes * len(table) / table.nbytes
