import asyncio
import random
import socket
from collections.abc import AsyncIterator, Iterator
from contextlib import ExitStack
from datetime import timedelta
from pathlib import Path

import pytest

from expunge.cluster.credentials import generate_secrets, write_certificates
from expunge.cluster.ports import reserve_ports
from expunge.config import Config, NodeConfig, ProcessSettings, TlsConfig
from expunge.errors import ExpungeError, InvalidInputError, NotLeaderError, UnauthorizedError, UnavailableError
from expunge.protocol import GetLedgerHead, JobAssignment, PollJobs, ReleasePin, RemoveNode, RequestAudit
from expunge.transport import rpc
from expunge.transport.frames import FrameProtocol, encode_body, encode_header
from expunge.transport.rpc import BulkRead, BulkRequest, Ping, RpcPool, RpcServer
from expunge.transport.secrets_file import create_internal_pool, create_internal_server
from tests.support.waiting import wait_until_async

HOST = "127.0.0.1"


class Echo(BulkRequest[memoryview], frozen=True):
    delay_seconds: float
    data: memoryview


class ReadZeros(BulkRead[memoryview], frozen=True):
    size: int


class Service:
    def __init__(self, port: int, tls: TlsConfig | None) -> None:
        self.port = port
        self.term: asyncio.Future[int] = asyncio.get_running_loop().create_future()
        handlers = {
            Echo: self.echo_data,
            PollJobs: self.assign_jobs,
            RequestAudit: lambda request: self.term,
            ReleasePin: self.refuse_request,
            RemoveNode: self.raise_defect,
        }
        self.server = RpcServer("token", tls, handlers)
        self.pool = RpcPool("token", tls)

    async def call(self, request, timeout_seconds=30):
        return await self.pool.call(HOST, self.port, request, timeout_seconds)

    async def echo_data(self, request: Echo) -> memoryview:
        await asyncio.sleep(request.delay_seconds)
        return request.data

    async def assign_jobs(self, request: PollJobs) -> JobAssignment:
        return JobAssignment(request.known_attempt_ids, [], [NodeConfig(request.node_name)])

    async def refuse_request(self, request: ReleasePin) -> None:
        raise NotLeaderError("standby")

    async def raise_defect(self, request: RemoveNode) -> None:
        raise KeyError("private detail")


def create_tls_config(directory: Path) -> TlsConfig:
    (node_directory,) = write_certificates(directory, [NodeConfig("node")], timedelta(days=1))
    return TlsConfig(*(str(node_directory / name) for name in ("certificate.pem", "key.pem", "ca.pem")))


@pytest.fixture
def port() -> Iterator[int]:
    with ExitStack() as reservations:
        yield reserve_ports(1, reservations)


@pytest.fixture(params=["plaintext", "tls"])
def tls(request: pytest.FixtureRequest, tmp_path: Path) -> TlsConfig | None:
    return create_tls_config(tmp_path / "authority") if request.param == "tls" else None


@pytest.fixture
async def service(port: int, tls: TlsConfig | None) -> AsyncIterator[Service]:
    service = Service(port, tls)
    await service.server.start(HOST, port)
    yield service
    await service.pool.close()
    await service.server.close()


async def test_reply_has_the_type_that_the_request_names(service: Service) -> None:
    assert await service.call(PollJobs("trainer", "a", [7])) == JobAssignment([7], [], [NodeConfig("a")])


async def test_concurrent_calls_of_all_sizes_get_their_own_replies(service: Service) -> None:
    generator = random.Random(1)
    sizes = [0, 1, 65_510, 65_536, 9_000_000] + [generator.randrange(200_000) for _ in range(100)]
    payloads = [generator.randbytes(size) for size in sizes]
    calls = [service.call(Echo(generator.random() / 20, memoryview(payload))) for payload in payloads]
    assert [bytes(reply) for reply in await asyncio.gather(*calls)] == payloads


async def test_errors_keep_their_type_and_defects_reveal_nothing(service: Service) -> None:
    with pytest.raises(NotLeaderError, match="standby"):
        await service.call(ReleasePin(1))
    with pytest.raises(InvalidInputError, match="GetLedgerHead"):
        await service.call(GetLedgerHead())
    with pytest.raises(InvalidInputError, match="Expected `int`"):
        await service.call(ReleasePin("one"))
    with pytest.raises(ExpungeError, match="KeyError") as raised:
        await service.call(RemoveNode("a"))
    assert "private" not in str(raised.value)


