"""Passes a lagging predictor's request for a version to a predictor of this node, which has no internal port.

A predictor answers one request at a time. While none is polling, a request gets None at once, and its sender asks
another node. P8: the reducer keeps no copy.
"""

import asyncio
import contextlib
import secrets

from expunge.services.sums.protocol import (
    ForwardedRequest,
    GetServedVersion,
    PollVersionRequests,
    SendServedVersion,
    VersionCopy,
)

POLL_HOLD_SECONDS = 2
REPLY_TIMEOUT_SECONDS = 2


class VersionRelay:
    def __init__(self) -> None:
        self._polls: list[asyncio.Future[ForwardedRequest]] = []
        # By request id. The ids are random, so that a reply from before a restart matches no request.
        self._replies: dict[int, asyncio.Future[VersionCopy | None]] = {}

    async def get_version(self, request: GetServedVersion) -> VersionCopy | None:
        # The newest poll is the least likely to be that of a predictor that has ended.
        if (poll := next((poll for poll in reversed(self._polls) if not poll.done()), None)) is None:
            return None
        poll.set_result(ForwardedRequest(request_id := secrets.randbits(63), request))
        reply = self._replies[request_id] = asyncio.Future[VersionCopy | None]()
        try:
            return await asyncio.wait_for(reply, REPLY_TIMEOUT_SECONDS)
        except TimeoutError:
            return None
        finally:
            del self._replies[request_id]

    async def wait_for_request(self, _: PollVersionRequests) -> ForwardedRequest | None:
        self._polls.append(poll := asyncio.Future[ForwardedRequest]())
        try:
            with contextlib.suppress(TimeoutError):
                return await asyncio.wait_for(poll, POLL_HOLD_SECONDS)
            return None
        finally:
            self._polls.remove(poll)

    async def forward_reply(self, request: SendServedVersion) -> None:
        if (reply := self._replies.get(request.request_id)) is not None and not reply.done():
            reply.set_result(request.copy)
