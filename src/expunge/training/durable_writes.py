"""Collects a job's durable objects into groups, each of which takes one call and one round of fsyncs on a store."""

from collections import deque
from concurrent.futures import Future

from blake3 import blake3

from expunge.data.objects.cleared_ranges import ObjectPatch
from expunge.data.objects.shard_manifest import ShardManifest
from expunge.formats import ObjectReference
from expunge.training.context import JobContext
from expunge.training.manifests import encode_manifest
from expunge.training.objects import Data

_MAX_GROUP_BYTES = 4 * 1024**2
_MAX_GROUP_OBJECTS = 64
# A patched object is not sent or written, but each store verifies it. It counts with its size divided by this.
_PATCHED_SIZE_DIVISOR = 16
# With more, the first jobs after an import queue more on a standard volume than it writes before they time out.
_MAX_PENDING_GROUPS = 3


class DurableWrites:
    def __init__(self, context: JobContext, *, is_background: bool = False) -> None:
        self._context = context
        # The rewrites after a wave saturate the disks, and each queued segment delays every model.
        self._max_pending_count = 1 if is_background else _MAX_PENDING_GROUPS
        self._group: list[tuple[ObjectReference, Data]] = []
        self._group_bytes = 0
        self._patches: dict[str, ObjectPatch] = {}
        self._pending_writes: deque[Future[None]] = deque()
        self._model_write: Future[None] | None = None

    def add_object(
        self, name: str, data: Data, known_digest: bytes = b"", patch: ObjectPatch | None = None
    ) -> ObjectReference:
        """Return the reference of an object that is durable after the next `flush` or `write_manifest`."""
        size = len(data) // _PATCHED_SIZE_DIVISOR if patch else len(data)
        if self._group_bytes + size > _MAX_GROUP_BYTES or len(self._group) == _MAX_GROUP_OBJECTS:
            self._start_group()
        reference = ObjectReference(self._context.create_key(name), len(data), known_digest or blake3(data).digest())
        self._group.append((reference, data))
        self._group_bytes += size
        if patch:
            self._patches[reference.key] = patch
        return reference

    def add_fast_model(self, data: Data) -> ObjectReference:
        """Like `add_object`, but the stores may confirm the model from memory."""
        reference = ObjectReference(self._context.create_key("model"), len(data), blake3(data).digest())
        self._model_write = self._context.objects.start_put_model(reference, data)
        return reference

    def write_manifest(self, name: str, manifest: ShardManifest) -> ObjectReference:
        """Write `manifest` together with the last group, and return once every object is durable."""
        # A restore reports the records of a manifest whose segments no disk has as lost, so earlier groups end first.
        self._wait_for_writes(0)
        data = encode_manifest(manifest)
        reference = ObjectReference(self._context.create_key(name), len(data), blake3(data).digest())
        self._group.append((reference, data))
        self.flush()
        return reference

    def flush(self) -> None:
        self._start_group()
        self._wait_for_writes(0)
        if self._model_write is not None:
            self._model_write.result()

    def _start_group(self) -> None:
        if self._group:
            self._wait_for_writes(self._max_pending_count - 1)
            self._pending_writes.append(self._context.objects.start_put_group(self._group, self._patches))
            self._group, self._group_bytes, self._patches = [], 0, {}

    def _wait_for_writes(self, max_pending_count: int) -> None:
        while len(self._pending_writes) > max_pending_count:
            self._pending_writes.popleft().result()
