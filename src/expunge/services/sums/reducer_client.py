"""Distributes work over the reducers so that it needs no particular one.

Any reducer computes the same result (I8), so processes that disagree about the members, or about which have failed,
only repeat work. A call is repeated on another reducer if it fails, misses a ping, or takes far longer than the calls
beside it. Calls that are all slow are not repeated, because that answers an overload with more work
(journal/decisions/striped-sums.md).
"""

import asyncio
import itertools
import logging
import math
from asyncio import FIRST_COMPLETED
from collections import Counter, defaultdict
from collections.abc import Callable, Coroutine, Hashable, Iterable, Mapping, Sequence
from enum import IntEnum
from typing import Any, Generic, TypeVar

from expunge.config import NodeConfig
from expunge.control.replicas import REPLICA_COUNT, compute_quorum_size, get_layout, get_placement_group
from expunge.errors import ExpungeError, UnavailableError, UnreadableModelsError
from expunge.formats import Voter
from expunge.protocol import Reply, Request
from expunge.services.sums.protocol import VoterSet
from expunge.transport.peer_table import PeerState, get_address
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

Item = TypeVar("Item", bound=Hashable)
Result = TypeVar("Result")
# Its list has one result, or none if the call has found lost models. It is None after any other error.
_Call = asyncio.Task[list[Result] | None]

# A call is late after this multiple of the median duration in its round, plus this time for each of its levels.
STRAGGLER_RATIO = 2
STRAGGLER_SECONDS = 0.3
# Without a median, a call is late after this time for each level, plus that of summing one node's models at this rate.
# In a round with more calls than this, none is late while most are unanswered.
MAX_TIMED_CALL_COUNT = 2
LEVEL_TIMEOUT_SECONDS = 1.5
MIN_SUMMED_BYTES_PER_SECOND = 50e6
# An owner with a changed model may take this much longer than one without, which matters only for large models.
MIN_READ_BYTES_PER_SECOND = 25e6
# A ping's interval and timeout grow to this share of its call's age, so that an overload causes few pings and misses.
PING_INTERVAL_SECONDS = 0.2
PING_TO_CALL_TIME_RATIO = 0.5
CALL_TIMEOUT_SECONDS = 60
# Each stripe costs a call to every node of a row.
MAX_STRIPE_COUNT = 16
# The size of a model is estimated from this many voters.
_SAMPLED_VOTER_COUNT = 16


class CallLevel(IntEnum):
    """A call gets more time than those that it causes, so the direct caller of a slow reducer replaces it first.

    The level of a ReduceStripe is one above the value of its source.
    """

    SUM_MODELS = 1
    ADD_OWNERS = 2
    ADD_ROWS = 3
    RELAY_STRIPE = 4


