"""An original, racing replacements and mere starts on one ledger archive, in simulated time.

The clusters run the product's restore, start, archive session and periodic check. Their archive has no conditional
write, and its calls are delayed, fail, or take effect after their failure. A *cut-off* cluster also pauses.

- "lost erasure": a cluster that starts lacks an erasure that another one has acknowledged, or does so later.
- "stale prediction": a cluster that is not cut off holds a lease while it lacks an acknowledged erasure.
- "fenced by a start": a claim was written without the operator's flag.
- "no survivor": the cluster of the highest claim does not acknowledge after the faults.
"""

import asyncio
import contextlib
import contextvars
import random
import selectors

from msgspec.structs import replace

from expunge.control import events
from expunge.errors import ClusterReplacedError, ConflictError, IdentityConflictError, UnavailableError
from expunge.formats import ErasureDetails, ErasureStatus, LedgerHead
from expunge.services.controller.archive_client import ArchiveSession
from expunge.services.controller.incarnation import ReplacementMonitor, claim_archives
from expunge.services.pauses import READ_INTERVAL_SECONDS, PauseDetector
from tests.simulation.checker import ViolationError
from tests.support.identities import Disks, create_settings

MAX_CALL_SECONDS = 0.4
# From a controller's refusal until the grantors have it.
MAX_REFUSAL_SECONDS = 0.6
FAULT_SECONDS = 60
RUN_SECONDS = 240
current_cluster = contextvars.ContextVar("current_cluster")


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        self._now = 0.0
        selector = selectors.SelectSelector()
        selector.select = self._advance_time
        super().__init__(selector)

    def run_in_executor(self, executor, function, *arguments):
        """A thread has no virtual time, so its function runs at once."""

        async def call_function():
            return function(*arguments)

        return call_function()

    def _advance_time(self, timeout):
        self._now += timeout
        return []

    def time(self):
        return self._now


def get_time():
    return asyncio.get_running_loop().time()


class SimulatedFiles:
    """Implements ArchiveFiles for the cluster of the calling task."""

    def __init__(self, files, prefix):
        self._files, self._prefix = files, prefix

    async def create_directory(self, directory):
        pass

    async def write_file(self, key, data):
        if "/claims/" in key:
            current_cluster.get().record_claim(f"{self._prefix}/{key}")
        await self._call(lambda: self._files.__setitem__(f"{self._prefix}/{key}", data))

    async def read_file(self, key):
        if (data := await self._call(lambda: self._files.get(f"{self._prefix}/{key}"))) is None:
            raise UnavailableError(f"{key} is absent")
        return data

    async def list_names(self, directory):
        start = f"{self._prefix}/{directory}/"
        return await self._call(lambda: [key.removeprefix(start) for key in self._files if key.startswith(start)])

    async def delete_files(self, keys):
        await self._call(lambda: [self._files.pop(f"{self._prefix}/{key}", None) for key in keys])

    async def _call(self, apply_call):
        cluster = current_cluster.get()
        await cluster.delay_call()
        result = apply_call()
        await cluster.delay_call()
        return result


