"""The checkpoint chain of one shard.

I2: key[i] = H(key[i - 1], digest of slice i's remaining records), and key[-1] = H(training specification). A key
determines the training state, so a checkpoint is valid for any chain that contains its key and for no other.
Checkpoints are recomputable: one that cannot be read or written costs time only.
"""

from blake3 import blake3

from expunge.data.objects.shard_manifest import CheckpointEntry, ShardManifest
from expunge.models.registry import compute_specification_digest
from expunge.training.checkpoint_packs import CheckpointWriter, read_checkpoints
from expunge.training.context import JobContext
from expunge.training.training_state import TrainingState

# A full checkpoint bounds the deltas that one load reads: their size relative to the state, and their number.
# The bound is lower before the last slice, where new records and new accounts make most jobs start.
_MAX_DELTA_SIZE_RATIO = 12
_MAX_DELTA_SIZE_RATIO_BEFORE_LAST_SLICE = 1
_MAX_DELTA_COUNT = 48
# Copying the valid part of a pack of this size costs less than another object or a rewrite job.
SMALL_PACK_BYTES = 512 * 1024


class CheckpointChain:
    """Loads the longest available prefix of the chain of a manifest's slices, and writes the checkpoints after it."""

    def __init__(
        self, context: JobContext, manifest: ShardManifest, writer: CheckpointWriter, model_version: str
    ) -> None:
        self._context = context
        self._writer = writer
        self._specification_digest = compute_specification_digest(context.specification, model_version)
        self._keys: list[bytes] = []
        for entry in manifest.slices:
            self.append_key(entry.digest)
        self._entries = {entry.chain_key: entry for entry in manifest.checkpoints}
        # The deltas since the last full checkpoint, and whether they and that checkpoint are all durable.
        self._delta_sizes: list[int] = []
        self.is_durable = True
        self._failure_count = 0
        # The number of slices that the last loaded or written checkpoint covers.
        self.position = 0

    def append_key(self, slice_digest: bytes) -> None:
        previous_key = self._keys[-1] if self._keys else self._specification_digest
        self._keys.append(blake3(previous_key + slice_digest).digest())

    def load_state(self, state: TrainingState) -> None:
        """Apply the longest prefix whose checkpoints verify to the initial `state`. Set `position` to its length."""
        loaded_entries = self._load_longest_prefix(state)
        prefix = [self._entries[key] for key in self._keys[: self.position] if key in self._entries]
        self._entries = {entry.chain_key: entry for entry in self._writer.copy_stale_entries(prefix, SMALL_PACK_BYTES)}
        self._delta_sizes = [entry.size for entry in loaded_entries if not entry.is_full]
        self.is_durable = all(entry.is_durable for entry in loaded_entries)

    def copy_checkpoints(self) -> None:
        """Replace the valid checkpoints with copies."""
        entries, self._entries = self._list_entries(), {}
        self._writer.copy_checkpoints(entries)

    def append_checkpoint(self, state: TrainingState, *, is_durable: bool) -> None:
        """Write `state` as the checkpoint after the next slice.

        With `is_durable`, the checkpoint loads after the loss of any one machine.
        """
        precedes_last_slice = self.position == len(self._keys) - 2
        max_size_ratio = _MAX_DELTA_SIZE_RATIO_BEFORE_LAST_SLICE if precedes_last_slice else _MAX_DELTA_SIZE_RATIO
        has_gap, self._failure_count = self._writer.failure_count > self._failure_count, self._writer.failure_count
        if len(self._delta_sizes) >= _MAX_DELTA_COUNT or (is_durable and (has_gap or not self.is_durable)):
            max_size_ratio = 0
        checkpoint = state.encode_checkpoint(max_size_ratio, sum(self._delta_sizes))
        self._delta_sizes = [] if checkpoint.is_full else [*self._delta_sizes, len(checkpoint.parts[0])]
        self.is_durable = is_durable
        self._writer.append(self._keys[self.position], checkpoint, is_durable=is_durable)
        self.position += 1
        if precedes_last_slice and self._writer.pack_size > SMALL_PACK_BYTES:
            # Any new record supersedes the last checkpoint, which must not make a large pack stale.
            self._writer.close_pack()

    def wait_for_entries(self) -> list[CheckpointEntry]:
        """Return the valid checkpoints that were kept or written, in the order of the chain."""
        self._entries.update((entry.chain_key, entry) for entry in self._writer.wait_for_entries())
        return self._list_entries()

    def _list_entries(self) -> list[CheckpointEntry]:
        return [self._entries[key] for key in self._keys if key in self._entries]

    def _load_longest_prefix(self, state: TrainingState) -> list[CheckpointEntry]:
        end = len(self._keys)
        while end > 0:
            # A delta needs every checkpoint back to a full one, or back to the initial state.
            start = end - 1
            while start > 0 and self._keys[start] in self._entries and not self._entries[self._keys[start]].is_full:
                start -= 1
            if self._keys[start] in self._entries:
                entries = self._load_entries(state, [self._entries[key] for key in self._keys[start:end]])
                if entries:
                    self.position = start + len(entries)
                    return entries
            end = start
        return []

    def _load_entries(self, state: TrainingState, entries: list[CheckpointEntry]) -> list[CheckpointEntry]:
        """Apply `entries` until one is unavailable. Return those that were applied."""
        for loaded_count, (entry, data) in enumerate(read_checkpoints(self._context.objects, entries)):
            if data is None:
                return entries[:loaded_count]
            state.apply_checkpoint(data, entry.is_full)
        return entries
