"""Only the requests of an import pause the training of new records."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, call

import numpy as np
import pyarrow as pa
import pytest

from expunge.config import EnsembleConfig
from expunge.errors import AttemptClosedError, OverloadedError, UnavailableError
from expunge.protocol import OpenIngest
from expunge.services.gateway import ingest
from expunge.services.gateway.ingest import Ingestor


@pytest.mark.parametrize(("row_count", "expected_is_bulk"), [(10, False), (2000, False), (20_000, True)])
async def test_arrow_body_is_bulk_only_if_large(monkeypatch, row_count, expected_is_bulk):
    """A bulk body also waits at the gateway before its 429."""
    monkeypatch.setattr(ingest, "BULK_WAIT_SECONDS", 0)
    table = pa.table({"user_id": ["ann"] * row_count, "text": ["word " * 20] * row_count, "label": [1] * row_count})
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    leader = SimpleNamespace(call=AsyncMock(side_effect=OverloadedError("refused")))
    ingestor = Ingestor(
        SimpleNamespace(ensemble=EnsembleConfig(), leader=leader), AsyncMock(), AsyncMock(return_value=np.empty(0))
    )
    task = asyncio.create_task(ingestor.process_queues())
    with pytest.raises(OverloadedError):
        await ingestor.ingest_arrow(sink.getvalue().to_pybytes(), AsyncMock())
    task.cancel()
    expected_count = 1 + expected_is_bulk * ingest.MAX_BULK_WAIT_COUNT
    assert leader.call.await_args_list == [call(OpenIngest(expected_is_bulk))] * expected_count


@pytest.mark.parametrize("is_bulk", [False, True])
async def test_ingest_whose_first_commit_may_have_landed_is_not_reported_as_refused(monkeypatch, is_bulk):
    """A new leader answers a repeated commit with AttemptClosedError, whether or not the first one landed."""
    ingestor = Ingestor(SimpleNamespace(ensemble=EnsembleConfig()), AsyncMock(), AsyncMock())
    errors = [AttemptClosedError("closed"), OverloadedError("refused")]
    monkeypatch.setattr(ingestor, "_commit_batch", AsyncMock(side_effect=errors))
    with pytest.raises(UnavailableError, match="may be stored"):
        await ingestor._ingest_tables([pa.table({"user_id": ["ann"]})], is_bulk)