class ReducerClient:
    def __init__(self, pool: RpcPool, nodes: Sequence[NodeConfig]) -> None:
        self.pool = pool
        # By name. The highest number comes first, because the lowest ones usually run the quorum's processes too.
        self.nodes: dict[str, NodeConfig] = {}
        self.layout = get_layout([])
        # The node names in rows of MAX_STRIPE_COUNT or more, or in one row. Column i of a row handles its stripe i.
        self.rows: list[list[str]] = []
        self.has_several_hosts = False
        # By node name, a node of another zone. The nodes of a zone have different ones, as far as there are enough.
        self._substitute_names: dict[str, str] = {}
        self.set_nodes(nodes)

    def set_nodes(self, nodes: Sequence[NodeConfig]) -> None:
        if nodes:
            nodes, old_layout = sorted(nodes, key=lambda node: (len(node.name), node.name), reverse=True), self.layout
            self.nodes, self.layout = {node.name: node for node in nodes}, get_layout(nodes)
            self.has_several_hosts = len({node.host for node in nodes}) > 1
            row_count = max(len(nodes) // MAX_STRIPE_COUNT, 1)
            self.rows = [list(self.nodes)[index::row_count] for index in range(row_count)]
            if self.layout is not old_layout:
                self._substitute_names = _assign_substitutes({name: self.layout.zones[name] for name in self.nodes})

    def get_sum_level(self) -> int:
        """Return the level of a GetSum."""
        return 1 + (CallLevel.RELAY_STRIPE if len(self.rows) > 1 else CallLevel.ADD_OWNERS)

    def find_owner(self, voter: Voter) -> NodeConfig:
        """Return the node whose partial sum has the model of `voter`."""
        return self.nodes[self.layout.select_owners(get_placement_group(voter.reference.key))[0]]

    def rank_reducers(self, group: str, *first_names: str) -> Sequence[str]:
        """Return all node names: the members among `first_names`, and then the owners of the placement `group`."""
        names = list(self.layout.rank_nodes(group))
        for name in reversed(first_names):
            if name in self.nodes:
                names.remove(name)
                names.insert(0, name)
        return names

    def rank_owner_reducers(self, name: str) -> Sequence[str]:
        """Return the ranking of the reducers that may sum the models of the node `name`."""
        return self.rank_reducers(f"models-{name}", name, self._substitute_names.get(name, name))

    def rank_roots(self, column: int, *first_names: str) -> Sequence[str]:
        """Return the ranking of the reducers that may add the rows of a stripe, after `first_names`."""
        names = [row[column % len(row)] for row in self.rows]
        return self.rank_reducers(f"stripe-{column}", *first_names, *self._select_with_substitute(names, column))

    def rank_row_reducers(self, row_index: int, column: int) -> Sequence[str]:
        """Return the ranking of the reducers that may add the partial sums of one row."""
        names = self._select_with_substitute(self.rows[row_index], column)
        return self.rank_reducers(f"row-{row_index}-{column}", *names)

    def _select_with_substitute(self, names: list[str], index: int) -> list[str]:
        """Return the name at `index`, and the next one in another zone, or else that node's own substitute.

        The nodes of a row or a column call each other, so such a substitute has noticed a failure by itself already.
        """
        first_name, *others = names[index % len(names) :] + names[: index % len(names)]
        zones = self.layout.zones
        default_name = self._substitute_names.get(first_name, first_name)
        return [first_name, next((name for name in others if zones[name] != zones[first_name]), default_name)]

    async def call_reducer(self, node: NodeConfig, request: Request[Reply]) -> Reply:
        return await self.pool.call(*get_address(node, "reducer"), request, CALL_TIMEOUT_SECONDS)

    async def distribute_items(
        self,
        rankings: Mapping[Item, Sequence[str]],
        process_items: Callable[[NodeConfig, frozenset[Item]], Coroutine[Any, Any, Result]],
        level: int,
        voters: VoterSet,
        *,
        is_late_by_itself: bool = False,
    ) -> list[Result]:
        """Return results of `process_items` that cover each key of `rankings` exactly once.

        An item goes to the first node of its ranking that is not avoided, and to REPLICA_COUNT nodes at most. Raises
        UnreadableModelsError if a majority of those could not read a model, or one has found it lost, and otherwise
        UnavailableError.

        With `is_late_by_itself`, a call is a straggler although no other has succeeded. That suits a single call whose
        repetition causes no new partial sum.
        """
        model_bytes = max((voter.reference.size for voter in itertools.islice(voters, _SAMPLED_VOTER_COUNT)), default=0)
        node_bytes = model_bytes * math.ceil(len(voters) / len(self.nodes))
        straggler_seconds = level * (STRAGGLER_SECONDS + model_bytes / MIN_READ_BYTES_PER_SECOND)
        timeout_seconds = level * (LEVEL_TIMEOUT_SECONDS + node_bytes / MIN_SUMMED_BYTES_PER_SECOND)
        timeout_seconds = straggler_seconds if is_late_by_itself else timeout_seconds
        distribution = _Distribution(self, process_items, straggler_seconds, timeout_seconds)
        results = await distribution.run_round(rankings, min(REPLICA_COUNT, len(self.nodes)))
        if distribution.lost_keys:
            raise UnreadableModelsError.from_keys(distribution.lost_keys)
        return results


class _Distribution(Generic[Item, Result]):
    """Each round calls a node once. The next round takes the items of its failed and late calls."""

    def __init__(
        self,
        client: ReducerClient,
        process_items: Callable[[NodeConfig, frozenset[Item]], Coroutine[Any, Any, Result]],
        straggler_seconds: float,
        timeout_seconds: float,
    ) -> None:
        self._pool = client.pool
        self._nodes = client.nodes
        self._process_items = process_items
        self._straggler_seconds = straggler_seconds
        self._timeout_seconds = timeout_seconds
        # The number of calls that could not read a model, by its key.
        self._unreadable_counts: Counter[str] = Counter()
        # The keys that one call has listed several times, because every store lacks them. That call is not repeated.
        self.lost_keys: set[str] = set()
        self._last_error = "no answer"

    async def run_round(self, rankings: Mapping[Item, Sequence[str]], round_count: int) -> list[Result]:
        """`round_count` rounds remain, including this one."""
        assignments = self._assign_items(rankings, owner_count=round_count)
        calls = {name: asyncio.create_task(self._call_node(name, items)) for name, items in assignments.items()}
        try:
            await self._wait_for_calls(calls, is_last_round=round_count == 1)
            results = [result for call in calls.values() if call.done() for result in call.result() or ()]
            if not (open_calls := {name: call for name, call in calls.items() if not _has_succeeded(call)}):
                return results
            if round_count == 1 or max(self._unreadable_counts.values(), default=0) >= REPLICA_COUNT:
                raise self._create_error()
            next_rankings = {
                item: [other_name for other_name in rankings[item] if other_name != name]
                for name in open_calls
                for item in assignments[name]
            }
            return results + await self._replace_calls(open_calls, next_rankings, round_count - 1)
        finally:
            _cancel_tasks(calls.values())

    def _assign_items(self, rankings: Mapping[Item, Sequence[str]], owner_count: int) -> dict[str, frozenset[Item]]:
        """Work must not pile up on few nodes. So it leaves a degraded node only while those are a minority, and it
        goes to the first nodes of its ranking even if a caller with a slow link takes nearly all for failed. Only the
        last round, which has an `owner_count` of 1, may select any node.
        """
        assignments = defaultdict(list)
        for item, names in rankings.items():
            assignments[names[0]].append(item)
        if not any(self._pool.peers.is_avoided(self._nodes[name], "reducer") for name in assignments):
            return {name: frozenset(items) for name, items in assignments.items()}
        states = {name: self._pool.peers.get_state(node, "reducer") for name, node in self._nodes.items()}
        if 2 * sum(state is not PeerState.HEALTHY for state in states.values()) > len(states):
            states = {name: state if state is PeerState.FAILED else PeerState.HEALTHY for name, state in states.items()}
        assignments.clear()
        for item, names in rankings.items():
            if states[name := names[0]] is not PeerState.HEALTHY:
                name = min(names[:owner_count], key=states.__getitem__)
            if states[name] is PeerState.FAILED:
                name = min(names if owner_count == 1 else names[: REPLICA_COUNT + 1], key=states.__getitem__)
            assignments[name].append(item)
        return {name: frozenset(items) for name, items in assignments.items()}

    async def _call_node(self, name: str, items: frozenset[Item]) -> list[Result] | None:
        try:
            return [await self._process_items(self._nodes[name], items)]
        except UnreadableModelsError as error:
            counts = Counter(error.list_keys())
            if lost_keys := [key for key, count in counts.items() if count > 1]:
                self.lost_keys.update(lost_keys)
                return []
            self._unreadable_counts.update(counts)
        except ExpungeError as error:
            self._last_error = f"{name}: {error}"
        return None

    async def _wait_for_calls(self, calls: Mapping[str, _Call[Result]], is_last_round: bool) -> None:
        """Return when every call has ended, has missed a ping, or is late.

        Nothing replaces a call of the last round, so that is never late unless the round has already failed.
        """
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        deadline = start_time + (self._timeout_seconds if len(calls) <= MAX_TIMED_CALL_COUNT else CALL_TIMEOUT_SECONDS)
        watches = {asyncio.create_task(self._watch_call(self._nodes[name], call)) for name, call in calls.items()}
        try:
            while watches:
                success_count = sum(map(_has_succeeded, calls.values()))
                if 2 * len(watches) <= len(calls):
                    margin_seconds = (
                        self._straggler_seconds if 2 * success_count >= len(calls) else self._timeout_seconds
                    )
                    deadline = min(deadline, start_time + STRAGGLER_RATIO * (loop.time() - start_time) + margin_seconds)
                has_failure = success_count + len(watches) < len(calls)
                timeout_seconds = deadline - loop.time() if has_failure or not is_last_round else None
                ended, watches = await asyncio.wait(watches, timeout=timeout_seconds, return_when=FIRST_COMPLETED)
                if not ended:
                    return
        finally:
            _cancel_tasks(watches)

    async def _watch_call(self, node: NodeConfig, call: _Call[Result]) -> None:
        """Return when `call` has ended, or `node` has missed a ping."""
        loop = asyncio.get_running_loop()
        start_time, seconds = loop.time(), 0.0
        while not (await asyncio.wait([call], timeout=max(PING_INTERVAL_SECONDS, seconds)))[0]:
            seconds = PING_TO_CALL_TIME_RATIO * (loop.time() - start_time)
            ping = asyncio.create_task(self._pool.send_ping(get_address(node, "reducer"), seconds))
            await asyncio.wait([call, ping], return_when=FIRST_COMPLETED)
            if ping.done() and not ping.result():
                return

    async def _replace_calls(
        self, calls: Mapping[str, _Call[Result]], rankings: Mapping[Item, Sequence[str]], round_count: int
    ) -> list[Result]:
        """Return the results of the next round, or those of `calls` if they are only late, and succeed first."""
        next_round = asyncio.create_task(self.run_round(rankings, round_count))
        late_calls = asyncio.create_task(asyncio.wait(calls.values()))
        try:
            await asyncio.wait([next_round, late_calls], return_when=FIRST_COMPLETED)
            if not next_round.done() and all(map(_has_succeeded, calls.values())):
                return [result for call in calls.values() for result in call.result() or ()]
            results = await next_round
        finally:
            _cancel_tasks([next_round, late_calls])
        for name in calls:
            if not self._pool.peers.is_avoided(self._nodes[name], "reducer"):
                logger.info("avoiding the reducer of %s, because others finished its work first", name)
            self._pool.peers.report_degraded(self._nodes[name], "reducer")
        return results

    def _create_error(self) -> ExpungeError:
        required_count = compute_quorum_size(len(self._nodes))
        if keys := self.lost_keys | {key for key, count in self._unreadable_counts.items() if count >= required_count}:
            return UnreadableModelsError.from_keys(keys)
        return UnavailableError(f"no reducer returned the sum; {self._last_error}")


def _assign_substitutes(zones: Mapping[str, str]) -> dict[str, str]:
    """`zones` is by node name. The nodes of each zone get the other nodes that follow its first, in their order."""
    names, substitute_names = list(zones), dict[str, str]()
    for zone in set(zones.values()):
        zone_names = [name for name in names if zones[name] == zone]
        start = names.index(zone_names[0])
        other_names = [name for name in names[start:] + names[:start] if zones[name] != zone]
        substitute_names.update(zip(zone_names, itertools.cycle(other_names)))
    return substitute_names


def _has_succeeded(call: _Call[Result]) -> bool:
    return call.done() and call.result() is not None


def _cancel_tasks(tasks: Iterable[asyncio.Task[Any]]) -> None:
    for task in tasks:
        task.cancel()
