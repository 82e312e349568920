"""Runs the RPC servers and clients of many nodes in one process, in simulated time, and counts what each node costs.

The code and its timeouts are real, and every message is encoded and decoded. A node has one core and one link. Time
advances only by the links' delays and by the measured CPU time of each node's callbacks, so nodes do not compete for
this machine's CPUs. A link serves large messages in their order, and small ones at once. TLS and sockets cost nothing.
"""

import asyncio
import contextvars
import selectors
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from expunge.errors import ExpungeError, UnavailableError
from expunge.transport import rpc
from expunge.transport.frames import encode_body

TOKEN = "simulated"
_SMALL_MESSAGE_BYTES = 1500


@dataclass
class SimulatedNode:
    bytes_per_second: float
    # It receives messages and sends none, like a machine without power.
    is_dead: bool = False
    sent_bytes: int = 0
    call_count: int = 0
    cpu_seconds: float = 0
    # The times from which its core and the two directions of its link are idle.
    cpu_idle_time: float = 0
    send_idle_time: float = 0
    receive_idle_time: float = 0


current_node: contextvars.ContextVar[SimulatedNode | None] = contextvars.ContextVar("current_node", default=None)


class _SkippingSelector(selectors.SelectSelector):
    def __init__(self) -> None:
        super().__init__()
        self.now = 0.0

    def select(self, timeout: float | None = None) -> list[Any]:
        if timeout is None:
            raise RuntimeError("the simulation has a deadlock")
        self.now += timeout
        return []


class SimulatedLoop(asyncio.SelectorEventLoop):
    """Charges each callback to the node of its context. A function for a thread runs at once."""

    def __init__(self) -> None:
        self._clock = _SkippingSelector()
        super().__init__(self._clock)
        # If false, CPU time is counted but delays nothing.
        self.is_cpu_simulated = True

    def time(self) -> float:
        return self._clock.now

    def call_soon(self, callback: Callable[..., object], *arguments: Any, context: Any = None) -> asyncio.Handle:  # type: ignore[override]
        return super().call_soon(self._run_callback, callback, arguments, context=context)

    def run_in_executor(self, executor: Any, function: Callable[..., Any], *arguments: Any) -> asyncio.Future[Any]:  # type: ignore[override]
        future = self.create_future()
        future.set_result(function(*arguments))
        return future

    def _run_callback(self, callback: Callable[..., object], arguments: tuple[Any, ...]) -> None:
        start_seconds = time.thread_time()
        callback(*arguments)
        if node := current_node.get():
            node.cpu_seconds += (seconds := time.thread_time() - start_seconds)
            node.cpu_idle_time = max(node.cpu_idle_time, self.time()) + seconds * self.is_cpu_simulated


class SimulatedNetwork:
    def __init__(self, latency_seconds: float) -> None:
        self.latency_seconds = latency_seconds
        # By host.
        self.nodes: dict[str, SimulatedNode] = {}
        self.servers: dict[str, rpc.RpcServer] = {}

    def create_context(self, host: str) -> contextvars.Context:
        context = contextvars.copy_context()
        context.run(current_node.set, self.nodes[host])
        return context

    async def transfer_bytes(self, source: SimulatedNode, destination: SimulatedNode, byte_count: int) -> None:
        """Return when the bytes have arrived. They leave once the source's core has finished its work."""
        loop = asyncio.get_running_loop()
        await asyncio.sleep(0)  # The caller's callback is charged when it ends.
        await asyncio.sleep(source.cpu_idle_time - loop.time())
        if source is destination:
            return
        if source.is_dead or destination.is_dead:
            await loop.create_future()
        source.sent_bytes += byte_count
        end_time = loop.time()
        if byte_count > _SMALL_MESSAGE_BYTES:
            start_time = max(source.send_idle_time, loop.time())
            source.send_idle_time = start_time + byte_count / source.bytes_per_second
            await asyncio.sleep(start_time - loop.time())
            start_time = max(destination.receive_idle_time, start_time)
            destination.receive_idle_time = start_time + byte_count / destination.bytes_per_second
            end_time = max(loop.time() + byte_count / source.bytes_per_second, destination.receive_idle_time)
        await asyncio.sleep(end_time + self.latency_seconds - loop.time())


class SimulatedPool(rpc.RpcPool):
    def __init__(self, network: SimulatedNetwork, host: str) -> None:
        super().__init__(TOKEN, None)
        self._network = network
        self._node = network.nodes[host]

    async def _send_request(self, host: str, port: int, request: Any, timeout_seconds: float) -> Any:
        network, body = self._network, b"".join(encode_body(request))
        peer, server = network.nodes[host], network.servers[host]

        async def handle_request() -> bytes | ExpungeError:
            routes = server.find_permission(memoryview(TOKEN.encode())).routes
            try:
                reply = await server.start_handler(routes, type(request).__name__, memoryview(body))[0]
            except ExpungeError as error:
                return error
            return b"".join(encode_body(reply))

        self._node.call_count += peer is not self._node
        try:
            async with asyncio.timeout(timeout_seconds):
                await network.transfer_bytes(self._node, peer, len(body))
                reply = await asyncio.create_task(handle_request(), context=network.create_context(host))
                await network.transfer_bytes(peer, self._node, len(reply) if isinstance(reply, bytes) else 0)
        except TimeoutError:
            raise UnavailableError(f"{host} did not answer {type(request).__name__}") from None
        if isinstance(reply, ExpungeError):
            raise reply
        return rpc._create_reply_decoder(type(request)).decode(reply)
