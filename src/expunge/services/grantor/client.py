"""Sends the request of one round to the grantors."""

import asyncio
from collections.abc import Callable, Collection
from typing import Protocol

from expunge.config import NodeConfig
from expunge.control.quorum.changes import has_majority
from expunge.control.quorum.grantor import LeaseReply, RenewLease
from expunge.errors import ExpungeError, UnavailableError
from expunge.storage.quorum_view import QuorumView
from expunge.transport.rpc import RpcPool

ROUND_TIMEOUT_SECONDS = 2
# A relay waits this long for the other grantors, if a majority has answered and some of it has refused.
STRAGGLER_SECONDS = 0.05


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
        nodes = (node for node in self._quorum.list_nodes() if node_names is None or node.name in node_names)
        return [asyncio.create_task(self._call_grantor(node, request, handle_reply)) for node in nodes]

    async def collect_replies(self, request: RenewLease) -> list[LeaseReply]:
        """Return the replies of a majority or more, or raise UnavailableError."""
        replies: list[LeaseReply] = []
        calls = set(self.start_calls(request, replies.append, None))
        for call in calls:
            self._tasks.add(call)
            call.add_done_callback(self._tasks.discard)
        while calls:
            if _is_majority(
                [item for item in replies if item.granted_seconds and item.max_version <= request.proposed_version]
            ):
                break
            timeout_seconds = STRAGGLER_SECONDS if _is_majority(replies) else None
            finished, calls = await asyncio.wait(calls, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED)
            if not finished:
                break
        if not _is_majority(replies):
            raise UnavailableError(f"only {len(replies)} of the {len(self._quorum.members)} grantors answer")
        return replies

    async def _call_grantor(
        self, node: NodeConfig, request: RenewLease, handle_reply: Callable[[LeaseReply], None]
    ) -> None:
        try:
            reply = await self._pool.call(node.host, node.get_port("grantor"), request, ROUND_TIMEOUT_SECONDS)
        except ExpungeError:
            self._quorum = self._view.get_quorum()
            return
        if reply.generation > self._quorum.generation:
            self._quorum = self._view.get_quorum()
        handle_reply(reply)


def _is_majority(replies: list[LeaseReply]) -> bool:
    return any(
        has_majority((item.node_name for item in replies if item.generation == reply.generation), {*reply.member_names})
        for reply in replies
    )
