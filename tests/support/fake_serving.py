"""In-memory fakes of the leader and the stores, and a real predictor that runs against them and real grantors."""

import asyncio
import contextlib
import json
import math
import socket
from collections import defaultdict
from collections.abc import AsyncIterator, Collection, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from expunge import formats, protocol
from expunge.catalog import Catalog, create_default_catalog, is_plug_in
from expunge.config import ClusterConfig, Config, EnsembleConfig, NodeConfig, ProcessSettings, Secrets, ServingConfig
from expunge.control.quorum.grantor import Grantor, RenewLease
from expunge.control.versions.activation import VersionSnapshot
from expunge.control.versions.earlier_versions import encode_earlier_versions
from expunge.errors import ObjectUnavailableError, UnavailableError
from expunge.formats import ObjectReference, VersionHeader, VoterPage
from expunge.models.base import Weights, pack_texts
from expunge.models.ensemble import compile_scoring_kernels, create_ensemble
from expunge.models.fingerprints import compute_fingerprint
from expunge.models.registry import load_model
from expunge.models.weights import decode_weights, encode_weights
from expunge.services.clock import read_clock
from expunge.services.model_reads import ModelReader
from expunge.services.predictor.batcher import WaitLimits
from expunge.services.predictor.connections import HttpLimits
from expunge.services.predictor.server import Predictor
from expunge.services.reducer.known_voters import KnownVoters
from expunge.services.reducer.version_relay import VersionRelay
from expunge.services.sums.model_pieces import get_piece_range
from expunge.services.sums.protocol import (
    GetModelPiece,
    GetServedVersion,
    GetSum,
    PollVersionRequests,
    SendServedVersion,
    SumPart,
)
from expunge.services.sums.stripes import StripeLayout, encode_stripe
from expunge.storage.objects.interface import compute_digest
from expunge.transport.rpc import Ping, RpcPool
from tests.support.waiting import wait_until_async

PAGE_SIZE = 4
GRANTOR_NAMES = ("node-0", "node-1", "node-2")
SECRETS = Secrets(
    token="admin",
    predict_token="predict",
    ingest_token="ingest",
    erase_token="erase",
    monitor_token="monitor",
    internal_token="internal",
    tombstone_key="00" * 32,
    receipt_key="00" * 32,
)


def find_free_port() -> int:
    """Leave a port in TIME_WAIT: for a minute no other socket gets it, but a server with SO_REUSEADDR can bind it."""
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()) as client:
        listener.accept()[0].close()
        client.recv(1)
        return listener.getsockname()[1]


class FakeReducers(RpcPool):
    """Plays the connection pool. Every reducer sums the objects of `plane`."""

    def __init__(self, plane: "FakeControlPlane") -> None:
        super().__init__("internal", None)
        self.requests: list[GetSum] = []
        self.piece_requests: list[GetModelPiece] = []
        # The hosts whose sums and pieces are wrong.
        self.corrupt_hosts: set[str] = set()
        # The hosts that answer nothing but pings.
        self.isolated_hosts: set[str] = set()
        self.known_voters = KnownVoters()
        # By port.
        self.relays: defaultdict[int, VersionRelay] = defaultdict(VersionRelay)
        self._plane = plane

    async def _send_request(self, host: str, port: int, request: Any, timeout_seconds: float) -> Any:
        if isinstance(request, Ping):
            return None
        if host in self.isolated_hosts:
            await asyncio.Event().wait()
        relay = self.relays[port]
        handlers = {
            GetServedVersion: relay.get_version,
            PollVersionRequests: relay.wait_for_request,
            SendServedVersion: relay.forward_reply,
        }
        if handler := handlers.get(type(request)):
            return await handler(msgspec.msgpack.decode(msgspec.msgpack.encode(request), type=type(request)))
        if isinstance(request, GetModelPiece):
            self.piece_requests.append(request)
            (model,) = await self._read_models([request.voter])
            piece = bytearray(model[get_piece_range(request.voter.reference, request.index)])
            piece[-1] ^= host in self.corrupt_hosts
            return memoryview(piece)
        self.requests.append(request)
        named = self.known_voters.resolve_delta(request.voters)
        weights = dict(enumerate(map(decode_weights, await self._read_models(named.voters))))
        ensemble: Any = create_ensemble(self._plane.specification).replace_voters(weights)
        layout = StripeLayout(ensemble.fusion)
        stripes = layout.split_sum(ensemble.accumulators, 2 * layout.part_count)[2 * request.part_index :][:2]
        max(stripes[0].values.values(), key=len)[0] += host in self.corrupt_hosts
        return SumPart(named.digest, [encode_stripe(stripe, should_compress=False) for stripe in stripes])

    async def _read_models(self, voters: Collection[formats.Voter]) -> list[memoryview]:
        models: dict[formats.Voter, memoryview] = {}
        await ModelReader(self._plane.map).read_missing_models(voters, models)
        return list(models.values())


