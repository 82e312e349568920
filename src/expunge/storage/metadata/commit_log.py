"""The leader's state in the metadata store: a log with one entry for each commit that changed it.

Every transaction compares the leader's key and the previous commit number, so neither a deposed leader nor a delayed
transaction can land. An entry too large for one transaction is written in parts, and counts only once the last
transaction has advanced the commit number.

A compaction adds a few of the state's unchanged keys to each commit. Once every key has been written again, the entries
from before the compaction are deleted. No commit therefore grows with the state, and replaying the log from its first
entry always gives the whole state.

The stores delete whatever the state does not reference, and neither etcd nor SQLite verifies the values that it reads.
So each entry has a checksum, and LAST_ENTRY_KEY has one of the whole state, which reveals a missing entry too.

Each etcd member evaluates a transaction's comparisons on its own copy. A transaction that expects a damaged position
would land on the damaged member alone, so a majority must confirm the position from which a term or a restore starts.
"""

import asyncio
import itertools
import logging
import re
import time
import uuid
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

import msgspec
import xxhash

from expunge.control.quorum.changes import compute_majority_size
from expunge.control.quorum.grantor import compute_retention_seconds
from expunge.control.state.write_batch import Changes
from expunge.data.objects.checksums import CHECKSUM_BYTES, compute_checksum
from expunge.errors import ExpungeError, RolledBackError, UnavailableError
from expunge.migrations.old_control_states import OLD_REGISTRATION_KEY_RANGE, find_registered_lease_seconds
from expunge.storage.compression import compress_bytes, decompress_bytes
from expunge.storage.metadata.interface import MAX_TRANSACTION_BYTES, MetadataStore
from expunge.transport.quorum import QuorumError, gather_quorum

logger = logging.getLogger(__name__)

LEADER_KEY = "control/leader"
COMMIT_NUMBER_KEY = "control/commit"
# Changes with each part of a large entry, so that the standbys see that its writer is alive.
LAST_PART_KEY = "control/last-part"
# The commit number of the last entry, and the checksum of the state after it. Releases before 0.4.0 did not write it.
LAST_ENTRY_KEY = "control/last-entry"
LOG_START_KEY = "control/log/"
LOG_END_KEY = "control/log0"
SERVING_KEY_RANGE = ("serving/", "serving0")
MAX_PART_BYTES = 512 * 1024
# The records of a wave's ten requests at 4,096 shards have 83 kB, and nearly equal lists of shards.
MIN_COMPRESSED_BYTES = 64 * 1024
# A bound on a transaction's keys, position and checksum.
TRANSACTION_OVERHEAD_BYTES = 8 * 1024
# A compaction starts when the log exceeds this size plus MAX_LOG_STATE_RATIO times the state.
MIN_LOG_BYTES = 1024**2
MAX_LOG_STATE_RATIO = 3
# A commit carries this much of a compaction, or as much as its own changes, so that the compaction keeps up with them.
MIN_COMPACTION_STEP_BYTES = 256 * 1024
ENTRY_OVERHEAD_BYTES = 256
RESOLVE_TIMEOUT_SECONDS = 10
RETRY_DELAY_SECONDS = 0.02

# MessagePack never uses this byte, so it starts no entry of a release before 0.4.0, which has no checksum.
_CHECKSUM_TAG = b"\xc1"
# After the checksum, the same byte starts a compressed entry.
_COMPRESSION_TAG = b"\xc1"
_INTEGER_BYTES = 8
_EMPTY_ENTRY = msgspec.msgpack.encode({})
_entry_decoder = msgspec.msgpack.Decoder(dict[str, bytes | None])


class LeadershipLostError(ExpungeError):
    """Another controller leads, or a commit could not be resolved. Discard the state and stand by."""


class CorruptPositionError(RolledBackError):
    """The only copy of the commit number is invalid, so no transaction can advance it."""


class _CorruptLogError(Exception):
    """One replica's copy of the log is invalid. Read another."""


