"""An import adapts the size of its requests to the cluster's disks."""

from types import SimpleNamespace

import pyarrow as pa
import pytest

from expunge.api import IngestResult
from expunge.cli import bulk_ingest
from expunge.control.ingest import ATTEMPT_TIMEOUT_SECONDS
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
