"""Calls for sums to the stores, and which stores to avoid."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Coroutine, Hashable, Sequence
from typing import Any, Generic, TypeVar

from expunge.config import NodeConfig
from expunge.control.sum_tree import SumTree, VoterSet, count_levels
from expunge.errors import AttemptClosedError, ExpungeError, ObjectUnavailableError, UnavailableError
from expunge.services.sums.protocol import GetSum, ReduceModels
from expunge.services.sums.voter_sums import VoterSum, decode_sum, run_arithmetic
from expunge.storage.object_protocol import ConfirmCopies
from expunge.transport.quorum import QuorumError, gather_quorum
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

Result = TypeVar("Result")
Route = Callable[[], Awaitable[VoterSum]]

# These concern a model and not the store that raised them, so another route would fail too.
MODEL_ERRORS = (AttemptClosedError, ObjectUnavailableError)
CALL_TIMEOUT_SECONDS = 15
PROBE_INTERVAL_SECONDS = 1
# A store should sum its own models within this time, plus their size at the rate below.
LEVEL_SECONDS = 0.25
SUMMED_BYTES_PER_SECOND = 500e6


class SharedTasks(Generic[Result]):
    """At most one running task for each key. A task outlives its waiters, so that a retry finds its progress."""

    def __init__(self) -> None:
        self._tasks: dict[Hashable, asyncio.Task[Result]] = {}

    def start_task(self, key: Hashable, function: Callable[[], Coroutine[Any, Any, Result]]) -> asyncio.Task[Result]:
        def remove_task(task: asyncio.Task[Result]) -> None:
            del self._tasks[key]
            with contextlib.suppress(ExpungeError, asyncio.CancelledError):
                task.result()

        if key not in self._tasks:
            self._tasks[key] = asyncio.create_task(function())
            self._tasks[key].add_done_callback(remove_task)
        return self._tasks[key]

    async def run_task(self, key: Hashable, function: Callable[[], Coroutine[Any, Any, Result]]) -> Result:
        return await asyncio.shield(self.start_task(key, function))

    def cancel_tasks(self) -> None:
        for task in self._tasks.values():
            task.cancel()


async def race_routes(
    routes: Sequence[Route], hedge_seconds: float, final_errors: tuple[type[ExpungeError], ...] = MODEL_ERRORS
) -> VoterSum:
    """Return the first sum. Each route starts when the one before it fails, or has run for `hedge_seconds`."""

    async def run_route(route: Route) -> VoterSum | ExpungeError:
        try:
            return await route()
        except final_errors as error:
            return error

    try:
        results = await gather_quorum(run_route, routes, required_count=1, initial_count=1, hedge_seconds=hedge_seconds)
    except QuorumError as quorum_error:
        raise quorum_error.errors[-1] from None
    if isinstance(results[0], ExpungeError):
        raise results[0]
    return results[0]


class SumPeers:
    def __init__(self, pool: RpcPool, nodes: Sequence[NodeConfig]) -> None:
        # A store that failed or was too slow is avoided until it answers a probe, so that it delays only one sum.
        self.avoided_names: set[str] = set()
        self.tree = SumTree([])
        self._pool = pool
        self._nodes: dict[str, NodeConfig] = {}
        self._probes: SharedTasks[None] = SharedTasks()
        self.set_nodes(nodes)

    def set_nodes(self, nodes: Sequence[NodeConfig]) -> None:
        if nodes and list(nodes) != list(self._nodes.values()):
            self._nodes = {node.name: node for node in nodes}
            self.tree = SumTree(list(self._nodes))

    def close(self) -> None:
        self._probes.cancel_tasks()

    def estimate_reduction_seconds(self, voters: VoterSet, node_count: int | None = None) -> float:
        """Return the time that `node_count` stores (by default all) may take to sum `voters`.

        Each level gets more time than the one below it, so the direct caller of a frozen store is the first to hedge.
        """
        node_count = node_count or max(1, len(self._nodes))
        node_bytes = sum(voter.reference.size for voter in voters) / node_count
        return (1 + count_levels(node_count)) * (LEVEL_SECONDS + node_bytes / SUMMED_BYTES_PER_SECOND)

    async def fetch_sum(self, voters: VoterSet, node_names: Sequence[str], last_route: Route) -> VoterSum:
        """Return the sum of `voters` from the first of `node_names` that answers, or else from `last_route`."""
        request, hedge_seconds = GetSum(voters), self.estimate_reduction_seconds(voters) + LEVEL_SECONDS

        def create_route(node_name: str) -> Route:
            return lambda: self.call_store(node_name, request, voters, hedge_seconds)

        routes = [create_route(name) for name in node_names if name not in self.avoided_names]
        return await race_routes([*routes, last_route], hedge_seconds)

    async def call_store(
        self, node_name: str, request: GetSum | ReduceModels, voters: VoterSet, hedge_seconds: float
    ) -> VoterSum:
        """Return the store's reply, verified to be the sum of `voters`."""
        if (node := self._nodes.get(node_name)) is None:
            raise UnavailableError(f"{node_name} is not a member")
        start_time = time.monotonic()
        try:
            reply = await self._pool.call(node.host, node.get_port("store"), request, CALL_TIMEOUT_SECONDS)
            return await run_arithmetic(len(reply.accumulators), decode_sum, reply, voters)
        except MODEL_ERRORS:
            raise
        except ExpungeError as error:
            self._avoid_store(node_name, str(error))
            raise
        except asyncio.CancelledError:
            if time.monotonic() - start_time >= hedge_seconds:
                self._avoid_store(node_name, f"another route was faster, after {hedge_seconds=:.2f}")
            raise

    def _avoid_store(self, node_name: str, reason: str) -> None:
        if node_name not in self.avoided_names:
            logger.info("sums avoid the store of %s: %s", node_name, reason)
            self.avoided_names.add(node_name)
            self._probes.start_task(object(), lambda: self._probe_store(node_name))

    async def _probe_store(self, node_name: str) -> None:
        while node := self._nodes.get(node_name):
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            with contextlib.suppress(ExpungeError):
                await self._pool.call(node.host, node.get_port("store"), ConfirmCopies([]), PROBE_INTERVAL_SECONDS)
                break
        self.avoided_names.discard(node_name)
