"""The leader's state in the metadata store: a snapshot, then one entry for each commit that changed it.

Every transaction compares the leader's key and the previous commit number, so neither a deposed leader nor a delayed
transaction can land. An entry too large for one transaction is written in parts, and counts only once the last
transaction has advanced the commit number.
"""

import asyncio
import itertools
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import msgspec

from expunge.control.journal import Changes
from expunge.errors import ExpungeError, InvariantError, UnavailableError
from expunge.storage.metadata import MetadataStore

LEADER_KEY = "control/leader"
COMMIT_NUMBER_KEY = "control/commit"
LOG_START_KEY = "control/log/"
LOG_END_KEY = "control/log0"
SERVING_KEY_RANGE = ("serving/", "serving0")
REGISTRATION_KEY_RANGE = ("serving/predictors/", "serving/predictors0")
MAX_PART_BYTES = 512 * 1024
# A snapshot replaces the log when the log outgrows both this size and the state.
MIN_LOG_BYTES = 1024**2
ENTRY_OVERHEAD_BYTES = 256
RESOLVE_TIMEOUT_SECONDS = 10
RETRY_DELAY_SECONDS = 0.02

_entry_decoder = msgspec.msgpack.Decoder(dict[str, bytes | None])


class LeadershipLostError(ExpungeError):
    """Another controller leads, or a commit could not be resolved. Discard the state and stand by."""


@dataclass(frozen=True)
class Position:
    leader_id: bytes | None
    commit_number: int

    def get_expected_values(self) -> dict[str, bytes | None]:
        number = str(self.commit_number).encode() if self.commit_number else None
        return {LEADER_KEY: self.leader_id, COMMIT_NUMBER_KEY: number}


async def read_position(store: MetadataStore) -> Position:
    leader_id, commit_number = await store.read([LEADER_KEY, COMMIT_NUMBER_KEY])
    return Position(leader_id, int(commit_number or 0))


def _get_entry_key(commit_number: int, part_index: int = 0) -> str:
    return f"{LOG_START_KEY}{commit_number:016x}/{part_index:04x}"


class CommitLog:
    def __init__(self, store: MetadataStore, position: Position) -> None:
        self.store = store
        self._log_bytes = 0
        self._state_bytes = 0
        self.position = position
        self.state: dict[str, bytes] = {}

    async def take_over(self, leader_id: bytes) -> None:
        """Become the leader if nothing was committed since `position`, and load `state`."""
        number = self.position.commit_number + 1
        # The previous leader may have left the first parts of an entry that it never committed.
        await self._write(
            {_get_entry_key(number): msgspec.msgpack.encode({})},
            [(_get_entry_key(number, 1), LOG_END_KEY)],
            Position(leader_id, number),
        )
        items = await self.store.read_range(LOG_START_KEY, LOG_END_KEY)
        if not items or items[-1][0] != _get_entry_key(number):
            raise LeadershipLostError(f"the log does not end with the takeover: commit_number={number}")
        self._apply_entries(items)

    async def read_state(self) -> None:
        """Load `state` as of `position`, without leading."""
        self._apply_entries(await self.store.read_range(LOG_START_KEY, _get_entry_key(self.position.commit_number + 1)))

    async def stop_serving(self) -> None:
        """Depose the leader, and remove the version and every registration, so that no predictor renews its lease."""
        await self._write({}, [SERVING_KEY_RANGE], Position(None, self.position.commit_number))

    async def revoke_registrations(self) -> None:
        """Keep every predictor from renewing its lease, until it has registered with a later leader."""
        await self._write({}, [REGISTRATION_KEY_RANGE], self.position)

    async def replace_state(self, commit_number: int, changes: Changes) -> None:
        """Make `changes` the whole state, as commit `commit_number`. Call `stop_serving` first."""
        entry = await self._write_parts(commit_number, msgspec.msgpack.encode(changes.state))
        deleted_ranges = [(LOG_START_KEY, _get_entry_key(commit_number))]
        await self._write(changes.serving | entry, deleted_ranges, Position(None, commit_number))

    def _apply_entries(self, items: list[tuple[str, bytes]]) -> None:
        for _, parts in itertools.groupby(items, key=lambda item: item[0].rpartition("/")[0]):
            data = b"".join(part for _, part in parts)
            try:
                self._apply_changes(_entry_decoder.decode(data))
            except msgspec.DecodeError as error:
                raise InvariantError(f"the control state is corrupt: {error}") from error
            self._log_bytes += len(data) + ENTRY_OVERHEAD_BYTES

    async def commit(self, changes: Changes) -> None:
        """Apply `changes` atomically. Without changes, the commit proves that this controller still leads."""
        number = self.position.commit_number + 1
        writes, deleted_ranges = dict(changes.serving), []
        if changes.state:
            self._apply_changes(changes.state)
            is_snapshot = self._log_bytes > MIN_LOG_BYTES + 3 * self._state_bytes
            data = msgspec.msgpack.encode(self.state if is_snapshot else changes.state)
            if is_snapshot:
                self._log_bytes = 0
                deleted_ranges.append((LOG_START_KEY, _get_entry_key(number)))
            self._log_bytes += len(data) + ENTRY_OVERHEAD_BYTES
            writes |= await self._write_parts(number, data)
        await self._write(writes, deleted_ranges, Position(self.position.leader_id, number))

    async def resign(self) -> None:
        """Let a standby take over without waiting for its timeout."""
        await self.store.compare_and_write({LEADER_KEY: self.position.leader_id}, {LEADER_KEY: None})

    async def _write_parts(self, commit_number: int, data: bytes) -> dict[str, bytes]:
        """Write all parts of an entry but the last, and return the write of that one."""
        *parts, last_part = (data[start : start + MAX_PART_BYTES] for start in range(0, len(data), MAX_PART_BYTES))
        for part_index, part in enumerate(parts):
            await self._write({_get_entry_key(commit_number, part_index): part}, [], self.position)
        return {_get_entry_key(commit_number, len(parts)): last_part}

    def _apply_changes(self, changes: Mapping[str, bytes | None]) -> None:
        for key, value in changes.items():
            if (old_value := self.state.pop(key, None)) is not None:
                self._state_bytes -= len(key) + len(old_value)
            if value is not None:
                self.state[key] = value
                self._state_bytes += len(key) + len(value)

    async def _write(
        self, writes: dict[str, bytes | None], deleted_ranges: Sequence[tuple[str, str]], next_position: Position
    ) -> None:
        """Repeat one transaction until its outcome is known. At most one of the copies can advance the position."""
        expected_values = self.position.get_expected_values()
        writes = writes | next_position.get_expected_values()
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
                    raise LeadershipLostError(f"the metadata store is unavailable: {error}") from error
                await asyncio.sleep(RETRY_DELAY_SECONDS)
