"""Runs the real leader in simulated time, with latencies, trainers, and one predictor whose sums share a processor.

It prints the erasures' median and p99 times, the share of shards voting, the leader's real CPU time and the stages.
The defaults resemble the `wide` profile. The journal's figures are from a draft with other random draws.
"""

import argparse
import heapq
import itertools
import random
import time
from collections import defaultdict, deque
from functools import partial

import msgspec
import numpy as np

from expunge import formats, protocol
from expunge.config import ClusterConfig, Config, EnsembleConfig, NodeConfig, TrainingConfig
from expunge.control import events
from expunge.control.leader.term import Leader
from expunge.control.machine import ControlMachine
from expunge.control.state.deltas import apply_page_deltas
from expunge.control.state.entities import ShardRecord, get_shard_key
from expunge.control.versions.announced_voters import ReceivedAnnouncement

# Each flag's default and help. Durations are seconds, and rates are for each second.
FLAGS = {
    "shards": (1024, "shard count"),
    "nodes": (63, "node count"),
    "slots": (138, "trainer slots"),
    "job": (0.25, "duration of a retrain from nothing, with its overhead"),
    "compute": (0.0, "above 0, a retrain holds its trainer's core for this long"),
    "latency": (0.0, "with --compute, the duration of its reads and writes"),
    "slices": (0.0, "with --compute, the share of the slices that a wave's job trains; 0: by its duration"),
    "spread": (0.0, "with --compute, the standard deviation of the logarithm of a node's speed"),
    "slow_nodes": (0, "with --compute, this many nodes take 1.7 to 2.4 times as long"),
    "noise": (0.0, "with --compute, the standard deviation of the logarithm of a job's speed"),
    "contention": (0.0, "with --compute, the share of a job's duration that is due to the node's other jobs"),
    "hop": (0.0, "with --compute, the mean delay of a message between a trainer and the leader"),
    "rewrite": (0.6, "duration of a rewrite"),
    "records": (5000.0, "rate of records"),
    "batches": (5.0, "rate of batches"),
    "erasures": (2.0, "rate of single erasures"),
    "wave": (0, "ids of a wave"),
    "wave_at": (12.0, "start of the wave"),
    "sum_base": (0.2, "processor time of a whole sum"),
    "sum_change": (0.002, "the same for each of up to 512 changed voters"),
    "delta": (0.0, "above 0, the duration of a load that changes up to 8 voters"),
    "commit": (0.01, "duration of a commit"),
    "commit_rate": (50e6, "bytes of a commit"),
    "archive": (0.03, "duration of a write to the archive"),
    "cpu": (0.0, "this multiple of the leader's CPU time delays it"),
    "seconds": (40.0, "simulated time"),
    "seed": (0, "seed"),
}
RECORD_COUNT, SLICE_COUNT, REQUEST_ID_COUNT = 290_000, 36, 100_000
INGEST_JOB_SECONDS, STEP_SECONDS, WARM_UP_SECONDS = 0.06, 0.004, 3


def create_reference(key):
    return formats.ObjectReference(key, 1, bytes(32))


def create_model(shard_index, attempt_id, sequence=0, batch_number=0):
    reference = create_reference(f"shard-{shard_index}/{attempt_id}-model")
    return formats.ModelReference(reference, bytes(32), sequence, batch_number, RECORD_COUNT, 7)


def count_changes(voters, other_voters):
    return len({shard_index for shard_index, _ in voters ^ other_voters})


