"""The checkpoint chain of one shard.

I2: key[i] = H(key[i - 1], digest of slice i's remaining records), and key[-1] = H(training specification). A key
determines the training state, so a checkpoint is valid for any chain that contains its key and for no other.
Checkpoints are recomputable: one that cannot be read or written costs time only.
"""

import logging

from blake3 import blake3

from expunge.data.objects.shard_manifest import CheckpointEntry, ShardManifest
from expunge.models.base import Array, State
from expunge.models.incremental import create_row_bitmap, is_incremental
from expunge.models.registry import compute_specification_digest
from expunge.models.weights import decode_weights, list_encoded_parts
from expunge.training.checkpoint_packs import CheckpointWriter, read_checkpoints
from expunge.training.context import JobContext
from expunge.training.objects import Data
from expunge.training.old_formats.delta_v1 import apply_delta_v1
from expunge.training.state_delta import DELTA_MAGIC, DeltaEncoder, apply_delta, copy_state

logger = logging.getLogger(__name__)

# A full checkpoint bounds the deltas that one load reads: their size relative to the state, and their number.
# The bound is lower before the last slice, where new records and new accounts make most jobs start.
_MAX_DELTA_SIZE_RATIO = 12
_MAX_DELTA_SIZE_RATIO_BEFORE_LAST_SLICE = 1
_MAX_DELTA_COUNT = 48
# Copying the valid part of a pack of this size costs less than another object or a rewrite job.
SMALL_PACK_BYTES = 512 * 1024


class CheckpointChain:
    """Loads the longest available prefix of the chain of a manifest's slices, and writes the checkpoints after it."""

    def __init__(self, context: JobContext, manifest: ShardManifest, writer: CheckpointWriter) -> None:
        self._context = context
        self._writer = writer
        self._specification_digest = compute_specification_digest(context.specification, context.model)
        self._keys: list[bytes] = []
        for entry in manifest.slices:
            self.append_key(entry.digest)
        self._entries = {entry.chain_key: entry for entry in manifest.checkpoints}
        self._encoder = DeltaEncoder({})
        # The deltas since the last full checkpoint, and whether they and that checkpoint are all durable.
        self._delta_sizes: list[int] = []
        self.is_durable = True
        self._failure_count = 0
        # The number of slices that the last loaded or written checkpoint covers.
        self.position = 0

    @property
    def changed_rows(self) -> Array | None:
        """The bitmap in which an incremental model must mark the rows that it writes before `append_checkpoint`."""
        return self._encoder.changed_rows

    def append_key(self, slice_digest: bytes) -> None:
        previous_key = self._keys[-1] if self._keys else self._specification_digest
        self._keys.append(blake3(previous_key + slice_digest).digest())

    def load_state(self) -> State:
        """Return the state after the longest prefix whose checkpoints verify, and set `position` to its length."""
        state, loaded_entries = self._load_longest_prefix()
        prefix = [self._entries[key] for key in self._keys[: self.position] if key in self._entries]
        self._entries = {entry.chain_key: entry for entry in self._writer.copy_stale_entries(prefix, SMALL_PACK_BYTES)}
        self._delta_sizes = [entry.size for entry in loaded_entries if not entry.is_full]
        self.is_durable = all(entry.is_durable for entry in loaded_entries)
        self._encoder = self._create_encoder(state)
        return state

    def copy_checkpoints(self) -> None:
        """Replace the valid checkpoints with copies."""
        entries, self._entries = self._list_entries(), {}
        # An archive is written in one pass, so no separate object may interrupt a pack.
        self._writer.copy_checkpoints(sorted(entries, key=lambda entry: not entry.is_durable))

    def append_checkpoint(self, state: State, *, is_durable: bool) -> None:
        """Write `state` as the checkpoint after the next slice.

        With `is_durable`, the checkpoint loads after the loss of any one machine.
        """
        precedes_last_slice = self.position == len(self._keys) - 2
        max_size_ratio = _MAX_DELTA_SIZE_RATIO_BEFORE_LAST_SLICE if precedes_last_slice else _MAX_DELTA_SIZE_RATIO
        delta = self._encode_delta(state, max_size_ratio)
        has_gap, self._failure_count = self._writer.failure_count > self._failure_count, self._writer.failure_count
        is_full = delta is None or (is_durable and (has_gap or not self.is_durable))
        parts = list_encoded_parts(state) if delta is None or is_full else [delta]
        self._delta_sizes = [] if is_full else [*self._delta_sizes, len(parts[0])]
        self.is_durable = is_durable
        self._writer.append(self._keys[self.position], parts, is_full=is_full, is_durable=is_durable)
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

    def _load_longest_prefix(self) -> tuple[State, list[CheckpointEntry]]:
        end = len(self._keys)
        while end > 0:
            # A delta needs every checkpoint back to a full one, or back to the initial state.
            start = end - 1
            while start > 0 and self._keys[start] in self._entries and not self._entries[self._keys[start]].is_full:
                start -= 1
            if self._keys[start] in self._entries:
                state, entries = self._load_entries([self._entries[key] for key in self._keys[start:end]])
                if entries:
                    self.position = start + len(entries)
                    return state, entries
            end = start
        return self._context.model.create_state(), []

    def _load_entries(self, entries: list[CheckpointEntry]) -> tuple[State, list[CheckpointEntry]]:
        """Apply `entries` until one is unavailable. Return the state and the entries that were applied."""
        state = {} if entries[0].is_full else self._create_writable_state()
        for loaded_count, (entry, data) in enumerate(read_checkpoints(self._context.objects, entries)):
            if data is None:
                return state, entries[:loaded_count]
            state = _apply_checkpoint(state, entry, data)
        return state, entries

    def _create_writable_state(self) -> State:
        state = self._context.model.create_state()
        return state if is_incremental(self._context.model) else copy_state(state)

    def _create_encoder(self, state: State) -> DeltaEncoder:
        model = self._context.model
        if is_incremental(model):
            return DeltaEncoder(state, model.sparse_array_names, create_row_bitmap(model, state))
        return DeltaEncoder(state)

    def _encode_delta(self, state: State, max_size_ratio: int) -> Data | None:
        """Advance the encoder to `state`. Return the delta, or None if a full checkpoint is the better choice."""
        if not self._encoder.has_same_layout(state):
            self._encoder = self._create_encoder(state)
            return None
        if self._encoder.skip_if_all_changed(state):
            return None
        delta, full_size = self._encoder.encode_delta(state), self._encoder.state_bytes
        is_costly_to_load = (
            sum(self._delta_sizes) + len(delta) > max_size_ratio * full_size
            or len(self._delta_sizes) >= _MAX_DELTA_COUNT
        )
        return None if len(delta) >= full_size or is_costly_to_load else delta


