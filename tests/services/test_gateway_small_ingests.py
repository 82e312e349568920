"""Small ingests are validated together, and each still gets the result that it would get alone."""

import asyncio
import json
from types import SimpleNamespace

import pytest

from expunge.config import EnsembleConfig
from expunge.data.records.json_records import decode_json_bodies, decode_json_records
from expunge.errors import InvalidInputError
from expunge.services.gateway.ingest import Ingestor

DAMAGED_RECORD = {"user_id": "bob ", "text": "hello", "label": 0}


@pytest.mark.parametrize(
    "other_bodies",
    [[{"records": []}], [{"records": [DAMAGED_RECORD], "verbatim_ids": True}, {"records": [DAMAGED_RECORD]}], [{}]],
)
async def test_result_does_not_depend_on_concurrent_bodies(other_bodies):
    values = [{"records": [{"user_id": count, "text": f"text {count}", "label": 1}] * count} for count in range(1, 5)]
    bodies = [json.dumps(value).encode() for value in (*other_bodies, *values)]
    ingestor = Ingestor(SimpleNamespace(ensemble=EnsembleConfig()), record_signs=None)
    task = asyncio.create_task(ingestor.decoding_queue.process_groups())
    results = await asyncio.gather(*map(ingestor._decode_small_body, bodies), return_exceptions=True)
    task.cancel()
    for body, result in zip(bodies, results, strict=True):
        try:
            assert result == decode_json_records(body, EnsembleConfig())
        except InvalidInputError as error:
            assert str(result) == str(error)
    assert decode_json_bodies(bodies[-len(values) :], EnsembleConfig()) == results[-len(values) :]
