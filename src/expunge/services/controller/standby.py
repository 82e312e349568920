"""A controller that does not lead: it follows the leader's log, and notices when the commits stop.

Whatever depends on the size of the state is done before the takeover, so a new leader's first heartbeat is never late.
"""

import asyncio
import gc
import time
from collections.abc import Callable

from expunge.config import Config
from expunge.control.loading import LoadedState, StateLoader
from expunge.storage.commit_log import CommitLog, Position, read_heartbeat
from expunge.storage.metadata import MetadataStore

# A standby takes over after it has seen no commit for this long.
TAKEOVER_SECONDS = 2
# After two missed heartbeats, it starts to load the state, in parallel with the rest of that wait.
PRELOAD_SECONDS = 0.6
POLL_SECONDS = 0.2
LOG_READ_INTERVAL_SECONDS = 1


class Standby:
    """Serves until it wins an election. After a lost one, it still has the state, and is ready for the next."""

    def __init__(self, config: Config, store: MetadataStore, tombstone_key: bytes) -> None:
        self._loader = StateLoader(config, tombstone_key)
        self._store = store
        self.log = CommitLog(store, Position(None, 0))
        self._log_read_time = time.monotonic()
        # Reads `_loader` in a thread, so no change may be applied until the task is done.
        self._loading: asyncio.Task[LoadedState] | None = None

    async def wait_for_vacancy(self, on_leader_commit: Callable[[], None]) -> Position:
        """Return the position at which the leader has resigned or timed out."""
        heartbeat = await read_heartbeat(self._store)
        # Polls are counted, not time: while the metadata store stalls, the leader cannot commit either.
        unchanged_poll_count = 0
        while heartbeat.position.leader_id is not None and unchanged_poll_count * POLL_SECONDS < TAKEOVER_SECONDS:
            await asyncio.sleep(POLL_SECONDS)
            previous, heartbeat = heartbeat, await read_heartbeat(self._store)
            unchanged_poll_count = unchanged_poll_count + 1 if heartbeat == previous else 0
            position = heartbeat.position
            if position != previous.position and position.leader_id == previous.position.leader_id:
                on_leader_commit()
                if time.monotonic() >= self._log_read_time + LOG_READ_INTERVAL_SECONDS:
                    await self._read_log(position)
            elif unchanged_poll_count * POLL_SECONDS >= PRELOAD_SECONDS:
                await self.start_loading(position)
        return heartbeat.position

    async def take_over(self, position: Position, leader_id: bytes) -> LoadedState:
        """Become the leader, or raise LeadershipLostError if anything was committed after `position`."""
        loading = await self.start_loading(position)
        state = await loading
        await self.log.take_over(leader_id)
        self._loader.clear_state()  # It would keep the backlog in memory for the whole term.
        return state

    async def start_loading(self, position: Position) -> asyncio.Task[LoadedState]:
        if self._loading is None or self.log.position != position:
            await self._read_log(position)
            self._loading = asyncio.create_task(asyncio.to_thread(self._create_state))
        return self._loading

    def _create_state(self) -> LoadedState:
        """All the new objects stay alive, so the garbage collector would only traverse them again and again."""
        gc.disable()
        try:
            return self._loader.create_state(time.monotonic(), time.time())
        finally:
            # These two calls move the objects to the oldest generation without a traversal.
            gc.freeze()
            gc.unfreeze()
            gc.enable()

    async def _read_log(self, position: Position) -> None:
        if self._loading is not None:
            # The leader has committed since, so the state was outdated, or even incomplete: an error means nothing.
            await asyncio.gather(self._loading, return_exceptions=True)
            self._loading = None
            # Its shards and erasures form cycles, and no automatic collection of the oldest generation may be due.
            await asyncio.to_thread(gc.collect)
        self.log.position = position
        await asyncio.to_thread(self._decode_entries, await self.log.read_state())
        self._log_read_time = time.monotonic()

    def _decode_entries(self, entries: list[dict[str, bytes | None]]) -> None:
        for changes in entries:
            self._loader.apply_changes(changes)