class SimulatedCluster:
    def __init__(self, run, hosts, mode):
        """`mode` is "found", "replace", "moved" or "start", which is a start of a raw copy without a flag."""
        self._run, self.hosts, self._mode = run, hosts, mode
        self._lease_seconds = run.random.choice([0.5, 5, 20])
        self.is_cut_off = run.random.random() < 0.3
        self.erasure_ids, self.acknowledgment_time, self.incarnation = set(), None, None
        self.start_time = self.lease_end_time = None
        self.claim_keys, self._stall_end_time = set(), 0

    def record_claim(self, key):
        if self._mode == "start":
            raise ViolationError("fenced by a start", f"{self.hosts} has written {key}")
        # A replacement is likeliest while its original is unreachable, perhaps for longer than the wait.
        for other in self._run.clusters if key not in self.claim_keys and get_time() < FAULT_SECONDS else ():
            if other is not self and other.is_cut_off and self._run.random.random() < 0.5:
                other._stall_end_time = self._run.random.uniform(get_time(), FAULT_SECONDS)
        self.claim_keys.add(key)

    async def delay_call(self):
        generator = self._run.random
        await asyncio.sleep(generator.uniform(0, MAX_CALL_SECONDS / 2) * generator.choice([0.05, 0.05, 1]))
        await asyncio.sleep(max(self._stall_end_time - get_time(), 0))
        if self.is_cut_off and get_time() < FAULT_SECONDS and generator.random() < 0.02:
            if generator.random() < 0.5:
                raise UnavailableError("the archive did not answer")
            await asyncio.sleep(generator.uniform(0, 30))

    async def run_cluster(self, delay_seconds):
        current_cluster.set(self)
        await asyncio.sleep(delay_seconds)
        settings = create_settings("/archive", self.hosts, is_moved=self._mode == "moved")
        settings = self._run.set_lease(settings, self._lease_seconds)
        disks = Disks(settings) if self._mode in ("found", "replace") else self._run.backup.take_snapshot(settings)
        with contextlib.suppress(ClusterReplacedError, ConflictError, IdentityConflictError):
            if self._mode == "replace":
                await self._repeat_call(lambda: disks.restore_backup(self._run.backup, "replace"))
            await self._repeat_call(lambda: self._start(disks))
            await self._lead(disks)

    async def _repeat_call(self, call):
        while True:
            try:
                return await call()
            except (ClusterReplacedError, IdentityConflictError):
                raise
            except UnavailableError:
                await asyncio.sleep(1)

    async def _find_archives(self, client):
        if (search := await client.find_archives()).error:
            raise UnavailableError(search.error)
        return search

    async def _start(self, disks):
        """These are the steps of `RollbackGuard.check_state`."""
        client = disks.client
        search = await self._find_archives(client)
        if await claim_archives(client, search, is_at_rest=True):
            search = await self._find_archives(client)
        for archive in search.archives:
            self.erasure_ids |= {item.status.id async for page in archive.iterate_erasures(1, 1) for item in page}
        await client.open_claimed_archive()
        self.incarnation, self.start_time, self.lease_end_time = client.incarnation, get_time(), float("inf")

    def _start_monitor(self, client):
        def stop_grants(error):
            self.lease_end_time = min(self.lease_end_time, get_time() + MAX_REFUSAL_SECONDS + self._lease_seconds)

        # This clock shows no gap. `PausedCluster` has one that does.
        monitor = ReplacementMonitor(client, lambda: False, PauseDetector(lambda: 0))
        self._run.tasks.append(asyncio.create_task(monitor.run_checks(stop_grants)))
        return monitor

    async def _lead(self, disks):
        monitor = self._start_monitor(disks.client)
        session = ArchiveSession(disks.client)
        # A leader that is idle makes no call, so only the periodic check ends its leases.
        max_pause_seconds = self._run.random.choice([0.5, 5, 40])
        while not monitor.replacement:
            if session.archive is None:
                await session.execute_command(events.AppendToArchive(LedgerHead(), 0, [], 0, b""))
                continue
            self._run.backup = self._run.backup or disks.take_snapshot()
            self._run.has_backup.set()
            self.erasure_ids.add(erasure_id := f"{self.hosts}-{len(self.erasure_ids)}")
            command = events.ArchiveFinishedErasures([ErasureDetails(ErasureStatus(erasure_id, 1, 1, 0), [])])
            if isinstance(await session.execute_command(command), events.ArchiveUpdated):
                self.acknowledgment_time = get_time()
                self._run.acknowledgments.append((erasure_id, self.acknowledgment_time, self.incarnation))
            await asyncio.sleep(self._run.random.uniform(0, max_pause_seconds))


class PausedCluster(SimulatedCluster):
    """It reaches the archive, but all its processes are paused for any length of time."""

    def __init__(self, run, hosts, mode):
        super().__init__(run, hosts, mode)
        self.is_cut_off = False
        self._grantor_stall_end_time = 0
        self._is_refused = False

    async def _sleep(self, seconds, is_grantor):
        await asyncio.sleep(seconds)
        while (end_time := self._grantor_stall_end_time if is_grantor else self._stall_end_time) > get_time():
            await asyncio.sleep(end_time - get_time() + 1e-6)

    async def delay_call(self):
        await self._sleep(self._run.random.uniform(0, MAX_CALL_SECONDS / 4), is_grantor=False)

    def _start_monitor(self, client):
        self.lease_end_time = get_time()
        self._controller_pauses, self._grantor_pauses = PauseDetector(get_time), PauseDetector(get_time)
        self._grantor_pauses.allowed_seconds = self._run.allowed_seconds
        self._monitor = ReplacementMonitor(client, lambda: False, self._controller_pauses)
        coroutines = self._pause_repeatedly(), self._follow_clock(), self._grant_leases(), self._poll_controller()
        self._run.tasks += map(asyncio.create_task, (*coroutines, self._monitor.run_checks(lambda error: None)))
        return self._monitor

    async def _pause_repeatedly(self):
        generator = self._run.random
        while get_time() < FAULT_SECONDS:
            await self._sleep(generator.uniform(0, generator.choice([0.5, 10])), is_grantor=False)
            end_time = get_time() + generator.uniform(0, generator.choice([1, 6, 40 + self._run.allowed_seconds]))
            self._stall_end_time = self._grantor_stall_end_time = end_time
            # The machines do not resume at the same instant.
            self._stall_end_time += generator.choice([0, generator.uniform(0, 0.4)])

    async def _follow_clock(self):
        while not self._is_refused:
            await self._sleep(READ_INTERVAL_SECONDS, is_grantor=False)
            self._controller_pauses.read_time()

    async def _grant_leases(self):
        while not self._is_refused:
            if (seconds := self._lease_seconds - self._grantor_pauses.get_excess_seconds()) > 0:
                self.lease_end_time = max(self.lease_end_time, get_time() + seconds)
            await self._sleep(READ_INTERVAL_SECONDS, is_grantor=True)

    async def _poll_controller(self):
        while not self._is_refused:
            start_time = self._grantor_pauses.read_time()
            await self._sleep(self._run.random.uniform(0, MAX_REFUSAL_SECONDS / 2), is_grantor=False)
            is_refused, unchecked_seconds = self._monitor.replacement, self._controller_pauses.get_unchecked_seconds()
            await self._sleep(self._run.random.uniform(0, MAX_REFUSAL_SECONDS / 2), is_grantor=True)
            self._is_refused = is_refused
            self._grantor_pauses.record_check(start_time, unchecked_seconds)


