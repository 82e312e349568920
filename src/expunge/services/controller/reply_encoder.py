"""Encodes a reply once, however many processes get it. The leader returns the same object to all of them."""

import secrets
from collections.abc import Callable, Hashable
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from expunge import protocol
from expunge.control.leader.job_batches import omit_batches
from expunge.control.leader.poll_batches import BatchReplies, BatchResult
from expunge.control.machine import ControlMachine
from expunge.identity.claims import Incarnation

Result = TypeVar("Result")

MAX_CACHED_REPLY_COUNT = 64


class ReplyEncoder:
    def __init__(self, machine: ControlMachine, get_incarnation: Callable[[], Incarnation]) -> None:
        self._machine = machine
        self._get_incarnation = get_incarnation
        self._term_id = secrets.token_bytes(8)
        self._encoder = msgspec.msgpack.Encoder()
        # By the `id` of each reply, oldest first. An entry keeps its replies alive, so that no other object gets that.
        self._cache: dict[Hashable, tuple[object, msgspec.Raw]] = {}

    def prepare_reply(self, result: Any) -> Any:
        """Return the value that the RPC server sends for `result`."""
        if isinstance(result, BatchResult):
            if protocol.VersionUpdate not in map(type, result.replies):
                return self._create_batch_replies(result)
            return self._encode_once(tuple(map(id, result.replies)), result, self._create_batch_replies)
        if isinstance(result, protocol.SweepView):
            return self._encode_once(
                id(result), result, lambda view: replace(view, incarnation=self._get_incarnation())
            )
        if isinstance(result, protocol.IngestAttempt):
            return replace(result, nodes=self._encode_once(id(result.nodes), result.nodes, lambda nodes: nodes))
        if isinstance(result, protocol.VersionUpdate):
            return self._encode_once(id(result), result, lambda update: update)
        return result

    def _encode_once(self, key: Hashable, result: Result, create_reply: Callable[[Result], object]) -> msgspec.Raw:
        if key not in self._cache:
            self._cache[key] = result, msgspec.Raw(self._encoder.encode(create_reply(result)))
            if len(self._cache) > MAX_CACHED_REPLY_COUNT:
                del self._cache[next(iter(self._cache))]
        return self._cache[key][1]

    def _create_batch_replies(self, result: BatchResult) -> BatchReplies:
        replies = {id(reply): reply for reply in result.replies if reply is not None}
        indexes = {key: index for index, key in enumerate(replies)}
        reply_indexes = [indexes.get(id(reply)) for reply in result.replies]
        machine, values, delta = self._machine, list(map(self.prepare_reply, replies.values())), None
        if result.batch_cursor is not None:
            values, delta = omit_batches(values, result.batch_cursor, self._term_id, machine.ingest.batches)
        return BatchReplies(values, reply_indexes, len(machine.membership.members), delta)
