"""The trainer role against a scripted leader, with objects in memory."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

import pytest
from msgspec.structs import replace

from expunge.catalog import EnsembleDefinition
from expunge.cluster.credentials import generate_secrets
from expunge.config import Config, NodeConfig, ProcessSettings, TrainingConfig
from expunge.data.tombstones.runs import create_run
from expunge.errors import AttemptClosedError, UnavailableError
from expunge.formats import ByteRange
from expunge.models.pins import add_pin
from expunge.protocol import AnnounceJobEnd, FailJob, FinishShardJob, Job, JobAssignment, OfferedJob, PinModel, PollJobs
from expunge.services import object_access
from expunge.services.tombstone_follower import TombstoneFollower
from expunge.services.trainer.audit_ledger import AuditLedger
from expunge.services.trainer.server import Trainer
from expunge.storage.ledger.client import create_entry_item
from expunge.storage.objects.local_objects import LocalObjects
from tests.support.in_memory_shard import ONE_SHARD, InMemoryShard, compute_expected_digest, create_record

RECORDS = [create_record(f"u{index}", index % 3) for index in range(12)]


class ScriptedCluster:
    """Plays the leader, the object store and the ledger of one trainer."""

    def __init__(self) -> None:
        self.shard = InMemoryShard()
        self.shard.ingest(RECORDS)
        self.jobs: list[Job] = []
        self.ensembles: dict[int, EnsembleDefinition] = {}
        self.unchecked_ensemble: EnsembleDefinition | None = None
        self.reports: asyncio.Queue = asyncio.Queue()
        self.report_errors: list[Exception] = []
        self.requests_offers = False
        self.offers: asyncio.Queue = asyncio.Queue()
        self.frozen_keys: set[str] = set()
        self.has_frozen_read = asyncio.Event()
        self._known_attempt_ids: asyncio.Queue[list[int]] = asyncio.Queue()

    async def call(self, request, timeout_seconds: float = 10):
        if isinstance(request, PollJobs):
            self._known_attempt_ids.put_nowait(request.known_attempt_ids)
            await asyncio.sleep(0.005)
            if request.offers:
                self.requests_offers = False
                self.offers.put_nowait(request.offers)
            attempt_ids, plug_in_ids = [job.attempt_id for job in self.jobs], tuple(self.ensembles.keys() - {0})
            return JobAssignment(
                attempt_ids, list(self.jobs), [], self.requests_offers, plug_in_ids, self.unchecked_ensemble
            )
        if isinstance(request, PinModel):
            ensemble = add_pin(self.ensembles[request.ensemble_id], request.role, request.fingerprint)
            self.ensembles[ensemble.id] = ensemble
            return ensemble
        if isinstance(request, AnnounceJobEnd):
            return None
        if self.report_errors:
            raise self.report_errors.pop()
        return self.reports.put_nowait(request)

    async def assign_jobs(self, *jobs: Job) -> None:
        """Replace the assignment, and wait until the trainer has applied it."""
        self.jobs, self._known_attempt_ids = list(jobs), asyncio.Queue()
        while await self._known_attempt_ids.get() != [job.attempt_id for job in jobs]:
            pass

    def set_nodes(self, nodes) -> None:
        pass

    async def put(self, key, data, *, is_durable=True):
        return self.shard.objects.put(key, data, is_durable)

    async def get(self, reference):
        return self.shard.objects.get(reference)

    async def get_range(self, reference, offset, size, digest):
        if reference.key in self.frozen_keys:
            self.has_frozen_read.set()
            await asyncio.Event().wait()
        return self.shard.objects.get_range(reference, ByteRange(offset, size, digest))

    async def read_ancestors(self, after_sequence, head):
        return list(map(create_entry_item, self.shard.ledger_entries[after_sequence : head.sequence]))[::-1]


@contextlib.asynccontextmanager
async def run_trainer(min_slice_seconds: float = 0, local_objects=None) -> AsyncIterator[ScriptedCluster]:
    config = Config(ensemble=ONE_SHARD.ensemble, training=TrainingConfig(min_slice_seconds=min_slice_seconds))
    settings = ProcessSettings(
        role="trainer", node=NodeConfig("node-0"), node_directory="", config=config, secrets=generate_secrets()
    )
    cluster, stop = ScriptedCluster(), asyncio.Event()
    cluster.follower = TombstoneFollower(cluster, cluster.shard.key, None)
    trainer = Trainer(settings, cluster, cluster, cluster.follower, AuditLedger(cluster), local_objects)
    async with asyncio.timeout(120), asyncio.TaskGroup() as tasks:
        cluster.trainer_task = tasks.create_task(trainer.run_until_stopped(stop))
        yield cluster
        stop.set()


async def test_report_is_retried_and_a_finished_attempt_never_runs_again() -> None:
    async with run_trainer() as cluster:
        cluster.shard.erase(erasure=["u0"])
        cluster.report_errors = [UnavailableError("no leader")] * 2
        job = cluster.shard.create_job("train")
        await cluster.assign_jobs(job)
        assert (await cluster.reports.get()).model.weights_digest == compute_expected_digest(RECORDS[1:])
        await cluster.assign_jobs(job)
        await cluster.assign_jobs()
        assert cluster.reports.empty()
        await cluster.assign_jobs(job)
        assert await cluster.reports.get() == FailJob(job.attempt_id, "the trainer had already ended this attempt")


@pytest.mark.parametrize(("error_class", "is_transient"), [(UnavailableError, True), (ValueError, False)])
async def test_only_an_unavailable_service_is_a_transient_failure(monkeypatch, error_class, is_transient) -> None:
    def fail_job(context):
        raise error_class("failed")

    monkeypatch.setattr("expunge.services.trainer.server.run_job", fail_job)
    async with run_trainer() as cluster:
        await cluster.assign_jobs(cluster.shard.create_job("train"))
        assert (await cluster.reports.get()).is_transient == is_transient


async def test_audit_does_not_share_a_wrong_cache_with_the_job() -> None:
    async with run_trainer() as cluster:
        shard = cluster.shard
        shard.erase(erasure=["u0"])
        cluster.follower.runs = [
            create_run([replace(shard.ledger_entries[0], erasures=[])], shard.tombstones.head.digest)
        ]
        await cluster.assign_jobs(shard.create_job("train"))
        report = await cluster.reports.get()
        shard.manifest, shard.model, shard.batches = report.manifest, report.model, []
        await cluster.assign_jobs(shard.create_job("audit"))
        outcome = (await cluster.reports.get()).outcome
        assert outcome.served_digest == compute_expected_digest(RECORDS)
        assert outcome.computed_digest == compute_expected_digest(RECORDS[1:])


async def test_new_leader_is_offered_a_finished_and_a_running_job_and_gets_the_report_that_it_had_refused() -> None:
    async with run_trainer() as cluster:
        finished_job, running_job = (cluster.shard.create_job("train") for _ in range(2))
        await cluster.assign_jobs(finished_job)
        result = await cluster.reports.get()
        may_read, get_range = asyncio.Event(), cluster.get_range

        async def read_later(*arguments):
            await may_read.wait()
            return await get_range(*arguments)

        cluster.get_range = read_later
        await cluster.assign_jobs(running_job)
        cluster.requests_offers, cluster.report_errors = True, [AttemptClosedError("not yet adopted")]
        assert await cluster.offers.get() == (OfferedJob(finished_job, result), OfferedJob(running_job))
        may_read.set()
        assert (await cluster.reports.get()).attempt_id == running_job.attempt_id
        assert not cluster.report_errors


async def test_refused_report_is_dropped() -> None:
    async with run_trainer() as cluster:
        cluster.report_errors = [AttemptClosedError("closed")]
        jobs = [cluster.shard.create_job("train") for _ in range(2)]
        await cluster.assign_jobs(jobs[0])
        while cluster.report_errors:
            await asyncio.sleep(0.005)
        await cluster.assign_jobs(*jobs)
        assert (await cluster.reports.get()).attempt_id == jobs[1].attempt_id


async def test_rewrite_runs_beside_a_paced_job_and_cancellation_frees_the_thread() -> None:
    async with run_trainer(min_slice_seconds=3600) as cluster:
        paced_job, rewrite_job, audit_job = (cluster.shard.create_job(kind) for kind in ("train", "rewrite", "audit"))
        await cluster.assign_jobs(paced_job, rewrite_job)
        assert (await cluster.reports.get()).attempt_id == rewrite_job.attempt_id
        await cluster.assign_jobs(audit_job)
        assert (await cluster.reports.get()).attempt_id == audit_job.attempt_id


async def test_cancellation_interrupts_a_read_from_a_frozen_store() -> None:
    async with run_trainer() as cluster:
        cluster.frozen_keys.add(cluster.shard.batches[0].object.reference.key)
        await cluster.assign_jobs(cluster.shard.create_job("train"))
        await cluster.has_frozen_read.wait()
        cluster.frozen_keys.clear()
        job = cluster.shard.create_job("train")
        await cluster.assign_jobs(job)
        report = await cluster.reports.get()
        assert (type(report), report.attempt_id) == (FinishShardJob, job.attempt_id)


async def test_failure_is_reported_without_the_message_of_a_foreign_exception(caplog: pytest.LogCaptureFixture) -> None:
    def raise_with_record_text(key: str) -> bool:
        raise ValueError(RECORDS[0]["text"])

    async with run_trainer() as cluster:
        cluster.shard.objects.should_fail_write = raise_with_record_text
        job = cluster.shard.create_job("train")
        await cluster.assign_jobs(job)
        assert await cluster.reports.get() == FailJob(job.attempt_id, "ValueError in the train job")
    assert RECORDS[0]["text"] not in caplog.text


async def test_pipelined_jobs_finish_while_one_of_them_waits_for_a_read() -> None:
    async with run_trainer() as cluster:
        jobs = [replace(cluster.shard.create_job("train"), is_pipelined=True) for _ in range(4)]
        cluster.shard.ingest([create_record("new", 0)])
        cluster.frozen_keys.add(cluster.shard.batches[-1].object.reference.key)
        waiting_job = replace(cluster.shard.create_job("train"), is_pipelined=True)
        await cluster.assign_jobs(waiting_job)
        await cluster.has_frozen_read.wait()
        await cluster.assign_jobs(waiting_job, *jobs[:3])
        reports = [await cluster.reports.get() for _ in range(3)]
        await cluster.assign_jobs(jobs[3])
        reports.append(await cluster.reports.get())
        assert {report.model.weights_digest for report in reports} == {compute_expected_digest(RECORDS)}


@pytest.mark.parametrize("object_kind", ["markers", "segment"])
async def test_pipelined_job_finishes_while_another_waits_for_the_reads_of_a_correction(object_kind: str) -> None:
    async with run_trainer() as cluster:
        shard, original = cluster.shard, create_record("corrected", 0, "r1")
        shard.ingest([original | {"revision": 1}])
        await asyncio.to_thread(shard.train)
        shard.ingest([correction := original | {"revision": 2}])

        def freeze_first_call(read):
            async def read_unless_first(reference, *arguments):
                if object_kind in reference.key and not cluster.has_frozen_read.is_set():
                    cluster.has_frozen_read.set()
                    await asyncio.Event().wait()
                return await read(reference, *arguments)

            return read_unless_first

        cluster.get, cluster.get_range = freeze_first_call(cluster.get), freeze_first_call(cluster.get_range)
        waiting_job, job = (replace(shard.create_job("train"), is_pipelined=True) for _ in range(2))
        await cluster.assign_jobs(waiting_job)
        await cluster.has_frozen_read.wait()
        await cluster.assign_jobs(waiting_job, job)
        report = await cluster.reports.get()
        assert report.attempt_id == job.attempt_id
        assert report.model.weights_digest == compute_expected_digest([*RECORDS, correction])


async def test_audit_matches_while_an_erasure_of_its_shard_is_pending() -> None:
    async with run_trainer() as cluster:
        await asyncio.to_thread(cluster.shard.train)
        cluster.shard.erase(erasure=["u0"])
        await cluster.assign_jobs(cluster.shard.create_job("audit"))
        outcome = (await cluster.reports.get()).outcome
        assert outcome.served_digest == outcome.computed_digest == compute_expected_digest(RECORDS)


async def test_job_recomputes_the_checkpoints_that_another_node_does_not_send(tmp_path, monkeypatch) -> None:
    monkeypatch.setattr(object_access, "_MIN_SHARED_BYTES", 2**30)
    async with run_trainer(local_objects=LocalObjects(None, NodeConfig("reader"), str(tmp_path))) as cluster:
        shard = cluster.shard
        await cluster.assign_jobs(shard.create_job("train"))
        slice_count = (await cluster.reports.get()).slice_count
        shard.train()
        cluster.frozen_keys = {entry.reference.key for entry in shard.read_manifest().checkpoints}
        for key in shard.objects.data.keys() - cluster.frozen_keys:
            (path := tmp_path / "objects" / key).parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(shard.objects.data[key])
        shard.erase(erasure=["u2"])
        await cluster.assign_jobs(shard.create_job("train"))
        report = await cluster.reports.get()
        assert cluster.has_frozen_read.is_set() and report.trained_slice_count == slice_count
        assert report.model.weights_digest == compute_expected_digest(RECORDS[:2] + RECORDS[3:])
