"""Calls to the reducers, and which of them to avoid.

A call is given up if its reducer stops answering probes, and not merely because it is slow. Hedging would answer an
overload with more work (journal/sum-distribution.md).
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Coroutine, Hashable, Iterator, Sequence
from typing import Any, Generic, TypeVar

from expunge.config import NodeConfig
from expunge.control.sum_tree import SumTree, VoterSet, count_levels
from expunge.errors import AttemptClosedError, ExpungeError, ObjectUnavailableError, OverloadedError, UnavailableError
from expunge.formats import ObjectReference
from expunge.protocol import Request
from expunge.services.sums.protocol import GetSum, ProbeReducer, ReadModel, ReduceModels
from expunge.services.sums.voter_sums import VoterSum, decode_sum, run_arithmetic
from expunge.storage.objects import check_digest
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

Result = TypeVar("Result")

# While a call is unanswered, its reducer is probed at this interval, and must answer each probe within the timeout.
PROBE_INTERVAL_SECONDS = 0.1
PROBE_TIMEOUT_SECONDS = 0.5
AVOIDANCE_SECONDS = 0.5
# A reducer with a stuck disk answers probes. So each level of a call has this timeout, plus its bytes at this rate.
LEVEL_TIMEOUT_SECONDS = 1.5
MIN_SUMMED_BYTES_PER_SECOND = 50e6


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

    def count_other_tasks(self, key: Hashable) -> int:
        return len(self._tasks) - (key in self._tasks)

    def cancel_tasks(self) -> None:
        for task in self._tasks.values():
            task.cancel()


class SumPeers:
    def __init__(self, pool: RpcPool, nodes: Sequence[NodeConfig]) -> None:
        # A reducer that failed is avoided until it answers a probe, so that it delays only one sum.
        self.avoided_names: set[str] = set()
        self.tree = SumTree([])
        self._pool = pool
        self._nodes: dict[str, NodeConfig] = {}
        self._recoveries: SharedTasks[None] = SharedTasks()
        self.set_nodes(nodes)

    def set_nodes(self, nodes: Sequence[NodeConfig]) -> None:
        if nodes and list(nodes) != list(self._nodes.values()):
            self._nodes = {node.name: node for node in nodes}
            self.tree = SumTree(self._nodes)

    def find_parent(self, node_name: str) -> NodeConfig | None:
        """Return the nearest ancestor of `node_name` in the broadcast tree that is not avoided."""
        names = self.tree.list_ancestors(node_name)
        return next((self._nodes[name] for name in names if name not in self.avoided_names), None)

    def has_several_hosts(self) -> bool:
        return len({node.host for node in self._nodes.values()}) > 1

    def close(self) -> None:
        self._recoveries.cancel_tasks()

    async def fetch_sum(self, voters: VoterSet, node_names: Sequence[str]) -> VoterSum | None:
        """Return the sum of `voters` from the first of `node_names` that answers, or None."""
        for name in node_names:
            if name not in self.avoided_names and (voter_sum := await self.request_sum(name, GetSum(voters), voters)):
                return voter_sum
        return None

    async def request_sum(self, node_name: str, request: GetSum | ReduceModels, voters: VoterSet) -> VoterSum | None:
        """Return the reply, verified to be the sum of `voters`, or None if the reducer failed."""
        # A call gets more time than those that it causes, so the direct caller of a stuck reducer times out first.
        if isinstance(request, ReduceModels):
            node_count, level_count = len(request.assignments), 1
        else:
            node_count, level_count = len(self._nodes), 1 + len(self.tree.list_ancestors(node_name))
        node_bytes = sum(voter.reference.size for voter in voters) / node_count
        level_seconds = LEVEL_TIMEOUT_SECONDS + node_bytes / MIN_SUMMED_BYTES_PER_SECOND
        with self._avoid_on_failure(node_name):
            reply = await self._call_reducer(
                node_name, request, (level_count + count_levels(node_count)) * level_seconds
            )
            return await run_arithmetic(len(reply.accumulators), decode_sum, reply, voters)
        return None

    async def request_model(self, node_name: str, reference: ObjectReference) -> memoryview | None:
        """Return the verified model, or None if the reducer failed."""
        timeout_seconds = LEVEL_TIMEOUT_SECONDS + reference.size / MIN_SUMMED_BYTES_PER_SECOND
        with self._avoid_on_failure(node_name):
            data = await self._call_reducer(node_name, ReadModel(reference), timeout_seconds)
            await run_arithmetic(reference.size, check_digest, reference, data)
            return data
        return None

    async def _call_reducer(self, node_name: str, request: Request[Result], timeout_seconds: float) -> Result:
        call = asyncio.create_task(self._send_request(node_name, request, timeout_seconds))
        watch = asyncio.create_task(self._probe_until_failure(node_name))
        try:
            await asyncio.wait([call, watch], return_when=asyncio.FIRST_COMPLETED)
            if not call.done():
                raise UnavailableError(f"no answer to a probe: {PROBE_TIMEOUT_SECONDS=}")
            return call.result()
        finally:
            call.cancel()
            watch.cancel()

    async def _send_request(self, node_name: str, request: Request[Result], timeout_seconds: float) -> Result:
        if (node := self._nodes.get(node_name)) is None:
            raise UnavailableError(f"{node_name} is not a member")
        return await self._pool.call(node.host, node.get_port("reducer"), request, timeout_seconds)

    async def _send_probe(self, node_name: str, delay_seconds: float) -> bool:
        await asyncio.sleep(delay_seconds)
        try:
            await self._send_request(node_name, ProbeReducer(), PROBE_TIMEOUT_SECONDS)
        except ExpungeError:
            return False
        return True

    async def _probe_until_failure(self, node_name: str) -> None:
        while await self._send_probe(node_name, PROBE_INTERVAL_SECONDS):
            pass

    async def _probe_until_recovery(self, node_name: str) -> None:
        while not await self._send_probe(node_name, AVOIDANCE_SECONDS) and node_name in self._nodes:
            pass
        self.avoided_names.discard(node_name)

    @contextlib.contextmanager
    def _avoid_on_failure(self, node_name: str) -> Iterator[None]:
        try:
            yield
        except (AttemptClosedError, ObjectUnavailableError, OverloadedError):
            raise  # The reducer itself works.
        except ExpungeError as error:
            if node_name not in self.avoided_names:
                logger.info("avoiding the reducer of %s: %s", node_name, error)
                self.avoided_names.add(node_name)
                self._recoveries.start_task(object(), lambda: self._probe_until_recovery(node_name))