def create_pinned_catalog(specification) -> Catalog | None:
    """Return the founding catalog, in which a plug-in has its serving pin."""
    if not is_plug_in(specification):
        return None
    catalog = create_default_catalog(specification)
    pin = compute_fingerprint(specification, load_model(specification, "serving"), "serving")
    return replace(catalog, ensembles=(replace(catalog.ensembles[0], serving_pin=pin),))


class FakeControlPlane:
    """Plays the leader (`call`), the grantors' client (`start_calls`), and the stores (`read`, `map` and `get`)."""

    def __init__(self, config: Config) -> None:
        self.reducers = FakeReducers(self)
        self.specification = config.get_specification()
        self.values: dict[str, bytes] = {}
        self.objects: dict[str, bytes] = {}
        self.catalog = create_pinned_catalog(self.specification)
        self.header = VersionHeader(0, [0] * -(-config.ensemble.shard_count // PAGE_SIZE), catalog=self.catalog)
        self.voters: dict[int, ObjectReference] = {}
        # By key, for the models whose pages have a checksum.
        self.checksums: dict[str, int] = {}
        self.requests: list[Any] = []
        self.confirmed_version = -1
        self.loaded_prefetch_number = 0
        self.mapped_keys: list[str] = []
        self.read_count = 0
        self.is_leader_up = True
        self.is_store_up = True
        self.active_version = 0
        self.grantors = {name: Grantor(name, config.serving.lease_seconds, read_clock()) for name in GRANTOR_NAMES}
        self.stopped_grantor_names: set[str] = set()
        # The request and the called grantors of each round.
        self.rounds: list[tuple[RenewLease, list[str]]] = []
        # Each event delays the replies of one round, which the grantors compute before the delay.
        self.round_gates: list[asyncio.Event] = []
        self.map_gates: dict[str, asyncio.Event] = {}
        self._prefetch_number = 0
        self._prefetch: list[ObjectReference] = []
        self._changed = asyncio.Event()
        # The header and all pages of each committed version.
        self._snapshots: dict[int, tuple[VersionHeader, dict[int, VoterPage]]] = {}
        self.activate_version(0)

    def create_model(self, seed: int) -> ObjectReference:
        model = load_model(self.specification)
        generator = np.random.default_rng(seed)
        feature_count = self.specification.ensemble.feature_count
        texts = [" ".join(generator.choice(["free", "money", "hello", "lunch"], 3)) for _ in range(40)]
        inputs = generator.random((40, feature_count), np.float32) if feature_count else pack_texts(texts)
        state = model.create_state()
        model.train_slice(state, inputs, generator.integers(0, 2, 40).astype(np.int8))
        key = f"shard-0/{seed}-model"
        self.objects[key] = encode_weights(model.export_weights(state))
        return ObjectReference(key, len(self.objects[key]), compute_digest(self.objects[key]))

    def commit_version(self, changes: dict[int, ObjectReference | None], is_active: bool = True) -> int:
        """An active version is also one that another predictor has already applied."""
        version = self.header.version + 1
        self.voters = {index: model for index, model in (self.voters | changes).items() if model}
        page_versions = list(self.header.page_versions)
        for page_index in {index // PAGE_SIZE for index in changes}:
            page_versions[page_index] = version
            page, key = self._get_page(page_index), formats.get_voter_page_key(page_index)
            self.values[key] = msgspec.msgpack.encode(page)
            if not page.voters:
                del self.values[key]
        self.header = VersionHeader(version, page_versions, catalog=self.catalog)
        self.values[formats.VERSION_KEY] = msgspec.msgpack.encode(self.header)
        self._snapshots[version] = self.header, {index: self._get_page(index) for index in range(len(page_versions))}
        earlier_snapshots = [self._snapshots[self.active_version]] if self.active_version else []
        committed = VersionSnapshot(*self._snapshots[version])
        self.values[formats.EARLIER_VERSIONS_KEY] = encode_earlier_versions(committed, earlier_snapshots)
        self.activate_version(version if is_active else self.active_version)
        return version

    def activate_version(self, version: int, min_version: int = 0) -> None:
        self.active_version = version
        update = protocol.GrantorUpdate(version, 1, GRANTOR_NAMES, self.header.version, min_version, math.inf, 0)
        for grantor in self.grantors.values():
            grantor.apply_update(grantor.create_poll(now := read_clock()), now, update, now)
            grantor.max_version = max(grantor.max_version, version)
        self._wake_polls()

    def announce_models(self, references: list[ObjectReference]) -> int:
        self._prefetch_number += 1
        self._prefetch = references
        self._wake_polls()
        return self._prefetch_number

    def compute_scores(self, inputs: Any) -> list[float]:
        """Score with an ensemble that is built from nothing."""
        voters: dict[int, Weights] = {i: decode_weights(self.objects[model.key]) for i, model in self.voters.items()}
        packed = pack_texts(inputs) if isinstance(inputs[0], str) else np.array(inputs, np.float32)
        return create_ensemble(self.specification).replace_voters(voters).compute_scores(packed).tolist()

    def list_requests(self, request_type: type) -> list[Any]:
        return [request for request in self.requests if isinstance(request, request_type)]

    async def call(self, request: Any, timeout_seconds: float = 10) -> Any:
        self._check_leader()
        self.requests.append(request)
        if isinstance(request, protocol.ReleasePredictor):
            return None
        self.loaded_prefetch_number = max(self.loaded_prefetch_number, request.loaded_prefetch_number)
        known_state = (request.known_version, request.known_active_version, request.known_prefetch_number)
        if known_state == (self.header.version, self.active_version, self._prefetch_number):
            # There is no timeout, so a test hangs if the predictor delays a report until its next poll.
            await self._changed.wait()
        self._check_leader()
        if max(request.known_active_version, 0) < self.active_version < request.known_version:
            header, pages = self._snapshots[self.active_version]
            return protocol.VersionUpdate(header, pages, request.known_prefetch_number, [], {}, {}, self.active_version)
        changed_indexes = [i for i, version in enumerate(self.header.page_versions) if version > request.known_version]
        pages = {index: self._get_page(index) for index in changed_indexes}
        voters = dict(enumerate(map(formats.Voter, self._prefetch)))
        return protocol.VersionUpdate(self.header, pages, self._prefetch_number, [], voters, {}, self.active_version)

    def start_calls(self, request: RenewLease, handle_reply: Any, node_names: Any) -> list[asyncio.Task[None]]:
        async def call_grantor(name: str) -> None:
            if name not in self.stopped_grantor_names:
                self.confirmed_version = max(self.confirmed_version, request.confirmed_version)
                try:
                    reply = self.grantors[name].renew_lease(request, read_clock())
                except UnavailableError:
                    return
                if gate is not None:
                    await gate.wait()
                handle_reply(reply)

        gate = self.round_gates.pop() if self.round_gates else None
        self.rounds.append((request, list(node_names or GRANTOR_NAMES)))
        return [asyncio.create_task(call_grantor(name)) for name in node_names or GRANTOR_NAMES]

    async def read(self, keys: Sequence[str]) -> list[bytes | None]:
        self.read_count += 1
        if not self.is_store_up:
            raise UnavailableError("the metadata store is down")
        return [self.values.get(key) for key in keys]

    async def map(self, reference: ObjectReference) -> memoryview:
        if reference.key in self.map_gates:
            await self.map_gates[reference.key].wait()
        if reference.key not in self.objects:
            raise ObjectUnavailableError(reference.key)
        self.mapped_keys.append(reference.key)
        return memoryview(self.objects[reference.key])

    get = map

    def set_nodes(self, nodes: Sequence[NodeConfig]) -> None:
        pass

    def _check_leader(self) -> None:
        if not self.is_leader_up:
            raise UnavailableError("no leader")

    def _get_page(self, page_index: int) -> VoterPage:
        voters = {index: model for index, model in self.voters.items() if index // PAGE_SIZE == page_index}
        return VoterPage(
            voters, {index: self.checksums[model.key] for index, model in voters.items() if model.key in self.checksums}
        )

    def _wake_polls(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()


class Response(NamedTuple):
    status: int
    headers: dict[str, str]
    body: bytes

    def parse_json(self) -> Any:
        return json.loads(self.body)


def encode_request(
    body: Any = None, path: str = "/v1/predict", token: str | None = "predict", **headers: object
) -> bytes:
    """Encode a POST, or a GET if `body` is None. An underscore in a header name stands for a hyphen."""
    data = b"" if body is None else body if isinstance(body, bytes) else json.dumps(body).encode()
    defaults = {"Host": "localhost", "Content_Length": len(data), "Authorization": token and f"Bearer {token}"}
    lines = [
        f"{name.replace('_', '-')}: {value}\r\n" for name, value in (defaults | headers).items() if value is not None
    ]
    return f"{'GET' if body is None else 'POST'} {path} HTTP/1.1\r\n{''.join(lines)}\r\n".encode() + data


async def read_response(reader: asyncio.StreamReader) -> Response:
    async with asyncio.timeout(30):
        status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
        headers = {name.lower(): value for name, value in (line.split(": ", 1) for line in lines)}
        body = await reader.readexactly(int(headers.get("content-length", 0)))
    return Response(int(status_line.split()[1]), headers, body)


class RunningPredictor(NamedTuple):
    predictor: Predictor
    plane: FakeControlPlane
    port: int
    stop: asyncio.Event
    task: asyncio.Task[None]

    @contextlib.asynccontextmanager
    async def connect(self) -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
        reader, writer = await asyncio.open_connection("127.0.0.1", self.port)
        try:
            yield reader, writer
        finally:
            writer.transport.abort()

    async def send_request(self, request: bytes) -> Response:
        async with self.connect() as (reader, writer):
            writer.write(request)
            return await read_response(reader)

    async def predict_texts(self, texts: Sequence[str] = ("free money",), min_version: int | None = None) -> Response:
        return await self.send_request(encode_request({"texts": texts}, Expunge_Min_Version=min_version))


def create_config(lease_seconds: float = 30, ensemble: EnsembleConfig | None = None, **sections: Any) -> Config:
    node = NodeConfig("node-0", base_port=find_free_port() - 1)
    defaults = {"serving": ServingConfig(lease_seconds=lease_seconds), "cluster": ClusterConfig(nodes=(node,))}
    return Config(ensemble=ensemble or EnsembleConfig(), **(defaults | sections))


@contextlib.asynccontextmanager
async def start_predictor(
    node_directory: Path,
    config: Config | None = None,
    plane: FakeControlPlane | None = None,
    http_limits: HttpLimits = HttpLimits(1000),  # noqa: B008
    wait_limits: WaitLimits = WaitLimits(timeout_seconds=30),  # noqa: B008
    process_index: int = 0,
    waits_for_lease: bool = True,
    node_index: int = 0,
) -> AsyncIterator[RunningPredictor]:
    """Without `plane`, shards 0, 1 and 5 vote in version 1."""
    config = config or create_config()
    compile_scoring_kernels(config.get_specification(), load_model(config.get_specification()))
    if plane is None:
        plane = FakeControlPlane(config)
        plane.commit_version({index: plane.create_model(index) for index in (0, 1, 5)})
    node = config.cluster.nodes[node_index]
    settings = ProcessSettings(
        role="predictor",
        process_index=process_index,
        node=node,
        node_directory=str(node_directory),
        config=config,
        secrets=SECRETS,
    )
    predictor = Predictor(settings, plane, plane, plane, plane, plane.reducers, http_limits, wait_limits)
    stop = asyncio.Event()
    task = asyncio.create_task(predictor.serve(stop))
    try:
        await wait_until_async(lambda: task.done() or (predictor.is_serving() if waits_for_lease else plane.rounds))
        yield RunningPredictor(predictor, plane, node.get_port("predictor"), stop, task)
    finally:
        stop.set()
        await task
