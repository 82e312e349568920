"""Encodes a reply once, however many processes get it. The leader returns the same object to all of them."""

from collections.abc import Callable
from typing import Any

import msgspec

from expunge import protocol
from expunge.control.leader.poll_batches import BatchReplies, BatchResult
from expunge.identity.claims import Incarnation

MAX_CACHED_REPLY_COUNT = 32


class ReplyEncoder:
    def __init__(self, get_incarnation: Callable[[], Incarnation], count_nodes: Callable[[], int]) -> None:
        self._get_incarnation = get_incarnation
        self._count_nodes = count_nodes
        self._encoder = msgspec.msgpack.Encoder()
        # By `id`, oldest first. An entry keeps its reply alive, so that no other object gets that `id`.
        self._cache: dict[int, tuple[object, msgspec.Raw]] = {}

    def prepare_reply(self, result: Any) -> Any:
        """Return the value that the RPC server sends for `result`."""
        if isinstance(result, BatchResult):
            replies = {id(reply): reply for reply in result.replies if reply is not None}
            indexes = {key: index for index, key in enumerate(replies)}
            reply_indexes = [indexes.get(id(reply)) for reply in result.replies]
            return BatchReplies(list(map(self.prepare_reply, replies.values())), reply_indexes, self._count_nodes())
        if not isinstance(result, protocol.VersionUpdate | protocol.SweepView):
            return result
        if id(result) not in self._cache:
            is_view = isinstance(result, protocol.SweepView)
            reply = msgspec.structs.replace(result, incarnation=self._get_incarnation()) if is_view else result
            self._cache[id(result)] = result, msgspec.Raw(self._encoder.encode(reply))
            if len(self._cache) > MAX_CACHED_REPLY_COUNT:
                del self._cache[next(iter(self._cache))]
        return self._cache[id(result)][1]