async def test_timeout_affects_neither_the_handler_nor_other_calls(service: Service) -> None:
    other_call = asyncio.create_task(service.call(RequestAudit(0)))
    with pytest.raises(UnavailableError, match="did not answer"):
        await service.call(RequestAudit(0), timeout_seconds=0.2)
    service.term.set_result(5)
    assert (await other_call, await service.call(RequestAudit(0))) == (5, 5)


@pytest.mark.parametrize("cause", ["cancellation", "timeout", "disconnection"])
async def test_abandoned_read_is_cancelled_on_the_server(service: Service, tls: TlsConfig | None, cause: str) -> None:
    reads = asyncio.Queue()
    service.server.add_tokens(["reader"], {ReadZeros: lambda _: reads.put_nowait(read := asyncio.Future()) or read})
    pool = RpcPool("reader", tls)
    call = asyncio.create_task(pool.call(HOST, service.port, ReadZeros(1), 1 if cause == "timeout" else 60))
    read = await reads.get()
    if cause == "cancellation":
        call.cancel()
    if cause == "disconnection":
        await pool.close()
    await asyncio.wait([call])
    await wait_until_async(read.cancelled)
    assert call.cancelled() or call.exception()
    await pool.close()


async def test_replies_that_wait_for_a_slow_link_are_dropped_when_their_reads_are_abandoned(service, tls, monkeypatch):
    reply, read_sizes, received_sizes = memoryview(bytes(2**20)), [], []

    async def read_zeros(request):
        read_sizes.append(request.size)
        return reply[: request.size]

    service.server.add_tokens(["reader"], {ReadZeros: read_zeros})
    pool = RpcPool("reader", tls)
    await pool.call(HOST, service.port, ReadZeros(1), 60)
    (connection,) = pool._connections.values()
    handle_frame = connection.handle_frame
    connection.handle_frame = lambda *frame: received_sizes.append(len(frame[-1])) or handle_frame(*frame)
    connection.transport.pause_reading()
    calls = [asyncio.create_task(pool.call(HOST, service.port, ReadZeros(len(reply)), 60)) for _ in range(100)]
    await wait_until_async(lambda: len(read_sizes) == 101)
    for call in calls:
        call.cancel()
    await asyncio.wait(calls)
    last_call = asyncio.create_task(pool.call(HOST, service.port, ReadZeros(1), 60))
    await wait_until_async(lambda: len(read_sizes) == 102)
    connection.transport.resume_reading()
    await last_call
    assert len(received_sizes) < 50
    await pool.close()


async def test_reads_from_a_silent_peer_end_long_before_their_timeout_until_it_answers(port, monkeypatch):
    monkeypatch.setattr(rpc, "_READ_CHECK_SECONDS", 0.01)
    monkeypatch.setattr(rpc, "_SILENT_PING_COUNT", 1)
    pool, server = RpcPool("token", None), RpcServer("token", None, {ReadZeros: lambda _: asyncio.sleep(0, b"")})
    with socket.create_server((HOST, port)):
        with pytest.raises(UnavailableError, match="was closed"):
            await pool.call(HOST, port, ReadZeros(0), 600)
        with pytest.raises(UnavailableError, match="answers no ping"):
            await pool.call(HOST, port, ReadZeros(0), 600)
    await server.start(HOST, port)
    await wait_until_async(lambda: not pool._unresponsive_addresses)
    assert await pool.call(HOST, port, ReadZeros(0), 60) == b""
    await pool.close()
    await server.close()


