"""Records, expected digests and raw HTTP calls for tests on a real cluster."""

import http.client
import json
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple
from urllib.parse import urlsplit

import pyarrow as pa

from expunge import Client
from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.data.records.placement import compute_shard_indexes
from expunge.data.records.schema import get_record_schema
from expunge.models.base import pack_texts
from expunge.models.ensemble import create_ensemble
from expunge.models.weights import compute_weights_digest
from expunge.training.audit import train_records
from tests.support.in_memory_shard import Record, create_record
from tests.support.waiting import WAIT_SECONDS

SHARD_COUNT = 4
SLICE_COUNT = 6
MODEL_TABLE = '[model]\nname = "logistic"\n'
SPECIFICATION = TrainingSpecification(EnsembleConfig(shard_count=SHARD_COUNT))


def create_config(min_slice_seconds: float = 0, extra: str = "") -> str:
    training = f"[training]\nslots_per_node = 1\nmin_slice_seconds = {min_slice_seconds}\n"
    model = "" if "[model]" in extra else MODEL_TABLE
    return f"{model}[ensemble]\nshard_count = {SHARD_COUNT}\n{training}{extra}"


def create_records(user_count: int = 240) -> list[Record]:
    """User `u<i>` has one record in each slice from i % SLICE_COUNT on."""
    return [
        create_record(f"u{index}", slice_offset, record_id=f"r{slice_offset}")
        for index in range(user_count)
        for slice_offset in range(index % SLICE_COUNT, SLICE_COUNT)
    ]


def remove_users(records: Iterable[Record], user_ids: Iterable[str]) -> list[Record]:
    erased_ids = set(user_ids)
    return [record for record in records if record["user_id"] not in erased_ids]


def get_shard_index(user_id: str) -> int:
    return int(compute_shard_indexes(pa.array([user_id], pa.large_string()), SPECIFICATION.ensemble)[0])


def compute_expected_digests(records: list[Record]) -> list[str | None]:
    weights = train_records(pa.Table.from_pylist(records, get_record_schema(SPECIFICATION.ensemble)), SPECIFICATION)
    return [compute_weights_digest(weights[index]).hex() if index in weights else None for index in range(SHARD_COUNT)]


def compute_expected_scores(records: list[Record], texts: list[str]) -> list[float]:
    weights = train_records(pa.Table.from_pylist(records, get_record_schema(SPECIFICATION.ensemble)), SPECIFICATION)
    return create_ensemble(SPECIFICATION).replace_voters(weights).compute_scores(pack_texts(texts)).tolist()


def get_settled_digests(client: Client) -> list[str | None]:
    return [shard.model_digest for shard in client.wait_until_settled(WAIT_SECONDS).shards]


class HttpReply(NamedTuple):
    status: int
    headers: Mapping[str, str]
    body: Any


def start_request(
    url: str, method: str, path: str, token: str | None, body: object = None, headers: Mapping[str, str] | None = None
) -> http.client.HTTPConnection:
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=WAIT_SECONDS)
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    connection.request(
        method, path, data, ({"Authorization": f"Bearer {token}"} if token else {}) | dict(headers or {})
    )
    return connection


def read_reply(connection: http.client.HTTPConnection) -> HttpReply:
    try:
        response = connection.getresponse()
        data = response.read()
        is_json = "json" in response.headers.get("content-type", "")
        return HttpReply(response.status, response.headers, json.loads(data) if is_json else data)
    finally:
        connection.close()


def send_request(*arguments: Any, **options: Any) -> HttpReply:
    return read_reply(start_request(*arguments, **options))
