"""Predictions over gRPC, with Triton's messages. Their events have the form of those over HTTP."""

import asyncio
import random
import time
from typing import Any

import grpc
from tritonclient.grpc import service_pb2, service_pb2_grpc

from faults.replay.clients import REQUEST_TIMEOUT_SECONDS, Clients
from faults.replay.events import PROBE_TEXTS, Event, EventLog
from tests.support.machines import MachineCluster

# By default, a channel waits for up to two minutes before it connects to a restarted predictor.
_CHANNEL_OPTIONS = [("grpc.initial_reconnect_backoff_ms", 200), ("grpc.max_reconnect_backoff_ms", 200)]


def _decode_response(response: Any) -> Event:
    values = {output.name: list(output.contents.fp64_contents) for output in response.outputs}
    return {
        "ensemble": response.parameters["ensemble"].string_param,
        "version": int(response.model_version),
        "voting_shards": response.parameters["voting_shards"].int64_param,
        "scores": values.get("score", []),
        "outputs": {name: {"scores": scores} for name, scores in values.items() if name.endswith(".score")},
    }


class GrpcClient:
    def __init__(self, cluster: MachineCluster, clients: Clients, log: EventLog, node: str) -> None:
        self._secrets, self._clients, self._log, self._node = cluster.secrets, clients, log, node
        address = f"127.0.0.1:{cluster.nodes[node].get_port('grpc')}"
        credentials = grpc.ssl_channel_credentials(cluster.ca_file.read_bytes())
        self._channel = grpc.aio.secure_channel(address, credentials, _CHANNEL_OPTIONS)
        self._plaintext_channel = grpc.aio.insecure_channel(address)

    async def run_calls(self) -> None:
        async with self._channel, self._plaintext_channel:
            await asyncio.gather(self._run_predictions(), self._run_invalid_calls())

    async def _run_predictions(self) -> None:
        """The version token is absent, the highest that any client has seen, or 0, which lets a stale model answer."""
        while self._clients.is_running:
            texts = random.sample(PROBE_TEXTS, random.randint(1, 4))
            name = random.choice([None, *self._clients.ensemble_names])
            min_version = random.choice([None, self._clients.max_version, 0])
            event = await self._send_call(self._channel, self._secrets.predict_token, texts, name, min_version)
            self._clients.record_prediction(event | {"min_version": min_version, "protocol": "grpc"}, texts, name)
            await asyncio.sleep(0.04)

    async def _run_invalid_calls(self) -> None:
        token = self._secrets.predict_token
        # The channel, the token, the version token, and the code that the manual gives.
        cases = [
            (self._channel, None, None, "UNAUTHENTICATED"),
            (self._channel, token[:-1], None, "UNAUTHENTICATED"),
            (self._channel, self._secrets.ingest_token, None, "PERMISSION_DENIED"),
            (self._channel, token, 2**52, "UNAVAILABLE"),
            (self._plaintext_channel, token, None, "UNAVAILABLE"),
        ]
        while self._clients.is_running:
            channel, call_token, min_version, expected_code = random.choice(cases)
            event = await self._send_call(channel, call_token, PROBE_TEXTS, None, min_version)
            self._log.add_event("invalid_call", **event, expected_code=expected_code)
            await asyncio.sleep(0.5)

    async def _send_call(
        self, channel: grpc.aio.Channel, token: str | None, texts: list[str], name: str | None, min_version: int | None
    ) -> Event:
        request = service_pb2.ModelInferRequest(model_name=name or "expunge")
        tensor = request.inputs.add(name="text", datatype="BYTES", shape=[len(texts)])
        tensor.contents.bytes_contents.extend(text.encode() for text in texts)
        metadata = [("authorization", f"Bearer {token}")] if token else []
        if min_version is not None and random.random() < 0.5:
            request.parameters["min_version"].int64_param = min_version
        elif min_version is not None:
            metadata.append(("expunge-min-version", str(min_version)))
        event: Event = {"start": time.monotonic(), "node": self._node}
        try:
            response = await service_pb2_grpc.GRPCInferenceServiceStub(channel).ModelInfer(
                request, metadata=metadata, timeout=REQUEST_TIMEOUT_SECONDS, wait_for_ready=channel is self._channel
            )
        except grpc.aio.AioRpcError as error:
            return event | {"status": 0, "reply": {"code": error.code().name, "error": error.details()}}
        return event | {"status": 200, "reply": _decode_response(response)}