class Cluster:
    def __init__(self, options):
        self.options, self.now, self.cpu_seconds = options, 0.0, 0.0
        self._random, self._generator = random.Random(options.seed), np.random.default_rng(options.seed)
        self._timers, self._numbers = [], itertools.count()
        self._nodes = tuple(NodeConfig(f"node-{index}") for index in range(options.nodes))
        config = Config(
            EnsembleConfig(shard_count=options.shards),
            training=TrainingConfig(audit_interval_seconds=0),
            cluster=ClusterConfig(self._nodes),
        )
        fields = {"record_count": RECORD_COUNT, "slice_count": SLICE_COUNT, "full_training_seconds": 0.7 * options.job}
        stored = {
            get_shard_key(index): msgspec.msgpack.encode(
                ShardRecord(index, create_reference("manifest"), create_model(index, 0), **fields)
            )
            for index in range(options.shards)
        }
        self.machine = ControlMachine(config, stored, 1, 0, 0)
        self._leader = Leader(self.machine, b"")
        self._commit_number, self._feed_cursor, self._archived = 1, 0, (0, 0)
        self._busy_time, self._is_tick_due = 0.0, False
        self._started_attempts, self._sent_times = set(), {}
        # By trainer id, the jobs that have read their inputs. The first computes.
        self._core_queues = defaultdict(deque)
        # The attempts whose cancellation has not reached their trainer, and by node name the jobs that compute.
        self._uncancelled_attempts, self._computing_counts = set(), defaultdict(int)
        self.computed_job_count = 0
        self._slowdowns = {node.name: self._random.lognormvariate(0, options.spread) for node in self._nodes}
        self._slowdowns |= {node.name: self._random.uniform(1.7, 2.4) for node in self._nodes[: options.slow_nodes]}
        # By shard index, when the wave's first job has finished.
        self.wave_job_times = {}
        # By the kind of an erasure and its state.
        self.durations, self.voting_shares = defaultdict(list), []

    def call_later(self, seconds, function, *arguments):
        heapq.heappush(self._timers, (self.now + seconds, next(self._numbers), function, arguments))

    def repeat_call(self, function, get_interval_seconds):
        function()
        self.call_later(get_interval_seconds(), self.repeat_call, function, get_interval_seconds)

    def run_until(self, end_time):
        while self._timers[0][0] < end_time:
            self.now, _, function, arguments = heapq.heappop(self._timers)
            function(*arguments)

    def start_load(self):
        options, draw_interval = self.options, self._random.expovariate
        self.repeat_call(self._send_heartbeats, lambda: 0.25)
        self.repeat_call(self._send_tick, lambda: 0.02)
        if options.erasures:
            self.call_later(4, self.repeat_call, partial(self._erase_ids, 1), partial(draw_interval, options.erasures))
        if options.records:
            self.call_later(3, self.repeat_call, self._open_ingest, partial(draw_interval, options.batches))
        for index in range(-(-options.wave // REQUEST_ID_COUNT)):
            id_count = min(options.wave, REQUEST_ID_COUNT)
            self.call_later(options.wave_at + 0.03 * index, self._erase_ids, id_count, options.wave_at)

    def send_request(self, request, handle_reply=None):
        self._send_event(events.RequestReceived(request, handle_reply))

    def _send_tick(self):
        self._is_tick_due = False
        self._send_event(events.Tick(False))

    def _send_event(self, event):
        if self.now < self._busy_time:
            self.call_later(self._busy_time - self.now + 1e-9, self._send_event, event)
            return
        if isinstance(event, events.Committed):
            self._observe_commit()
        start_seconds = time.thread_time()
        commands = self._leader.handle_event(event, events.ClockReading(self.now, self.now))
        self.cpu_seconds += (seconds := time.thread_time() - start_seconds)
        self._busy_time = self.now + (delay_seconds := seconds * self.options.cpu)
        for command in commands:
            if not isinstance(command, events.SendReply):
                duration_seconds, result = self._execute_command(command)
                self.call_later(delay_seconds + duration_seconds, self._send_event, result)
            elif command.caller:
                self.call_later(delay_seconds + 0.001, command.caller, command.result)
        if self._leader.needs_iteration and not self._is_tick_due:
            self._is_tick_due = True
            self.call_later(delay_seconds + 0.0005, self._send_tick)

    def _execute_command(self, command):
        """Return its duration and its result."""
        match command:
            case events.Commit(changes):
                self._commit_number += 1
                size = sum(len(key) + len(value or b"") for key, value in (changes.state | changes.serving).items())
                return self.options.commit + size / self.options.commit_rate, events.Committed(self._commit_number)
            case events.AppendEntry(entry):
                size = sum(len(erasure.tombstones) for erasure in entry.erasures)
                return 0.004 + size / 128e6, events.EntryAppended(formats.LedgerHead(entry.sequence))
            case events.WriteWatermark():
                return 0.004, events.WatermarkWritten(command.commit_number)
            case events.ReadFinishedErasures():
                return 0.002, events.FinishedErasuresRead(command.lookup_id, {})
            case events.StoreFinishedErasures():
                return 0.01, events.FinishedErasuresStored([item.status.id for item in command.erasures])
            case events.StoreVersionHistory():
                return 0.01, events.VersionHistoryStored(command.history.version)
        sequence = command.head.sequence if isinstance(command, events.AppendToArchive) else 0
        self._archived = max(self._archived[0], sequence), max(self._archived[1], getattr(command, "version", 0))
        return self.options.archive, events.ArchiveUpdated(command, *self._archived)

    def _observe_commit(self):
        trainers, erasures = self.machine.trainers, self.machine.erasures
        attempt_ids = set(trainers.list_open_attempt_ids())
        for attempt_id in sorted(attempt_ids - self._started_attempts):
            self._uncancelled_attempts.add(attempt_id)
            self._start_job(*trainers.get_attempt(attempt_id))
        for attempt_id in sorted(self._started_attempts - attempt_ids):
            self.call_later(self._draw_hop_seconds(), self._uncancelled_attempts.remove, attempt_id)
        self._started_attempts = attempt_ids
        for status in erasures.read_feed(self._feed_cursor):
            kind = "wave" if status.id_count > 1 else "single"
            self.durations[kind, status.get_state()].append(self.now - self._sent_times[status.id])
        self._feed_cursor = erasures.get_feed_cursor()

    def _start_job(self, shard, attempt):
        options, job, draw_factor = self.options, attempt.job, self._random.uniform
        if job.kind == "rewrite" or not shard.untrained:
            seconds = (options.rewrite if job.kind == "rewrite" else INGEST_JOB_SECONDS) * draw_factor(0.9, 1.1)
        elif options.compute:
            self.call_later(self._draw_hop_seconds() + options.latency / 3, self._queue_job, shard, attempt)
            return
        else:
            is_wave = shard.untrained[-1].record.status.id_count > 1
            seconds = options.job * (1 if is_wave else draw_factor(0.4, 1)) * draw_factor(0.9, 1.1)
        self.call_later(seconds, self._finish_job, shard, job)

    def _draw_hop_seconds(self):
        return self._random.expovariate(1) * self.options.hop

    def _queue_job(self, shard, attempt):
        (queue := self._core_queues[attempt.trainer_id]).append((shard, attempt))
        if len(queue) == 1:
            self._compute_job(queue, 0)

    def _compute_job(self, queue, done_share, job_slowdown=1):
        """A job computes in four steps, before each of which it notices its cancellation."""
        options, (shard, attempt) = self.options, queue[0]
        node_name = self.machine.trainers.trainers[attempt.trainer_id].node_name
        if not done_share:
            job_slowdown = self._random.lognormvariate(0, options.noise)
            self._computing_counts[node_name] += 1
        if done_share < 1 and attempt.job.attempt_id in self._uncancelled_attempts:
            idle_share = max(0, 1 - self._computing_counts[node_name] * options.nodes / options.slots)
            slowdown = self._slowdowns[node_name] * job_slowdown * (1 - options.contention * idle_share)
            seconds = options.compute / 4 * slowdown * self._random.uniform(0.6, 1.4)
            self.computed_job_count += 1 / 4
            self.call_later(seconds, self._compute_job, queue, done_share + 1 / 4, job_slowdown)
            return
        self._computing_counts[node_name] -= 1
        if done_share == 1 and not attempt.job.is_pipelined:
            announcement = protocol.AnnounceJobEnd(attempt.job.attempt_id)
            self.call_later(self._draw_hop_seconds(), self.send_request, announcement)
        if done_share == 1:
            self.call_later(2 / 3 * options.latency + self._draw_hop_seconds(), self._finish_job, shard, attempt.job)
        queue.popleft()
        if queue:
            self._compute_job(queue, 0)

    def _finish_job(self, shard, job):
        if job.attempt_id not in self._started_attempts:
            return
        snapshot, index, sequence = job.snapshot, shard.record.index, job.snapshot.erasure_sequence
        report = partial(
            protocol.FinishShardJob, job.attempt_id, snapshot.ledger_head, create_reference("manifest"), RECORD_COUNT
        )
        if job.kind == "rewrite":
            self.send_request(report(False))
            return
        statuses = [erasure.record.status for erasure in shard.untrained if erasure.sequence <= sequence]
        results = tuple(
            formats.ShardResult(status.id, index, 3, bytes(4 * max(1, status.id_count // self.options.shards)), 0)
            for status in statuses
        )
        model = create_model(index, job.attempt_id, sequence, snapshot.batch_number)
        if sum(status.id_count for status in statuses) >= self.options.wave > 0:
            self.wave_job_times.setdefault(index, self.now - self.options.wave_at)
        share = self.options.slices or self.options.compute / shard.full_training_seconds or 1
        trained_count = max(1, round(SLICE_COUNT * share))
        has_erased_records = bool(shard.unclean) and shard.unclean[0].sequence <= sequence
        self.send_request(report(has_erased_records, model, results, SLICE_COUNT, trained_count))

    def _send_heartbeats(self):
        machine, nodes = self.machine, self._nodes
        for index in range(self.options.slots):
            machine.trainers.record_poll(protocol.PollJobs(str(index), nodes[index % len(nodes)].name, []), self.now)
        for node in nodes:
            member = machine.membership.record_poll(protocol.PollSweep(node, node.name), self.now)
            member.swept_round = machine.purge.round - 1
        self.voting_shares.append(machine.versions.voter_count / self.options.shards)

    def _draw_shard_indexes(self, count):
        return self._generator.integers(self.options.shards, size=count, dtype=np.uint16)

    def _erase_ids(self, id_count, sent_time=None):
        erasure_id = f"{next(self._numbers):032x}"
        sent_time = self._sent_times[erasure_id] = sent_time or self.now

        def retry_refusal(reply):
            if isinstance(reply, Exception):
                self.call_later(0.1, self._erase_ids, id_count, sent_time)

        tombstones, indexes = self._generator.bytes(32 * id_count), self._draw_shard_indexes(id_count).tobytes()
        request = protocol.ErasureRequest(erasure_id, 0, tombstones, indexes)
        self.send_request(protocol.SubmitErasures([request]), retry_refusal)

    def _open_ingest(self):
        record_count = int(self.options.records / self.options.batches)

        def commit_batch(attempt):
            batch = formats.BatchObject(create_reference(f"batches/{attempt.attempt_id}-batch"), 1, bytes(32))
            indexes, prefixes = (
                np.unique(self._draw_shard_indexes(record_count)),
                self._generator.bytes(4 * record_count),
            )
            request = protocol.CommitBatch(attempt.attempt_id, batch, {0: indexes.tobytes()}, False, prefixes)
            self.call_later(0.02, self.send_request, request)

        self.send_request(protocol.OpenIngest(), commit_batch)


class Predictor:
    """Follows `EnsembleLoader`: two versions, the latest announcement and a small one beside it load at once."""

    def __init__(self, cluster):
        self._cluster, self._options = cluster, cluster.options
        self._pages, self._voters, self._served_voters, self._announced_changes = {}, frozenset(), frozenset(), {}
        self._known_version = self._active_version = self._applied_version = self._poll_number = 0
        self._known_prefetch_number = self._loaded_prefetch_number = self._version_load_count = 0
        self._loaded_versions, self._cached_sums, self._pending_versions = [], [], {}
        # By voters: the remaining processor time, and the functions that wait for the sum.
        self._running_sums = {}
        self._announcement, self._is_prefetching, self._is_prefetching_fence = None, False, False
        self._received = ReceivedAnnouncement()
        self._send_poll()
        cluster.repeat_call(self._advance_sums, lambda: STEP_SECONDS)

    def _send_poll(self):
        self._poll_number += 1
        poll = protocol.PollVersion(
            predictor_id="predictor",
            number=self._poll_number,
            node_name="node-0",
            known_version=self._known_version,
            known_active_version=self._active_version,
            applied_version=self._applied_version,
            loaded_versions=tuple(self._loaded_versions),
            has_lease=self._applied_version > 0,
            known_prefetch_number=self._known_prefetch_number,
            loaded_prefetch_number=self._loaded_prefetch_number,
        )
        self._cluster.call_later(
            0.001, self._cluster.send_request, poll, partial(self._handle_update, poll, self._pages)
        )

    def _handle_update(self, poll, pages, update):
        if poll.number != self._poll_number:
            return
        self._active_version = update.active_version
        update = self._received.restore_omitted_voters(update)
        self._received.record_announcement(update)
        if update.header.version > self._known_version:
            self._pages, self._known_version = pages | apply_page_deltas(pages, update), update.header.version
            voters = ((index, item.key) for page in self._pages.values() for index, item in page.voters.items())
            self._voters = self._pending_versions[self._known_version] = frozenset(voters)
        self._start_version_loads()
        if update.prefetch_number != self._known_prefetch_number:
            self._known_prefetch_number, changes = update.prefetch_number, update.announced_voters
            changes = {index: self._announced_changes[index] for index in update.repeated_indexes} | changes
            new_changes = dict(changes.items() - self._announced_changes.items())
            has_earlier_changes = self._is_prefetching or len(new_changes) < len(changes)
            if has_earlier_changes and not self._is_prefetching_fence and 0 < len(new_changes) <= 4:
                self._is_prefetching_fence = True
                self._load_sum(self._apply_changes(new_changes), partial(setattr, self, "_is_prefetching_fence", False))
            self._announced_changes, self._announcement = (
                changes,
                (update.prefetch_number, self._apply_changes(changes)),
            )
            if not self._is_prefetching:
                self._load_announcement()
        self._apply_version()

    def _apply_changes(self, changes):
        kept_voters = [item for item in self._voters if item[0] not in changes]
        return frozenset([*kept_voters, *((index, voter.reference.key) for index, voter in changes.items() if voter)])

    def _apply_version(self):
        versions = (item for item in self._loaded_versions if item <= self._active_version)
        self._applied_version = max([self._applied_version, *versions])
        self._loaded_versions = [item for item in self._loaded_versions if item > self._applied_version][-3:]
        self._send_poll()

    def _start_version_loads(self):
        for version in sorted(self._pending_versions):
            voters = self._pending_versions.get(version)
            if version not in (self._known_version, self._active_version):
                self._pending_versions.pop(version, None)
            elif voters is not None and (voters in self._cached_sums or self._version_load_count < 2):
                self._version_load_count += 1
                self._load_sum(self._pending_versions.pop(version), partial(self._finish_version, version, voters))

    def _finish_version(self, version, voters):
        self._served_voters, self._version_load_count = voters, self._version_load_count - 1
        self._loaded_versions.append(version)
        self._apply_version()
        self._start_version_loads()

    def _load_announcement(self, loaded_number=0):
        if loaded_number:
            self._loaded_prefetch_number = loaded_number
            self._send_poll()
        announcement, self._announcement = self._announcement, None
        self._is_prefetching = announcement is not None
        if announcement:
            self._load_sum(announcement[1], partial(self._load_announcement, announcement[0]))

    def _load_sum(self, voters, finish):
        options = self._options
        add_changes = partial(self._cluster.call_later, options.delta, self._finish_sum, voters, [finish])
        near_sums = [item for item in self._running_sums if options.delta and count_changes(voters, item) <= 8]
        if voters in self._cached_sums:
            finish()
        elif voters in self._running_sums:
            self._running_sums[voters][1].append(finish)
        elif (
            options.delta
            and min(count_changes(voters, item) for item in [*self._cached_sums, self._served_voters]) <= 8
        ):
            add_changes()
        elif near_sums:
            self._running_sums[near_sums[0]][1].append(add_changes)
        else:
            change_count = min((count_changes(voters, item) for item in self._cached_sums), default=0)
            self._running_sums[voters] = [options.sum_base + options.sum_change * min(change_count, 512), [finish]]

    def _advance_sums(self):
        sums = list(self._running_sums.items())
        for voters, state in sums:
            state[0] -= STEP_SECONDS / len(sums)
            if state[0] <= 0:
                self._finish_sum(voters, self._running_sums.pop(voters)[1])

    def _finish_sum(self, voters, callbacks):
        self._cached_sums = [*self._cached_sums, voters][-4:]
        for callback in callbacks:
            callback()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, (default, help_text) in FLAGS.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default, help=help_text)
    options = parser.parse_args()
    cluster = Cluster(options)
    Predictor(cluster)
    cluster.start_load()
    cluster.run_until(WARM_UP_SECONDS)
    cluster.cpu_seconds = 0
    cluster.run_until(options.seconds)
    for (kind, state), seconds in sorted(cluster.durations.items()):
        print(kind, state, "median, p99, maximum:", np.percentile(seconds, [50, 99, 100]).round(2))
    if times := list(cluster.wave_job_times.values()):
        print("wave jobs, half, 90%, last:", np.percentile(times, [50, 90, 100]).round(2))
    core_count = cluster.cpu_seconds / (options.seconds - WARM_UP_SECONDS)
    print(f"voting {np.mean(cluster.voting_shares):.3f}, cores {core_count:.3f}")
    print({name: count for name, count in cluster.machine.dispatcher.started_job_counts.items() if count})
    totals = [total for total in cluster.machine.erasures.stages.list_totals() if total.count]
    print({f"{total.kind} {total.stage}": round(1000 * total.seconds / total.count) for total in totals})


if __name__ == "__main__":
    main()
