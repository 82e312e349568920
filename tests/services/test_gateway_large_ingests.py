"""An ingest whose batch would exceed MAX_BATCH_BYTES is stored as several batches, with the same result."""

from collections import Counter
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy as np
import pytest

from expunge.catalog import Catalog, EnsembleDefinition
from expunge.data.objects.batches import decode_shard_range, list_ranges, read_batch_version
from expunge.data.records.json_records import decode_json_records
from expunge.errors import DiskFullError, OverloadedError, UnavailableError
from expunge.formats import ObjectReference
from expunge.protocol import IngestAttempt, OpenIngest
from expunge.services.gateway import ingest
from tests.data.tombstones.test_tombstones import KEY, create_index
from tests.support.system import SPECIFICATION

ENSEMBLE = SPECIFICATION.ensemble
CATALOG = Catalog(1, 3, 0, tuple(EnsembleDefinition(index, f"name-{index}", SPECIFICATION) for index in range(4)))
MAX_BATCH_BYTES = 256 * 1024
CUTOFF_DAY = 19_000


def create_table(start, stop):
    """The first texts are much longer than the others, and every seventh record is expired."""
    records = [
        {
            "user_id": f"user-{index % 50}",
            "record_id": f"record-{index}",
            "text": f"word{index} " * (300 if index < 100 else 1),
            "label": index % 2,
            "created_at": f"{2024 if index % 7 else 2001}-05-06T00:00:00Z",
            "revision": int(index % 11 == 0),
        }
        for index in range(start, stop)
    ]
    return decode_json_records(msgspec.json.encode({"records": records}), ENSEMBLE)


async def ingest_tables(tables, later_error=None):
    """Return the results, and the batches."""

    async def call_leader(request):
        if not isinstance(request, OpenIngest):
            return len(batches)
        if batches and later_error:
            raise later_error
        return IngestAttempt(len(batches), SimpleNamespace(sequence=1), [], CATALOG, CUTOFF_DAY)

    async def put_batch(key, data):
        batches.append(data)
        return ObjectReference(key, len(data), b"")

    batches, tombstones = [], create_index({"erasure": ["user-3", "user-49"]})
    context = Mock(ensemble=ENSEMBLE, tombstone_key=KEY, leader=Mock(call=call_leader), objects=Mock(put=put_batch))
    context.tombstones.load_user_index = AsyncMock(return_value=tombstones)
    return await ingest.Ingestor(context, AsyncMock(), AsyncMock())._ingest_tables(tables), batches


def count_records(batches):
    counts = Counter()
    for data in batches:
        index_size = int.from_bytes(data[16:24], "little")
        for shard_index, part in list_ranges(data[:index_size]).items():
            records = decode_shard_range(data[part.offset :][: part.size], ENSEMBLE, read_batch_version(data))
            counts.update((shard_index, *sorted(({"revision": 0} | row).items())) for row in records.to_pylist())
    return counts


async def test_split_ingest_stores_and_reports_what_one_batch_would(monkeypatch):
    tables = [create_table(0, 700), create_table(700, 1500)]
    expected_results, whole_batches = await ingest_tables(tables)
    monkeypatch.setattr(ingest, "MAX_BATCH_BYTES", MAX_BATCH_BYTES)
    results, batches = await ingest_tables(tables)
    assert len(whole_batches) == 1 and len(whole_batches[0]) > 4 * MAX_BATCH_BYTES
    assert max(map(len, batches)) < 1.1 * MAX_BATCH_BYTES
    assert count_records(batches) == count_records(whole_batches)
    for stored, expected in zip(results, expected_results, strict=True):
        assert expected.result.suppressed and expected.result.expired
        assert stored.result == msgspec.structs.replace(expected.result, batch_number=len(batches))
        assert np.array_equal(stored.suppressed_rows, expected.suppressed_rows)
        assert np.array_equal(stored.expired_rows, expected.expired_rows)


@pytest.mark.parametrize("error_type", [OverloadedError, DiskFullError])
async def test_ingest_that_has_stored_a_batch_is_not_reported_as_refused(monkeypatch, error_type):
    monkeypatch.setattr(ingest, "MAX_BATCH_BYTES", MAX_BATCH_BYTES)
    monkeypatch.setattr(ingest, "BULK_WAIT_SECONDS", 0)
    with pytest.raises(UnavailableError, match="only some records are stored"):
        await ingest_tables([create_table(0, 700)], error_type("refused"))