class CanonicalCheckpointChain(CheckpointChain):
    """Copies checkpoints in an encoding that depends on their states, and not on the jobs that wrote them."""

    def copy_checkpoints(self) -> None:
        entries, self._entries = self._list_entries(), {}
        # Slow slices make most checkpoints durable. The progress commits of a long retrain make only a few so.
        is_durable = 2 * sum(entry.is_durable for entry in entries) > len(entries)
        positions = {key: position for position, key in enumerate(self._keys)}
        try:
            # Decoding changes the order of the arrays, which is part of an encoder's layout.
            state = dict(sorted(self._create_writable_state().items())) if entries else {}
        except Exception as error:  # A plug-in may raise anything.
            logger.warning("continuing without %d checkpoints: create_state raised %r", len(entries), error)
            return
        self._encoder = self._create_encoder(state)
        for entry, data in read_checkpoints(self._context.objects, entries):
            follows_gap = positions[entry.chain_key] != self.position
            if data is None or (follows_gap and not entry.is_full):
                continue
            if follows_gap:  # An encoder with another layout gives a full checkpoint.
                self.position, self._encoder = positions[entry.chain_key], DeltaEncoder({})
            state = dict(sorted(_apply_checkpoint(state, entry, data).items()))
            self.append_checkpoint(state, is_durable=is_durable)

    def _create_encoder(self, state: State) -> DeltaEncoder:
        """No model marks the changed rows of a decoded state, so the encoder compares every array."""
        return DeltaEncoder(state)


def _apply_checkpoint(state: State, entry: CheckpointEntry, data: Data) -> State:
    """Return the writable state of `entry`. A delta is applied in place to `state`, that of its predecessor."""
    if entry.is_full:
        return copy_state(decode_weights(data))
    if data[: len(DELTA_MAGIC)] == DELTA_MAGIC:
        apply_delta(state, data)
    else:
        apply_delta_v1(state, data)
    return state