async def test_peer_that_is_slow_to_finish_a_tls_handshake_gets_no_ping(port, tmp_path, monkeypatch):
    """Each ping would need another handshake, and its timeout would close the first."""
    monkeypatch.setattr(rpc, "_READ_CHECK_SECONDS", 0.05)
    monkeypatch.setattr(rpc, "_TLS_TIMEOUT_SECONDS", 0.5)
    pool, pinged_addresses = RpcPool("token", create_tls_config(tmp_path / "authority")), []

    async def send_ping(address):
        # A ping is due once the handshake has timed out, and it can precede the return of the call.
        if not pool._open_connections[0].is_closed():
            pinged_addresses.append(address)
        return True

    monkeypatch.setattr(pool, "send_ping", send_ping)
    with socket.create_server((HOST, port)), pytest.raises(UnavailableError, match="cannot connect"):
        await pool.call(HOST, port, ReadZeros(0), 600)
    assert pinged_addresses == []
    await pool.close()


async def test_timeouts_replace_a_connection_only_after_a_long_silence(service: Service, monkeypatch) -> None:
    async def time_out_and_get_connection():
        with pytest.raises(UnavailableError, match="did not answer"):
            await service.call(RequestAudit(0), timeout_seconds=0.01)
        return service.pool._connections[HOST, service.port, False]

    monkeypatch.setattr(rpc, "_MAX_SILENCE_SECONDS", 600)
    await service.call(PollJobs("trainer", "a", []))
    connection = await time_out_and_get_connection()
    assert await time_out_and_get_connection() is connection and connection.is_reusable
    monkeypatch.setattr(rpc, "_MAX_SILENCE_SECONDS", 0)
    await time_out_and_get_connection()
    assert connection.is_closed()


@pytest.mark.parametrize("max_silence_seconds", [0, 600])
async def test_cancelled_call_replaces_a_connection_only_after_a_long_silence(
    service, monkeypatch, max_silence_seconds
):
    monkeypatch.setattr(rpc, "_MAX_SILENCE_SECONDS", max_silence_seconds)
    await service.call(PollJobs("trainer", "a", []))
    connection = service.pool._connections[HOST, service.port, False]
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(service.call(RequestAudit(0)), 0.01)
    assert connection.is_closed() == (max_silence_seconds == 0)


async def test_idle_connection_sends_keepalive_probes(service):
    await service.call(Echo(0, memoryview(b"")))
    connection = service.pool._connections[HOST, service.port, True].transport.get_extra_info("socket")
    assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
    assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) < 15


async def test_pool_reconnects_after_a_restart(service: Service) -> None:
    pending_call = asyncio.create_task(service.call(RequestAudit(0)))
    await service.call(PollJobs("trainer", "a", []))
    await service.server.close()
    with pytest.raises(UnavailableError, match="lost"):
        await pending_call
    with pytest.raises(UnavailableError, match="cannot connect"):
        await service.call(RequestAudit(0))
    await service.server.start(HOST, service.port)
    service.term.set_result(6)
    assert await service.call(RequestAudit(0)) == 6


async def test_wrong_token_is_refused(service: Service, tls: TlsConfig | None) -> None:
    pool = RpcPool("other", tls)
    # Callers retry an UnavailableError at another peer. Any other error stops their process.
    with pytest.raises(UnavailableError, match="token differs"):
        await pool.call(HOST, service.port, PollJobs("trainer", "a", []), 30)
    await pool.close()