@dataclass(frozen=True)
class Position:
    leader_id: bytes | None
    commit_number: int

    def get_expected_values(self) -> dict[str, bytes | None]:
        number = str(self.commit_number).encode() if self.commit_number else None
        return {LEADER_KEY: self.leader_id, COMMIT_NUMBER_KEY: number}


@dataclass(frozen=True)
class Heartbeat:
    """Differs between two reads if the leader has written anything in between."""

    position: Position
    last_part_key: bytes | None


async def read_heartbeat(store: MetadataStore) -> Heartbeat:
    leader_id, commit_number, last_part_key = await store.read([LEADER_KEY, COMMIT_NUMBER_KEY, LAST_PART_KEY])
    if commit_number is not None and not re.fullmatch(rb"[1-9][0-9]*", commit_number):
        message = f"the metadata store is corrupt: {COMMIT_NUMBER_KEY} is {commit_number!r}"
        async with store.open_replicas() as replicas:
            if len(replicas) > 1:
                raise UnavailableError(f"one member of {message}")
        raise CorruptPositionError(
            f"{message}. Stop the cluster and run `expunge restore --from-disks --replace-metadata`."
        )
    return Heartbeat(Position(leader_id, int(commit_number or 0)), last_part_key)


async def read_position(store: MetadataStore) -> Position:
    return (await read_heartbeat(store)).position


async def confirm_position(store: MetadataStore, position: Position) -> None:
    """Raise LeadershipLostError if a replica of `store` is not at `position`, and no majority of them is.

    Replicas that do not answer contradict nothing: `etcd_endpoints` may list only two members, of which one is down.
    """
    expected_values = position.get_expected_values()

    async def check_replica(replica: MetadataStore) -> None:
        if await replica.read(list(expected_values)) != list(expected_values.values()):
            raise LeadershipLostError(f"a replica of the metadata store is not at commit {position.commit_number}")

    async with store.open_replicas() as replicas:
        majority_size = compute_majority_size(len(replicas))
        try:
            await gather_quorum(check_replica, replicas, required_count=majority_size, initial_count=len(replicas))
        except QuorumError as error:
            if any(isinstance(item, LeadershipLostError) for item in error.errors):
                raise LeadershipLostError(str(error)) from error


def _get_entry_key(commit_number: int, part_index: int = 0) -> str:
    return f"{LOG_START_KEY}{commit_number:016x}/{part_index:04x}"


def _add_checksum(first_key: str, data: bytes) -> bytes:
    """Return the stored form of the entry `data`, whose first part has `first_key`."""
    return _CHECKSUM_TAG + compute_checksum([first_key.encode(), data]) + data


def _remove_checksum(first_key: str, stored: bytes) -> bytes:
    if not stored.startswith(_CHECKSUM_TAG):
        return stored
    data = stored[len(_CHECKSUM_TAG) + CHECKSUM_BYTES :]
    if _add_checksum(first_key, data) != stored:
        raise _CorruptLogError(f"the entry {first_key} does not match its checksum")
    return data


def _encode_entry(first_key: str, data: bytes) -> bytes:
    return _add_checksum(
        first_key, _COMPRESSION_TAG + compress_bytes(data) if len(data) >= MIN_COMPRESSED_BYTES else data
    )


def _decode_entry(first_key: str, stored: bytes) -> bytes:
    data = _remove_checksum(first_key, stored)
    return decompress_bytes(data[len(_COMPRESSION_TAG) :]) if data.startswith(_COMPRESSION_TAG) else data


def _hash_item(key: str, value: bytes) -> int:
    return xxhash.xxh3_64_intdigest(value, seed=xxhash.xxh3_64_intdigest(key.encode()))


