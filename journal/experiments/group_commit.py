"""Prints the leader's CPU time, keys and bytes for each step from a wave's last report until `retrained`.

The real state machine and commit log run without I/O. The last `--models` of 4,096 shards are one group.
"""

import argparse
import asyncio
import contextlib
import cProfile
import gc
import random
import sys
import time
from collections import defaultdict
from pathlib import Path

import msgspec

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from expunge import formats, protocol
from expunge.config import ClusterConfig, Config, EnsembleConfig, NodeConfig, TrainingConfig
from expunge.control.loading import StateLoader
from expunge.control.machine import ControlMachine
from expunge.control.state.entities import ShardRecord, get_shard_key
from expunge.recovery.ledger_merge import compute_head
from expunge.storage.compression import compress_bytes
from expunge.storage.metadata.commit_log import CommitLog, Position

SHARD_COUNT, NODE_COUNT, SLOT_COUNT, REQUEST_COUNT, REQUEST_ID_COUNT = 4096, 48, 384, 10, 50_000


def create_reference(shard_index, name):
    key = f"shard-{shard_index}/{random.getrandbits(44)}-{name}"
    return formats.ObjectReference(key, 262_144, random.randbytes(32), f"node-{shard_index % NODE_COUNT}")


def create_model(shard_index, sequence):
    reference = create_reference(shard_index, "model")
    return formats.ModelReference(reference, random.randbytes(32), sequence, 0, 250_000, random.getrandbits(63))


class CountingStore:
    write_count = byte_count = 0

    async def compare_and_write(self, expected_values, writes, deleted_ranges=()):
        self.write_count += 1
        self.byte_count += sum(len(value or b"") for value in writes.values())
        return True


