"""Small ingests are validated together, and each still gets the result that it would get alone."""

import asyncio
import json
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pyarrow as pa
import pytest

from expunge.config import EnsembleConfig
from expunge.data.records.arrow_records import VERBATIM_METADATA, decode_arrow_records, encode_arrow_records
from expunge.data.records.json_records import decode_json_bodies, decode_json_records
from expunge.errors import InvalidInputError
from expunge.services.gateway.ingest import Ingestor

DAMAGED_RECORD = {"user_id": "bob ", "text": "hello", "label": 0}
EXACT_IDS = ["1234567890123456789", "1234567890123456781"]
ROUNDED_IDS = ["1234567890123450000", "1234567890123460000"]


def create_ingestor():
    return Ingestor(SimpleNamespace(ensemble=EnsembleConfig()), None, AsyncMock(return_value=np.empty(0)))


async def decode_together(decoder, bodies):
    task = asyncio.create_task(decoder.queue.process_groups())
    results = await asyncio.gather(*(decoder.decode_body(body, 1) for body in bodies), return_exceptions=True)
    task.cancel()
    return results


def create_arrow_body(user_ids, metadata=None, **columns):
    columns = {
        "user_id": user_ids,
        "text": [f"from {value}" for value in user_ids],
        "label": [1] * len(user_ids),
    } | columns
    return bytes(encode_arrow_records(pa.table(columns, metadata=metadata)))


@pytest.mark.parametrize(
    "other_bodies",
    [[{"records": []}], [{"records": [DAMAGED_RECORD], "verbatim_ids": True}, {"records": [DAMAGED_RECORD]}], [{}]],
)
async def test_result_does_not_depend_on_concurrent_bodies(other_bodies):
    values = [{"records": [{"user_id": count, "text": f"text {count}", "label": 1}] * count} for count in range(1, 5)]
    bodies = [json.dumps(value).encode() for value in (*other_bodies, *values)]
    results = await decode_together(create_ingestor().json_decoder, bodies)
    for body, result in zip(bodies, results, strict=True):
        try:
            assert result == decode_json_records(body, EnsembleConfig())
        except InvalidInputError as error:
            assert str(result) == str(error)
    assert decode_json_bodies(bodies[-len(values) :], EnsembleConfig()) == results[-len(values) :]


@pytest.mark.parametrize(
    ("other_bodies", "expected_error_count"),
    [
        ([create_arrow_body([7, 8]), create_arrow_body(["ann"], record_id=["r"])], 0),
        ([create_arrow_body(ROUNDED_IDS), create_arrow_body(ROUNDED_IDS, VERBATIM_METADATA)], 1),
        ([create_arrow_body(["bob "], VERBATIM_METADATA), create_arrow_body(["ann", "bob "])], 1),
        ([create_arrow_body([value]) for value in ROUNDED_IDS], 0),
        ([create_arrow_body(["ann", "bob"], label=[0, 2])], 1),
    ],
)
async def test_arrow_result_does_not_depend_on_concurrent_bodies(other_bodies, expected_error_count):
    bodies = [create_arrow_body(EXACT_IDS), *other_bodies, create_arrow_body(["cy", "di", "ed"])]
    results = await decode_together(create_ingestor().arrow_decoder, bodies)
    for body, result in zip(bodies, results, strict=True):
        try:
            assert result == decode_arrow_records(body, EnsembleConfig())
        except InvalidInputError as error:
            assert str(result) == str(error)
    assert sum(isinstance(result, InvalidInputError) for result in results) == expected_error_count
