"""Drives the control state machine by hand, with a store that commits at once and a clock that tests advance."""

import math
from array import array

from expunge import formats, protocol
from expunge.catalog import SlotResources
from expunge.config import ClusterConfig, Config, EnsembleConfig, ErasureConfig, ModelConfig, NodeConfig
from expunge.control.leader.polls import answer_poll
from expunge.control.machine import ControlMachine
from expunge.recovery.ledger_merge import compute_head
from tests.support.invariants import check_invariants, check_status_rows

NODES = tuple(NodeConfig(f"node-{index}") for index in range(3))
TICK_SECONDS = 0.11


def create_reference(key):
    return formats.ObjectReference(key, 1, key.encode())


def create_version_poll(version, predictor_id="predictor", node_name="node-0", **fields):
    defaults = {"number": 0, "known_version": version, "known_active_version": version, "has_lease": True}
    return protocol.PollVersion(
        predictor_id=predictor_id, node_name=node_name, applied_version=version, **defaults | fields
    )


class ControlDriver:
    """Starts with `trained_shard_count` voters, by default all. A retrain from nothing takes `training_seconds`.

    With `node_count`, the trainers are spread over that many nodes. Otherwise all are on the first of three.
    """

    def __init__(
        self,
        shard_count=8,
        trainer_count=2,
        training_seconds=30,
        trained_shard_count=None,
        node_count=None,
        record_count=100,
        model=None,
        resources=None,
        **erasure_options,
    ):
        ensemble, erasure = EnsembleConfig(shard_count=shard_count), ErasureConfig(**erasure_options)
        nodes = tuple(NodeConfig(f"node-{index}") for index in range(node_count or len(NODES)))
        self.config = Config(ensemble, model or ModelConfig(), erasure=erasure, cluster=ClusterConfig(nodes))
        # By trainer id, what differs from one thread of a CPU.
        self.resources = resources or {}
        self.record_count, self.checksum = record_count, None
        self.training_seconds = training_seconds
        self.trainer_ids = [f"trainer-{index}" for index in range(trainer_count)]
        self.node_names = {key: f"node-{index % (node_count or 1)}" for index, key in enumerate(self.trainer_ids)}
        self.stored, self.commit_number, self.now, self.writes_watermarks = {}, 0, 0.0, True
        self.entries, self.copied_records, self.copies_records = {}, {}, True
        # How far the leader's wall clock is ahead of `now`.
        self.clock_offset_seconds = 0
        self.replace_leader()
        self.ingest_batch(range(trained_shard_count or shard_count))
        while self.machine.versions.voter_count < (trained_shard_count or shard_count):
            self.advance_time(TICK_SECONDS)
            self.finish_jobs()
        self.advance_time(10)

    def replace_leader(self):
        self.commit_number += 1
        unix_time = self.now + self.clock_offset_seconds
        self.machine = ControlMachine(self.config, self.stored, self.commit_number, self.now, unix_time)
        self.set_archived_position(math.inf, math.inf)
        self.run_iteration()

    def set_archived_position(self, sequence, version):
        """By default, the archive has every commit at once."""
        self.machine.archive.record_write(sequence, version)
        self.machine.archive.record_change_number(math.inf)

    def run_iteration(self, *requests, entry=None):
        """Run one iteration, and those that report the states which erasures have reached in it."""
        replies = self._commit_iteration(*requests, entry=entry)
        while self.copies_records and (records := self.machine.erasures.list_uncopied_records(100_000)):
            self.copied_records.update((details.status.id, details) for details in records)
            self.machine.erasures.confirm_copies(records)
            self._commit_iteration()
        return replies

    def _commit_iteration(self, *requests, entry=None):
        machine = self.machine
        machine.start_iteration(self.now, self.now + self.clock_offset_seconds)
        for trainer_id in self.trainer_ids:
            node_name, resources = self.node_names.get(trainer_id, "node-0"), self.resources.get(trainer_id)
            machine.handle_request(protocol.PollJobs(trainer_id, node_name, [], resources=resources or SlotResources()))
        if entry:
            self.entries[compute_head(entry)] = entry
            machine.admit_entry(entry, compute_head(entry))
        replies = [machine.handle_request(request) for request in requests]
        changes = machine.finish_iteration().state
        check_invariants(machine)
        check_status_rows(machine)
        self.stored = {key: value for key, value in (self.stored | changes).items() if value is not None}
        self.commit_number += 1
        machine.handle_commit(self.commit_number, self.now)
        if self.writes_watermarks:
            machine.handle_watermark(machine.required_watermark.commit_number)
        return replies

    def poll_version(self, applied_version=None, predictor_id="predictor", node_name="node-0", **fields):
        """Send the poll of a predictor that serves `applied_version`, by default the committed one."""
        poll = create_version_poll(
            applied_version or self.machine.versions.header.version, predictor_id, node_name, **fields
        )
        self.machine.record_serving_poll(poll, self.now)
        self.machine.advance_serving(self.now)
        self.run_iteration()
        return poll

    def advance_time(self, seconds):
        self.now += seconds
        self.run_iteration()
        self.run_iteration()

    def ingest_batch(self, shard_indexes, attempt=None, is_bulk=False, user_prefixes=None):
        attempt = attempt or self.run_iteration(protocol.OpenIngest())[0]
        batch = formats.BatchObject(create_reference(f"batches/{attempt.attempt_id}-batch"), 1, b"")
        indexes, prefixes = array("H", shard_indexes).tobytes(), user_prefixes and array("I", user_prefixes).tobytes()
        self.run_iteration(protocol.CommitBatch(attempt.attempt_id, batch, {0: indexes}, is_bulk, prefixes))

    def erase(self, *shard_indexes, waited_seconds=0, user_prefix=0):
        """Admit an erasure with one tombstone for each of `shard_indexes`, and return its id."""
        head = self.machine.header.ledger_head
        tombstones = user_prefix.to_bytes(formats.TOMBSTONE_BYTES, "little") * len(shard_indexes)
        erasure = formats.LedgerErasure(
            f"e{head.sequence}", self.now - waited_seconds, tombstones, array("H", shard_indexes).tobytes()
        )
        self.run_iteration(
            entry=formats.LedgerEntry(1, head.sequence + 1, head.digest, self.commit_number, b"", [erasure])
        )
        self.run_iteration()
        return erasure.id

    def list_jobs(self):
        """Return the jobs that compute now. A trainer computes its pipelined jobs one at a time, oldest first."""
        jobs = []
        for trainer in self.machine.trainers.trainers.values():
            jobs += [job for job in trainer.list_jobs() if job.is_pipelined][:1]
            jobs += [job for job in trainer.slots.values() if not job.is_pipelined]
        return jobs

    def create_result(self, job):
        snapshot, prefix = job.snapshot, f"shard-{job.snapshot.shard_index}/{job.attempt_id}"
        manifest = create_reference(f"{prefix}-manifest")
        if job.kind == "rewrite":
            return protocol.FinishShardJob(job.attempt_id, job.snapshot.ledger_head, manifest, self.record_count, False)
        reference = create_reference(f"{prefix}-model")
        model = formats.ModelReference(
            reference,
            prefix.encode(),
            snapshot.erasure_sequence,
            snapshot.batch_number,
            self.record_count,
            self.checksum,
        )
        has_erased_records = bool(self.machine.shards[snapshot.shard_index].unclean)
        return protocol.FinishShardJob(
            job.attempt_id,
            job.snapshot.ledger_head,
            manifest,
            self.record_count,
            has_erased_records,
            model,
            (),
            1,
            1,
            self.training_seconds,
        )

    def finish_jobs(self):
        self.run_iteration(*map(self.create_result, self.list_jobs()))
        self.advance_time(TICK_SECONDS)

    def sweep_nodes(self, nodes=NODES):
        for _ in range(2):
            self.advance_time(TICK_SECONDS)
            for node in nodes:
                self.run_iteration(request := protocol.PollSweep(node, node.name))
                view = answer_poll(self.machine, request, True, self.now)
                self.run_iteration(protocol.PollSweep(node, node.name, view.leader_term, view.round))
        self.advance_time(TICK_SECONDS)

    def get_state(self, erasure_id):
        return self.machine.erasures.unfinished[erasure_id].record.status.get_state()

    def list_dropped_shards(self):
        return [shard.record.index for shard in self.machine.shards if not shard.is_voting]
