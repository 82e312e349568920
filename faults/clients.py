"""Sends requests as raw HTTP or through the SDK, and records each call in the history."""

import asyncio
import contextlib
import io
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

from expunge import AsyncClient, api
from expunge.config import Config
from expunge.errors import EnsembleBusyError, ExpungeError
from expunge.privacy.bodies import ReceiptRequest
from faults.history import (
    Erasure,
    ErasureCall,
    HealthCall,
    History,
    IngestCall,
    PredictCall,
    ReceiptCall,
    Record,
    StatusCall,
)
from faults.sender import HttpRequest, Sender

# Short, so that a frozen predictor has recent requests to answer when it resumes.
PREDICT_TIMEOUT_SECONDS = 2.5
GATEWAY_TIMEOUT_SECONDS = 12
LONG_POLL_SECONDS = 5
RETRY_DELAY_SECONDS = 0.2


class _Verdict(msgspec.Struct):
    health: str = ""
    problems: list[api.Problem] = []
    nodes: list[api.NodeStatus] = []


class RecordingClients:
    """In each method, a `url` of None selects the SDK."""

    def __init__(self, config: Config, token: str, records: Sequence[Record], history: History) -> None:
        cluster = config.cluster
        self.gateway_urls = cluster.list_urls("gateway")
        self.predictor_urls = cluster.list_urls("predictor")
        # Ascending, each once.
        self.versions = [0]
        self.leader_node = cluster.nodes[0].name
        self._records = records
        self._history = history
        self._cluster = cluster
        self._resources = contextlib.AsyncExitStack()
        self.open_clients(token)

    def open_clients(self, token: str) -> None:
        """Later calls use `token` and the current content of the authority's file, on new connections."""
        ca_file = self._cluster.tls.ca_file if self._cluster.tls else None
        self.sdk = AsyncClient(self._cluster.list_urls("gateway"), token, ca_file=ca_file)
        self._sender, self._token = Sender(ca_file), token
        self._resources.push_async_callback(self._sender.close)
        self._resources.push_async_callback(self.sdk.close)

    @property
    def highest_version(self) -> int:
        return self.versions[-1]

    async def close(self) -> None:
        await self._resources.aclose()

    async def predict_records(
        self, url: str | None, indexes: list[int], min_version: int | None = None, ensemble: str | None = None
    ) -> PredictCall:
        texts = [self._records[index].text for index in indexes]
        if url is None:
            fields, reply = await _call_sdk(lambda: self.sdk.predict(texts, ensemble=ensemble))
        else:
            headers = {} if min_version is None else {"Expunge-Min-Version": str(min_version)}
            fields, reply = await self._call_http(
                url,
                "/v1/predict",
                api.Prediction,
                {"texts": texts} | ({"ensemble": ensemble} if ensemble else {}),
                headers,
                PREDICT_TIMEOUT_SECONDS,
            )
        call = PredictCall(**fields, min_version=min_version, record_indexes=np.array(indexes, np.uint32).tobytes())
        call.is_shadow, call.ensemble = ensemble is not None, ensemble or call.ensemble
        if reply is not None:
            call.version, call.voting_shards, call.ensemble = reply.version, reply.voting_shards, reply.ensemble
            call.scores, call.labels = np.array(reply.scores, np.float64).tobytes(), bytes(reply.labels)
            if reply.version > self.highest_version:
                self.versions.append(reply.version)
        return self._history.add_event(call)

    async def ingest_records(self, url: str | None, records: Sequence[Record]) -> IngestCall:
        rows = [record.get_fields() for record in records]
        if url is None:
            fields, reply = await _call_sdk(lambda: self.sdk.ingest(rows))
        else:
            fields, reply = await self._call_http(url, "/v1/records", api.IngestResult, {"records": rows})
        call = IngestCall(**fields, record_indexes=[record.index for record in records])
        if reply is not None:
            call.accepted, call.suppressed = reply.accepted, reply.suppressed
        return self._history.add_event(call)

    async def submit_erasure(self, url: str | None, erasure: Erasure, is_asynchronous: bool) -> ErasureCall:
        records = [self._records[index] for index in erasure.record_indexes]
        keys = [{"user_id": record.user_id, "record_id": record.record_id} for record in records]
        wait = "queued" if is_asynchronous else "acknowledged"
        if url is None:
            fields, reply = await _call_sdk(lambda: self.sdk.erase(erasure.user_ids, keys, wait=wait))
            reply = reply and reply.info
        else:
            headers = {"Prefer": "respond-async"} if is_asynchronous else {}
            body = {"user_ids": erasure.user_ids, "records": keys}
            fields, reply = await self._call_http(url, "/v1/erasures", api.ErasureInfo, body, headers)
            if reply and (fields["status"] == 202) != (reply.state == "queued" and is_asynchronous):
                fields |= {"status": 500, "error": f"status {fields['status']} came with the state {reply.state}"}
        return self._history.add_event(ErasureCall(**fields, number=erasure.number, info=reply, awaited_state=wait))

    async def wait_for_state(self, select_url: Callable[[], str], number: int, erasure_id: str, state: str) -> bool:
        """Poll the erasure until it has reached `state`. Return False if it is unknown."""
        path = f"/v1/erasures/{erasure_id}?wait={state}&timeout_seconds={LONG_POLL_SECONDS}"
        while True:
            fields, reply = await self._call_http(select_url(), path, api.ErasureInfo)
            call = self._history.add_event(ErasureCall(**fields, number=number, info=reply))
            # The checker reports a 404, and no later reply could correct it.
            if call.status == 404 or (reply and getattr(reply, f"{state}_at") is not None):
                return call.status != 404
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def get_status(self, url: str) -> api.ClusterStatus | None:
        fields, reply = await self._call_http(url, "/v1/status", api.ClusterStatus, timeout_seconds=3)
        call = self._history.add_event(StatusCall(**fields))
        if reply is not None:
            call.version, call.is_settled, self.leader_node = reply.version, reply.is_settled, reply.leader_node
            call.ensemble = reply.ensemble
            call.model_digests = [shard.model_digest if shard.state == "voting" else None for shard in reply.shards]
        return reply

    async def get_status_error(self, url: str) -> api.ErrorBody | None:
        """Return why no leader answers, or None if one does."""
        fields, reply = await self._call_http(url, "/v1/status?timeout_seconds=1", api.ClusterStatus, timeout_seconds=3)
        if fields["status"] == 503:
            return msgspec.json.decode(fields["error"], type=api.ErrorBody)
        return None if reply else api.ErrorBody(fields["error"], "no_reply")

    async def record_health(self, url: str) -> None:
        fields, verdict = await self._call_http(url, "/v1/status", _Verdict)
        if fields["status"] in (429, 503):
            verdict = msgspec.json.decode(fields["error"], type=_Verdict)
        call = self._history.add_event(HealthCall(**fields))
        if verdict is not None:
            call.health, call.problems = verdict.health, [f"{item.code}: {item.message}" for item in verdict.problems]
            call.node_names = [node.name for node in verdict.nodes]

    async def get_receipt(self, url: str, request: ReceiptRequest) -> None:
        fields, reply = await self._call_http(url, "/v1/receipts", msgspec.Raw, request)
        self._history.add_event(ReceiptCall(**fields, request=request, document=bytes(reply or b"")))

    async def _call_http(
        self,
        url: str,
        path: str,
        reply_type: type,
        body: object = None,
        headers: dict[str, str] | None = None,
        timeout_seconds: float = GATEWAY_TIMEOUT_SECONDS,
    ) -> tuple[dict[str, Any], Any]:
        """Return the fields of a Call, and the decoded reply or None."""
        data = None if body is None else msgspec.json.encode(body)
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json", **(headers or {})}
        response = await self._sender.send_request(HttpRequest(url + path, data, headers, timeout_seconds))
        status, reply, error = response.status, None, ""
        if 0 < status < 300:
            reply = msgspec.json.decode(response.content, type=reply_type)
            if reply_type is api.Prediction and response.headers.get("expunge-version") != str(reply.version):
                status, error = 500, "the Expunge-Version header differs from the body"
        elif status in (429, 503) and "retry-after" not in response.headers:
            status, error = 500, f"status {status} came without Retry-After"
        else:
            error = response.content.decode(errors="replace")
        fields = _create_fields("http", response.sent_at, status, error)
        return fields | {"url": url, "replied_at": response.replied_at}, reply


async def export_rows(client: AsyncClient) -> list[tuple[str, str, str, int]]:
    """Return the user id, record id, text and label of every record."""
    rows, status = [], await client.get_status()
    for shard_index in range(status.total_shards):
        while True:
            with contextlib.suppress(EnsembleBusyError):  # After a restore, the ensembles exchange their records.
                await client.export_shard(shard_index, output := io.BytesIO(), ensemble=status.ensemble)
                break
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        table = pa.ipc.open_stream(output.getvalue()).read_all().select(["user_id", "record_id", "text", "label"])
        rows += zip(*table.to_pydict().values(), strict=True)
    return rows


async def _call_sdk(call: Callable[[], Awaitable[Any]]) -> tuple[dict[str, Any], Any]:
    sent_at = time.monotonic()
    try:
        reply = await call()
    except ExpungeError as error:
        return _create_fields("sdk", sent_at, error.http_status, f"{error.code}: {error}"), None
    return _create_fields("sdk", sent_at, 200, ""), reply


def _create_fields(client: str, sent_at: float, status: int, error: str) -> dict[str, Any]:
    return {"client": client, "sent_at": sent_at, "replied_at": time.monotonic(), "status": status, "error": error}
