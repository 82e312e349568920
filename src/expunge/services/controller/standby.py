"""A controller that does not lead: it follows the leader's log, and notices when the leader is gone.

It calls the leader, and reads the metadata store only while that fails, because a read of etcd is a write to its disks.
The leader then commits heartbeats. So an idle cluster writes nothing, and a broken link causes no election.

Whatever depends on the size of the state is done before the takeover, so a new leader's first heartbeat is never late.
"""

import asyncio
import gc
import time
from collections.abc import Awaitable, Callable

from expunge.config import Config
from expunge.control.loading import LoadedState, StateLoader
from expunge.errors import UnavailableError
from expunge.storage.metadata.commit_log import CommitLog, Heartbeat, Position, read_heartbeat
from expunge.storage.metadata.interface import MetadataStore

# A standby takes over after it has seen neither an answer nor a commit for this long.
TAKEOVER_SECONDS = 2
# After two missed heartbeats, it starts to load the state. It never takes over sooner.
PRELOAD_SECONDS = 0.6
POLL_SECONDS = 0.2
LOG_READ_INTERVAL_SECONDS = 1
# A collection traverses this many objects in a few milliseconds.
MAX_YOUNG_OBJECT_COUNT = 30_000


class Standby:
    """Serves until it wins an election. After a lost one, it still has the state, and is ready for the next."""

    def __init__(
        self,
        config: Config,
        store: MetadataStore,
        tombstone_key: bytes,
        call_leader: Callable[[bytes, bool], Awaitable[int | None]],
    ) -> None:
        """`call_leader` sends WatchLeader with its `leader_id` and `has_received_heartbeat`."""
        self._call_leader = call_leader
        self._loader = StateLoader(config, tombstone_key)
        self._store = store
        self.log = CommitLog(store, Position(None, 0))
        self._log_read_time = time.monotonic()
        # When the leader last answered, or was seen to commit.
        self._contact_time = time.monotonic()
        # Reads `_loader` in a thread, so no change may be applied until the task is done.
        self._loading: asyncio.Task[LoadedState] | None = None

    async def wait_for_leader_timeout(self, on_running_leader: Callable[[], None]) -> Position:
        """Return the position at which the leader has resigned or timed out."""
        heartbeat, has_received_heartbeat = await read_heartbeat(self._store), False
        unchanged_poll_count, self._contact_time = 0, time.monotonic()
        while (leader_id := heartbeat.position.leader_id) is not None and not self._has_timed_out(unchanged_poll_count):
            if unchanged_poll_count * POLL_SECONDS >= PRELOAD_SECONDS:
                await self.start_loading(heartbeat.position)
            previous, had_received_heartbeat = heartbeat, has_received_heartbeat
            answer, _ = await asyncio.gather(
                self._ask_leader(leader_id, had_received_heartbeat), asyncio.sleep(POLL_SECONDS)
            )
            heartbeat, has_received_heartbeat = answer or await read_heartbeat(self._store), answer is not None
            unchanged_poll_count = (
                unchanged_poll_count + 1 if heartbeat == previous and not has_received_heartbeat else 0
            )
            # The first read after an answer may show commits from before the leader's end.
            if heartbeat != previous and not had_received_heartbeat:
                self._contact_time = time.monotonic()
            position = heartbeat.position
            if has_received_heartbeat or (position != previous.position and position.leader_id == leader_id):
                on_running_leader()
                if (
                    position != self.log.position
                    and time.monotonic() >= self._log_read_time + LOG_READ_INTERVAL_SECONDS
                ):
                    await self._read_log(position)
        return heartbeat.position

    async def _ask_leader(self, leader_id: bytes, has_received_heartbeat: bool) -> Heartbeat | None:
        try:
            commit_number = await self._call_leader(leader_id, has_received_heartbeat)
        except UnavailableError:
            return None
        self._contact_time = time.monotonic()
        return None if commit_number is None else Heartbeat(Position(leader_id, commit_number), None)

    def _has_timed_out(self, unchanged_poll_count: int) -> bool:
        """For a leader that answers, polls are counted, not time: while the store stalls, it cannot commit either.

        For one that does not, the time counts too, so that it overlaps etcd's election after the loss of a machine.
        """
        is_unresponsive = time.monotonic() >= self._contact_time + TAKEOVER_SECONDS
        return unchanged_poll_count * POLL_SECONDS >= (PRELOAD_SECONDS if is_unresponsive else TAKEOVER_SECONDS)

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
            # These two calls move the objects to the oldest generation without a traversal. They also move those that
            # the fork server froze, whose next collection takes 0.25 s and copies their pages, so a small state stays.
            if gc.get_count()[0] > MAX_YOUNG_OBJECT_COUNT:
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