class StarvedCluster(PausedCluster):
    """Each pause is above the timeout of a check, and each run between two is below it."""

    async def _pause_repeatedly(self):
        generator = self._run.random
        max_running_seconds, max_paused_seconds = generator.choice([0.3, 1, 3]), generator.choice([4, 16])
        while get_time() < 2 * FAULT_SECONDS:
            await self._sleep(generator.uniform(0, max_running_seconds), is_grantor=False)
            self._stall_end_time = self._grantor_stall_end_time = get_time() + generator.uniform(3, max_paused_seconds)


class ReplacementRun:
    def __init__(self, seed, original_class=SimulatedCluster, allowed_seconds=0):
        """`allowed_seconds` is the original's `GrantorUpdate.allowed_unchecked_seconds`."""
        self._original_class, self.allowed_seconds = original_class, allowed_seconds
        self.random = random.Random(seed)
        self.files, self.acknowledgments, self.clusters, self.tasks = {}, [], [], []
        self.backup, self.has_backup = None, asyncio.Event()

    def open_files(self, location, prefix):
        return SimulatedFiles(self.files, prefix)

    @staticmethod
    def set_lease(settings, lease_seconds):
        config = settings.config
        return replace(settings, config=replace(config, serving=replace(config.serving, lease_seconds=lease_seconds)))

    def run_scenario(self):
        with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
            runner.run(self._run_clusters())
        self._check_history()

    def _add_cluster(self, hosts, mode, delay_seconds):
        self.clusters.append((self._original_class if mode == "found" else SimulatedCluster)(self, hosts, mode))
        self.tasks.append(asyncio.create_task(self.clusters[-1].run_cluster(delay_seconds)))

    async def _run_clusters(self):
        self._add_cluster("abc", "found", 0)
        await self.has_backup.wait()
        # With the first value, the claimants list before any of them has written.
        max_delay_seconds = self.random.choice([0.2, 5, 40])
        modes = ["replace", self.random.choice(["replace", "moved"]), self.random.choice(["replace", "moved", "start"])]
        for hosts, mode in zip(("def", "ghi", "jkl"), modes, strict=True):
            self._add_cluster(hosts, mode, self.random.uniform(0, max_delay_seconds))
        await asyncio.sleep(RUN_SECONDS)
        for task in self.tasks:
            if task.done():
                task.result()

    def _check_history(self):
        for cluster in (cluster for cluster in self.clusters if cluster.start_time is not None):
            for erasure_id, acknowledgment_time, incarnation in self.acknowledgments:
                if erasure_id in cluster.erasure_ids:
                    continue
                if cluster.incarnation > incarnation:
                    raise ViolationError("lost erasure", f"{cluster.hosts} lacks {erasure_id}")
                if cluster.lease_end_time > acknowledgment_time and not cluster.is_cut_off:
                    raise ViolationError("stale prediction", f"{cluster.hosts} serves the user of {erasure_id}")
        highest_key = max(key for key in self.files if "/claims/" in key)
        (survivor,) = (cluster for cluster in self.clusters if highest_key in cluster.claim_keys)
        if (survivor.acknowledgment_time or 0) < FAULT_SECONDS:
            raise ViolationError("no survivor", f"{survivor.hosts} has the claim {highest_key}, and does not lead")