class CommitLog:
    def __init__(self, store: MetadataStore, position: Position) -> None:
        self.store = store
        self._log_bytes = 0
        self._state_bytes = 0
        self.position = position
        self.state: dict[str, bytes] = {}
        # The XOR of the hashes of the items of `state`.
        self._state_checksum = 0
        # The keys that `read_state` has discarded, and has yet to return as deleted.
        self._discarded_keys: dict[str, bytes | None] = {}
        # A compaction replaces every entry, on every replica.
        self._has_corrupt_replica = False
        # The position of the last `read_state`, and the key and value of the last part that it has applied.
        self._read_position: Position | None = None
        self._last_read_part: tuple[str, bytes] | None = None
        # The key of the last applied entry that has no checksum.
        self._last_legacy_key = ""
        # During a compaction: the number of its first commit, and the keys that it has yet to write again.
        self._compaction_start: int | None = None
        self._uncompacted_keys: list[str] = []

    async def take_over(self, leader_id: bytes) -> None:
        """Load `state`, and become the leader if nothing was committed since `position`."""
        if self._read_position != self.position:
            await self.read_state()
        await self._retire_old_predictors()
        number = self.position.commit_number + 1
        # The previous leader may have left the first parts of an entry that it never committed.
        deleted_ranges = [(_get_entry_key(number, 1), LOG_END_KEY)]
        await self._write(
            await self._write_parts(number, _EMPTY_ENTRY, {}), deleted_ranges, Position(leader_id, number)
        )

    async def _retire_old_predictors(self) -> None:
        """A predictor of an earlier release that still runs would apply versions that no grantor knows (P3)."""
        if (lease_seconds := find_registered_lease_seconds(self.state)) is not None:
            await self._write({}, [OLD_REGISTRATION_KEY_RANGE], self.position)
            await asyncio.sleep(compute_retention_seconds(lease_seconds))

    async def read_state(self) -> list[dict[str, bytes | None]]:
        """Bring `state` up to `position`, without leading, and return the changes that were applied to it, in order.

        A later call reads only the new entries. `state` is exact only if the store is still at `position`. Otherwise a
        compaction may have moved keys to later entries, which the next call applies.

        Raises RolledBackError if no replica of the store has a valid log.
        """
        self._read_position = None
        try:
            changes = await self._read_entries(self.store)
        except _CorruptLogError as error:
            logger.error("a copy of the control log is corrupt, so each replica is read: %s", error)
            self._has_corrupt_replica = True
            changes = await self._read_valid_replica()
        deletions, self._discarded_keys, self._read_position = self._discarded_keys, {}, self.position
        return [deletions, *changes]

    async def _read_entries(self, store: MetadataStore) -> list[dict[str, bytes | None]]:
        end_key = _get_entry_key(self.position.commit_number + 1)
        items = await store.read_range(self._last_read_part[0], end_key) if self._last_read_part else []
        if items and items[0] == self._last_read_part:
            del items[0]  # Only the start of the log is ever deleted, so no entry after that part is missing.
        else:
            self._discard_state()
            items = await store.read_range(LOG_START_KEY, end_key)
        # This is read last, so if it names no later entry than `position`, no compaction has changed `items`.
        (last_entry,) = await store.read([LAST_ENTRY_KEY])
        changes: list[dict[str, bytes | None]] = []
        try:
            changes.extend(self._apply_entries(items))  # After an error, it has the entries that were applied.
            if last_entry is not None:
                number = int.from_bytes(last_entry[:_INTEGER_BYTES])
                # A release before 0.4.0 that has written the log since has left LAST_ENTRY_KEY as it was.
                is_current = number <= self.position.commit_number and self._last_legacy_key < _get_entry_key(
                    number + 1
                )
                if is_current and last_entry != self._encode_last_entry(number):
                    raise _CorruptLogError(f"the state of commit {number} does not match its checksum")
        except _CorruptLogError:
            self._discarded_keys |= dict.fromkeys(itertools.chain(*changes))
            self._discard_state()
            raise
        return changes

    async def _read_valid_replica(self) -> list[dict[str, bytes | None]]:
        errors = []
        async with self.store.open_replicas() as replicas:
            for replica in replicas:
                try:
                    return await self._read_entries(replica)
                except _CorruptLogError as error:
                    errors.append(error)
                except UnavailableError as error:
                    logger.warning("cannot read a replica of the control log: %s", error)
        if len(errors) < compute_majority_size(len(replicas)):
            raise UnavailableError("no replica of the metadata store that answers has a valid control log")
        raise RolledBackError(
            f"the metadata store is corrupt: {errors[0]}. Stop the cluster and run `expunge restore --from-disks`."
        )

    def _discard_state(self) -> None:
        self._discarded_keys |= dict.fromkeys(self.state)
        self.state, self._last_read_part, self._last_legacy_key = {}, None, ""
        self._state_bytes = self._state_checksum = self._log_bytes = 0

    def _encode_last_entry(self, commit_number: int) -> bytes:
        return commit_number.to_bytes(_INTEGER_BYTES) + self._state_checksum.to_bytes(_INTEGER_BYTES)

    async def depose_leader(self) -> None:
        """Take the leader's key, so that of two concurrent restores only one can continue. The state stays valid."""
        await confirm_position(self.store, self.position)
        await self._write({}, [], self._create_restore_position())

    async def stop_serving(self) -> None:
        """Depose the leader, and remove the version, so that no predictor that starts can load it."""
        await self._write({}, [SERVING_KEY_RANGE], self._create_restore_position())

    def _create_restore_position(self) -> Position:
        return Position(f"restore/{uuid.uuid4()}".encode(), self.position.commit_number)

    async def replace_state(self, commit_number: int, changes: Changes) -> None:
        """Make `changes` the whole state, as commit `commit_number`. Call `stop_serving` first."""
        self._discard_state()
        self._apply_changes(changes.state)
        writes = await self._write_parts(commit_number, msgspec.msgpack.encode(changes.state), changes.serving)
        deleted_ranges = [(LOG_START_KEY, _get_entry_key(commit_number))]
        await self._write(writes, deleted_ranges, Position(None, commit_number))

    def _apply_entries(self, items: list[tuple[str, bytes]]) -> Iterator[dict[str, bytes | None]]:
        for _, group in itertools.groupby(items, key=lambda item: item[0].rpartition("/")[0]):
            parts = list(group)
            data = _decode_entry(parts[0][0], b"".join(value for _, value in parts))
            try:
                changes = _entry_decoder.decode(data)
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                raise _CorruptLogError(f"the entry {parts[0][0]} cannot be decoded: {error}") from error
            self._apply_changes(changes)
            self._log_bytes += len(data) + ENTRY_OVERHEAD_BYTES
            if not parts[0][1].startswith(_CHECKSUM_TAG):
                self._last_legacy_key = parts[0][0]
            # A takeover's entry is the same in every history, so it could not reveal that the store was rolled back.
            if data != _EMPTY_ENTRY:
                self._last_read_part = parts[-1]
            yield changes

    async def commit(self, changes: Changes) -> None:
        """Apply `changes` atomically. Without changes, the commit proves that this controller still leads.

        It waits for as long as the store is unavailable. A standby that reaches the store takes over without this
        leader's help, and if none does, an election would only restart every job.
        """
        number = self.position.commit_number + 1
        writes, deleted_ranges = dict(changes.serving), []
        if changes.state:
            self._apply_changes(changes.state)
            data = msgspec.msgpack.encode(changes.state)
            is_log_large = self._log_bytes > MIN_LOG_BYTES + MAX_LOG_STATE_RATIO * self._state_bytes
            if self._compaction_start is None and (is_log_large or self._has_corrupt_replica):
                self._has_corrupt_replica = False
                self._compaction_start, self._uncompacted_keys, self._log_bytes = number, list(reversed(self.state)), 0
            if self._compaction_start is not None:
                copied_values = self._take_uncompacted_values(max(MIN_COMPACTION_STEP_BYTES, len(data)))
                data = msgspec.msgpack.encode(copied_values | changes.state)
                if not self._uncompacted_keys:
                    deleted_ranges.append((LOG_START_KEY, _get_entry_key(self._compaction_start)))
                    self._compaction_start = None
            self._log_bytes += len(data) + ENTRY_OVERHEAD_BYTES
            writes = await self._write_parts(number, data, changes.serving, has_timeout=False)
        await self._write(writes, deleted_ranges, Position(self.position.leader_id, number), has_timeout=False)

    def _take_uncompacted_values(self, max_bytes: int) -> dict[str, bytes]:
        values, byte_count = {}, 0
        while self._uncompacted_keys and byte_count < max_bytes:
            key = self._uncompacted_keys.pop()
            if (value := self.state.get(key)) is not None:
                values[key] = value
                byte_count += len(key) + len(value)
        return values

    async def resign(self) -> None:
        """Let a standby take over without waiting for its timeout."""
        await self.store.compare_and_write({LEADER_KEY: self.position.leader_id}, {LEADER_KEY: None})

    async def _write_parts(
        self, commit_number: int, data: bytes, serving: Mapping[str, bytes | None], has_timeout: bool = True
    ) -> dict[str, bytes | None]:
        """Write all parts of an entry but the last, and return the rest with `serving`. `state` has the entry."""
        data = _encode_entry(_get_entry_key(commit_number), data)
        serving_bytes = sum(len(value or b"") for value in serving.values())
        *parts, last_part = (data[start : start + MAX_PART_BYTES] for start in range(0, len(data), MAX_PART_BYTES))
        if len(last_part) > max(MAX_TRANSACTION_BYTES - TRANSACTION_OVERHEAD_BYTES - serving_bytes, 1):
            parts, last_part = [*parts, last_part[:-1]], last_part[-1:]
        for part_index, part in enumerate(parts):
            key = _get_entry_key(commit_number, part_index)
            await self._write({key: part, LAST_PART_KEY: key.encode()}, [], self.position, has_timeout)
        return {
            **serving,
            _get_entry_key(commit_number, len(parts)): last_part,
            LAST_ENTRY_KEY: self._encode_last_entry(commit_number),
        }

    def _apply_changes(self, changes: Mapping[str, bytes | None]) -> None:
        for key, value in changes.items():
            if (old_value := self.state.pop(key, None)) is not None:
                self._state_bytes -= len(key) + len(old_value)
                self._state_checksum ^= _hash_item(key, old_value)
            if value is not None:
                self.state[key] = value
                self._state_bytes += len(key) + len(value)
                self._state_checksum ^= _hash_item(key, value)

    async def _write(
        self,
        writes: Mapping[str, bytes | None],
        deleted_ranges: Sequence[tuple[str, str]],
        next_position: Position,
        has_timeout: bool = True,
    ) -> None:
        """Repeat one transaction until its outcome is known. At most one of the copies can advance the position."""
        expected_values = self.position.get_expected_values()
        writes = {**writes, **next_position.get_expected_values()}
        deadline = time.monotonic() + RESOLVE_TIMEOUT_SECONDS
        while True:
            try:
                is_written = await self.store.compare_and_write(expected_values, writes, deleted_ranges)
                if not is_written and (
                    next_position == self.position or await read_position(self.store) != next_position
                ):
                    raise LeadershipLostError(
                        f"the leader or the commit number changed: {self.position.commit_number=}"
                    )
                self.position = next_position
                return
            except UnavailableError as error:
                if time.monotonic() > deadline:
                    if has_timeout:
                        raise LeadershipLostError(f"the metadata store is unavailable: {error}") from error
                    logger.warning("a commit waits for the metadata store: %s", error)
                    deadline += RESOLVE_TIMEOUT_SECONDS
                await asyncio.sleep(RETRY_DELAY_SECONDS)
