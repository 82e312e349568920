"""Sends the request of one round to the grantors."""

import asyncio
from collections.abc import Callable, Collection
from typing import Protocol

from expunge.config import NodeConfig
from expunge.control.quorum.changes import has_majority
from expunge.control.quorum.grantor import LeaseReply, RenewLease
from expunge.errors import ExpungeError, UnavailableError
from expunge.protocol import Reply, Request
from expunge.storage.quorum_view import QuorumView
from expunge.transport.rpc import RpcPool

ROUND_TIMEOUT_SECONDS = 2
# A relay waits this long for the other grantors, if a majority has answered and some of it has refused.
STRAGGLER_SECONDS = 0.05
# The rounds for requests without a token that all predictors and agents send together.
MAX_CLUSTER_ROUNDS_PER_SECOND = 10_000


class RenewLeases(Request[list[LeaseReply | None]], frozen=True):
    """The rounds of several predictors. One in which the grantor cannot take part has no reply."""

    requests: list[RenewLease]


class GrantorCaller(Protocol):
    def start_calls(
        self, request: RenewLease, handle_reply: Callable[[LeaseReply], None], node_names: Collection[str] | None
    ) -> list[asyncio.Task[None]]:
        """Call the grantors of `node_names`, or all. A call that fails has no reply. The caller keeps the tasks."""


class GrantorClient:
    """Implements `GrantorCaller`. It asks `view` for the quorum only after a failed call or a new generation."""

    def __init__(self, pool: RpcPool, view: QuorumView) -> None:
        self._pool = pool
        self._view = view
        self._quorum = view.get_quorum()
        # The relay's calls that outlast their round.
        self._tasks: set[asyncio.Task[None]] = set()

    def start_calls(
        self, request: RenewLease, handle_reply: Callable[[LeaseReply], None], node_names: Collection[str] | None
    ) -> list[asyncio.Task[None]]:
        def handle_replies(reply: LeaseReply) -> None:
            self._follow_generation(reply)
            handle_reply(reply)

        return self._start_calls(request, handle_replies, node_names)

    async def collect_replies(self, request: RenewLease) -> list[LeaseReply]:
        """Return the replies of a majority or more, or raise UnavailableError."""
        (result,) = await self.collect_batch_replies([request], None)
        if isinstance(result, UnavailableError):
            raise result
        return result

    async def collect_batch_replies(
        self, requests: list[RenewLease], node_names: Collection[str] | None
    ) -> list[list[LeaseReply] | UnavailableError]:
        """Return for each of `requests` the replies of a majority or more, or an error."""
        reply_lists: list[list[LeaseReply]] = [[] for _ in requests]
        is_finished, straggler_timer = asyncio.Event(), None

        def add_replies(new_replies: list[LeaseReply | None]) -> None:
            nonlocal straggler_timer
            for replies, reply in zip(reply_lists, new_replies, strict=True):
                if reply is not None:
                    self._follow_generation(reply)
                    replies.append(reply)
            if all(map(_is_granted, requests, reply_lists)):
                is_finished.set()
            elif straggler_timer is None and any(map(_is_majority, reply_lists)):
                straggler_timer = asyncio.get_running_loop().call_later(STRAGGLER_SECONDS, is_finished.set)

        def finish_call(call: asyncio.Task[None]) -> None:
            self._tasks.discard(call)
            if self._tasks.isdisjoint(calls):
                is_finished.set()

        calls = self._start_calls(RenewLeases(requests), add_replies, node_names)
        for call in calls:
            self._tasks.add(call)
            call.add_done_callback(finish_call)
        if calls:
            await is_finished.wait()
        if straggler_timer is not None:
            straggler_timer.cancel()
        return [
            list(replies)
            if _is_majority(replies)
            else UnavailableError(f"only {len(replies)} of the {len(self._quorum.members)} grantors answer")
            for replies in reply_lists
        ]

    def _start_calls(
        self, request: Request[Reply], handle_reply: Callable[[Reply], None], node_names: Collection[str] | None
    ) -> list[asyncio.Task[None]]:
        nodes = (node for node in self._quorum.list_nodes() if node_names is None or node.name in node_names)
        return [asyncio.create_task(self._call_grantor(node, request, handle_reply)) for node in nodes]

    async def _call_grantor(
        self, node: NodeConfig, request: Request[Reply], handle_reply: Callable[[Reply], None]
    ) -> None:
        try:
            reply = await self._pool.call(node.host, node.get_port("grantor"), request, ROUND_TIMEOUT_SECONDS)
        except ExpungeError:
            self._quorum = self._view.get_quorum()
            return
        handle_reply(reply)

    def _follow_generation(self, reply: LeaseReply) -> None:
        if reply.generation > self._quorum.generation:
            self._quorum = self._view.get_quorum()


def _is_granted(request: RenewLease, replies: list[LeaseReply]) -> bool:
    return _is_majority(
        [item for item in replies if item.granted_seconds and item.max_version <= request.proposed_version]
    )


def _is_majority(replies: list[LeaseReply]) -> bool:
    return any(
        2 * len(replies) > len(reply.member_names)
        and has_majority(
            (item.node_name for item in replies if item.generation == reply.generation), {*reply.member_names}
        )
        for reply in replies
    )