class Wave:
    def __init__(self, profiler):
        nodes = tuple(NodeConfig(f"node-{index}") for index in range(NODE_COUNT))
        training = TrainingConfig(audit_interval_seconds=0)
        config = Config(EnsembleConfig(shard_count=SHARD_COUNT), training=training, cluster=ClusterConfig(nodes))
        fields = {"record_count": 250_000, "slice_count": 36, "full_training_seconds": 0.1}
        stored = {
            get_shard_key(index): msgspec.msgpack.encode(
                ShardRecord(index, create_reference(index, "manifest"), create_model(index, 0), **fields)
            )
            for index in range(SHARD_COUNT)
        }
        self.machine, self.standby = ControlMachine(config, stored, 1, 0, 0), StateLoader(config, b"")
        self.log, self.now, self.poll_number = CommitLog(CountingStore(), Position(b"leader", 1)), 0.0, 0
        self.figures, self._profiler, self.loaded_number = defaultdict(float), profiler, 0
        self.machine.archive.record_write(10**9, 10**9)

    @contextlib.contextmanager
    def time_step(self, name):
        start_seconds = time.thread_time()
        with self._profiler if self._profiler and name.startswith("last") else contextlib.nullcontext():
            yield
        self.figures[f"{name}, ms"] += 1000 * (time.thread_time() - start_seconds)

    async def run_iteration(self, phase, requests=(), entry=None):
        machine, store = self.machine, self.log.store
        self.now += 0.01
        machine.start_iteration(self.now, self.now)
        for index in range(SLOT_COUNT):
            machine.handle_request(protocol.PollJobs(str(index), f"node-{index % NODE_COUNT}", []))
        if entry:
            machine.admit_entry(entry, compute_head(entry))
        with self.time_step("all reports"):
            for request in requests:
                machine.handle_request(request)
        version, store.write_count, store.byte_count = machine.versions.header.version, 0, 0
        with self.time_step(f"{phase}: finish_iteration"):
            changes = machine.finish_iteration()
        with self.time_step(f"{phase}: commit"):
            await self.log.commit(changes)
        with self.time_step(f"{phase}: handle_commit"):
            machine.handle_commit(self.log.position.commit_number, self.now)
        with self.time_step(f"standby, {phase}"):
            self.standby.apply_changes(changes.state)
        machine.handle_watermark(self.log.position.commit_number)
        self.figures[f"{phase}: versions"] += machine.versions.header.version - version
        self.figures[f"{phase}: keys"] += len(changes.state)
        self.figures[f"{phase}: stored kB"] += store.byte_count / 1000
        if changes.state and store.write_count > 1:
            self.figures[f"{phase}: further transactions"] += store.write_count - 1
        self.poll_version(phase)

    def poll_version(self, phase):
        activation = self.machine.activation
        known_version = getattr(self, "known_version", 0)
        poll = protocol.PollVersion(
            predictor_id="predictor",
            number=self.poll_number,
            node_name="node-0",
            known_version=known_version,
            known_active_version=activation.active_version,
            applied_version=known_version,
            has_lease=True,
            known_prefetch_number=getattr(self, "known_number", 0),
            loaded_prefetch_number=self.loaded_number,
        )
        self.poll_number += 1
        self.machine.record_serving_poll(poll, self.now)
        with self.time_step(f"{phase}: reply to a predictor"):
            self.machine.advance_serving(self.now)
            data = msgspec.msgpack.encode(update := activation.answer_poll(poll, [], True, self.now))
        self.known_version, self.known_number = update.header.version, update.prefetch_number
        self.figures[f"{phase}: kB to each node"] += len(data) / 1000

    def create_report(self, shard, job):
        index, snapshot = shard.record.index, job.snapshot
        model = create_model(index, snapshot.erasure_sequence)
        results = tuple(
            formats.ShardResult(item.record.status.id, index, 60, random.choice(MATCH_COUNTS), 0, model.weights_digest)
            for item in shard.untrained
        )
        manifest = create_reference(index, "manifest")
        report = protocol.FinishShardJob(
            job.attempt_id, snapshot.ledger_head, manifest, 1, True, model, results, 36, 36
        )
        return msgspec.msgpack.decode(msgspec.msgpack.encode(report), type=protocol.FinishShardJob)

    async def finish_jobs(self, count):
        while count:
            running = [item for item in self.machine.trainers.attempts.running.items() if item[1].untrained][:count]
            count -= len(running)
            reports = [self.create_report(shard, attempt.job) for attempt, shard in running]
            await self.run_iteration("earlier", reports)

    async def run_wave(self, model_count):
        machine = self.machine
        for _ in range(3):
            await self.run_iteration("earlier")
        indexes = b"".join(random.randrange(SHARD_COUNT).to_bytes(2, "little") for _ in range(REQUEST_ID_COUNT))
        erasures = [
            formats.LedgerErasure(random.randbytes(16).hex(), 0, bytes(32 * REQUEST_ID_COUNT), indexes)
            for _ in range(REQUEST_COUNT)
        ]
        await self.run_iteration("earlier", entry=formats.LedgerEntry(1, 1, b"", 1, b"", erasures))
        await self.finish_jobs(SHARD_COUNT - model_count)
        while machine.trainers.attempts.count_results():
            self.loaded_number = self.known_number
            await self.run_iteration("earlier")
        # The next group waits until the wave's last job.
        advance_models, machine.publisher.advance_models = machine.publisher.advance_models, lambda *_: None
        await self.finish_jobs(model_count)
        machine.publisher.advance_models, machine.publisher._load_seconds = advance_models, 0.5
        while machine.erasures.untrained_shards:
            await self.run_iteration("last group")
        while machine.erasures.unretrained and self.now < 60:
            await self.run_iteration("last, the report")
            with self.time_step("last, the report: archive records"):
                if records := machine.erasures.list_uncopied_records(100):
                    data = compress_bytes(msgspec.msgpack.encode(records))
                    self.figures["last, the report: archive kB"] += len(data) / 1000
            machine.erasures.confirm_copies(records)


MATCH_COUNTS = [
    b"".join(int(random.expovariate(0.2)).to_bytes(4, "little") for _ in range(random.randint(6, 18)))
    for _ in range(20_000)
]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--models", type=int, default=2849)
    parser.add_argument("--profile", help="save the profile of the last steps in this file")
    arguments = parser.parse_args()
    compress_bytes(b"")
    gc.disable()
    wave = Wave(profiler := cProfile.Profile() if arguments.profile else None)
    asyncio.run(wave.run_wave(arguments.models))
    for name, value in wave.figures.items():
        if "earlier" not in name:
            print(f"{name}: {value:.0f}")
    if profiler:
        profiler.dump_stats(arguments.profile)


if __name__ == "__main__":
    main()