@pytest.mark.parametrize("tls", ["tls"], indirect=True)
async def test_certificate_of_another_authority_is_refused(service: Service, tmp_path: Path) -> None:
    pool = RpcPool("token", create_tls_config(tmp_path / "other"))
    with pytest.raises(UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
        await pool.call(HOST, service.port, RequestAudit(0), 30)
    await pool.close()


@pytest.mark.parametrize("tls", ["plaintext"], indirect=True)
async def test_other_protocol_is_disconnected(service: Service) -> None:
    reader, writer = await asyncio.open_connection(HOST, service.port)
    writer.write(b"GET / HTTP/1.1\r\n\r\n")
    assert await reader.read() == b""
    writer.close()


@pytest.mark.parametrize("max_chunk_size", [1, 7, 5000, 200_000])
def test_frames_survive_any_segmentation(max_chunk_size: int) -> None:
    class Loopback(FrameProtocol):
        def is_closing(self) -> bool:
            return False

        def writelines(self, parts) -> None:
            stream.extend(b"".join(parts))

        def handle_frame(self, call_id: int, label: str, body: memoryview) -> None:
            frames.append((call_id, label, bytes(body)))

    generator, stream, frames = random.Random(max_chunk_size), bytearray(), []
    protocol = Loopback(2**20)
    protocol.connection_made(protocol)
    expected = [
        (i, "x" * (i % 5), generator.randbytes(generator.choice([0, 3, 20 * max_chunk_size % 99_991])))
        for i in range(60)
    ]
    for call_id, label, body in expected:
        protocol.send_frame(call_id, label, [body])
    while stream:
        buffer = protocol.get_buffer(-1)
        size = min(len(buffer), len(stream), generator.randint(1, max_chunk_size))
        buffer[:size] = stream[:size]
        del stream[:size]
        protocol.buffer_updated(size)
    assert frames == expected


def test_trailing_memoryview_is_not_copied() -> None:
    data = memoryview(b"payload")
    assert encode_body(Echo(0, data))[-1] is data


async def test_added_token_reaches_only_its_own_handlers(service, tls):
    service.server.add_tokens(["restricted"], {Echo: service.echo_data})
    pool = RpcPool("restricted", tls)
    assert await pool.call(HOST, service.port, Echo(0, memoryview(b"data")), 30) == b"data"
    with pytest.raises(InvalidInputError, match="does not handle"):
        await pool.call(HOST, service.port, PollJobs("trainer", "node", []), 30)
    await pool.close()


async def test_new_token_replaces_the_connection_and_a_retired_one_ends_it(service, tls):
    accepted_tokens, client_tokens = ["old", "new"], ["old"]
    service.server.add_tokens(lambda: accepted_tokens, {Echo: service.echo_data, RequestAudit: lambda _: service.term})
    request = Echo(0, memoryview(b"data"))
    async with RpcPool(lambda: client_tokens[-1], tls) as pool, RpcPool("old", tls) as outdated_pool:
        open_call = asyncio.create_task(pool.call(HOST, service.port, RequestAudit(0), 30))
        for caller in (pool, outdated_pool):
            await caller.call(HOST, service.port, request, 30)
        await pool.call(HOST, service.port, Ping(), 30)  # It follows `open_call` on its connection.
        client_tokens.append("new")
        accepted_tokens.remove("old")
        assert await pool.call(HOST, service.port, request, 30) == b"data"
        await pool.call(HOST, service.port, Ping(), 30)
        service.term.set_result(7)
        assert await open_call == 7
        with pytest.raises(UnauthorizedError):
            await outdated_pool.call(HOST, service.port, request, 30)


async def test_connection_that_reaches_another_node_is_closed_before_any_call(port: int) -> None:
    handled_requests = []

    async def record_request(request: ReleasePin) -> None:
        handled_requests.append(request)

    node = NodeConfig("a", HOST)
    settings = ProcessSettings(role="ledger", node=node, node_directory="", config=Config(), secrets=generate_secrets())
    server = create_internal_server(settings, {ReleasePin: record_request})
    await server.start(HOST, port)
    async with create_internal_pool(settings) as pool:
        with pytest.raises(UnavailableError):
            await pool.call("localhost", port, ReleasePin(1), 30)
        await pool.call(HOST, port, ReleasePin(2), 30)
    await server.close()
    assert handled_requests == [ReleasePin(2)]


async def test_refusal_is_read_if_the_server_closes_directly_after_the_first_write(monkeypatch):
    """A write to a closed peer causes a reset, and the next one fails before the refusal is read."""

    class RefusingTransport:
        def __init__(self, transport):
            self._transport, self._has_refused = transport, False

        def __getattr__(self, name):
            return getattr(self._transport, name)

        def writelines(self, parts):
            self._transport.writelines(parts)
            if not self._has_refused:
                self._has_refused = True
                with listener.accept()[0] as peer:
                    assert b"token" in peer.recv(4096)
                    peer.sendall(encode_header(rpc._HANDSHAKE_CALL_ID, "", 0))

    connection_made = FrameProtocol.connection_made
    monkeypatch.setattr(FrameProtocol, "connection_made", lambda self, x: connection_made(self, RefusingTransport(x)))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        pool = RpcPool("token", None)
        with pytest.raises(UnauthorizedError):
            await pool.call(*listener.getsockname(), Ping(), 30)
        await pool.close()
