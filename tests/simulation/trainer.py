"""A trainer. A model is the set of records that it was trained on, so the checker can tell whose data it holds."""

from expunge import formats, protocol
from tests.simulation.controller import LeaderCaller
from tests.simulation.ensembles import create_routes, get_shard_index
from tests.simulation.store import write_objects


class JobError(Exception):
    """The trainer reports this with FailJob."""


class Trainer(LeaderCaller):
    def __init__(self, cluster, name):
        super().__init__(cluster, name)
        self._id = self.create_id()
        self._attempt_ids = []
        self._started_attempt_ids = set()
        # Unlike a real trainer, this one also offers the jobs that were cancelled or have failed.
        self._offers = {}
        self._reports = {}
        self.start_task(self._poll_assignments)

    def get_node_name(self):
        return self.name

    async def _poll_assignments(self):
        offers = ()
        while True:
            request = protocol.PollJobs(self._id, self.get_node_name(), self._attempt_ids, offers)
            assignment = await self.call_leader(request)
            offers = tuple(self._offers.values())[-16:] if assignment.requests_offers else None
            for attempt_id in self._reports.keys() & self._attempt_ids & set(assignment.attempt_ids):
                self.start_task(self.call_leader, self._reports[attempt_id])
            self._attempt_ids = [key for key in self._attempt_ids if key in assignment.attempt_ids]
            for job in assignment.new_jobs:
                if job.attempt_id not in self._attempt_ids:
                    self._attempt_ids.append(job.attempt_id)
                    self.start_task(self._run_attempt, job)

    async def _run_attempt(self, job):
        """A cancelled attempt runs to its end and reports, because safety must not depend on cancellation."""
        try:
            if job.attempt_id in self._started_attempt_ids:
                raise JobError("the trainer had already ended this attempt")
            self._started_attempt_ids.add(job.attempt_id)
            self._offers[job.attempt_id] = protocol.OfferedJob(job)
            report = await self._run_job(job)
            if isinstance(report, protocol.FinishShardJob):
                self._offers[job.attempt_id] = protocol.OfferedJob(job, report)
        except JobError as error:
            report = protocol.FailJob(job.attempt_id, str(error))
        await self.call_leader(report)
        self._reports[job.attempt_id] = report

    async def _run_job(self, job):
        if self.name == self.cluster.failing_trainer_name or job.kind == self.cluster.failing_job_kind:
            raise JobError("a fault makes this job fail")
        snapshot = job.snapshot
        ensemble = job.ensemble
        erased_users = self.select_erased_users(snapshot)
        old_keys = self._read_object(snapshot.manifest.key).listed_keys if snapshot.manifest else {}
        old_rows = self._read_object(old_keys["segment"]).records if "segment" in old_keys else {}
        rows = dict(old_rows)
        for batch in snapshot.batches:
            for record in self._read_object(batch.object.reference.key).records:
                if get_shard_index(ensemble, record[0]) == snapshot.shard_index and record[0] not in erased_users:
                    rows.setdefault(record, batch.number)
        remaining_rows = {record: number for record, number in rows.items() if record[0] not in erased_users}
        if job.kind == "audit":
            return await self._audit_shard(job, remaining_rows)
        if job.kind == "copy":
            return await self._copy_records(job, remaining_rows)
        if job.kind == "rewrite":
            await self.sleep(self.random.random() * 0.3)
            rows = remaining_rows
        keys, references, model, training_seconds = dict(old_keys), [], None, self.cluster.get_training_seconds()
        if job.kind == "rewrite" and snapshot.ignores_checkpoints:
            keys.pop("checkpoint", None)
        if job.kind == "train":
            if snapshot.erasure_sequence < snapshot.ledger_head.sequence:
                self.checker.counters["resumed retrain"] += 1
            keys["checkpoint"] = await self._train_slices(job, old_keys, remaining_rows, training_seconds)
            if remaining_rows:
                references.append(self._create_object(job, "model", remaining_rows))
                model = formats.ModelReference(
                    references[0],
                    references[0].key.encode(),
                    snapshot.erasure_sequence,
                    snapshot.batch_number,
                    1,
                    checksum=job.attempt_id,
                )
        if rows != old_rows:
            references.append(self._create_object(job, "segment", rows))
            keys["segment"] = references[-1].key
        manifest = self._create_object(job, "manifest", listed_keys=keys)
        await self._announce_end(job)
        await self._write_objects([*references, manifest])
        return protocol.FinishShardJob(
            job.attempt_id,
            job.snapshot.ledger_head,
            manifest,
            len(remaining_rows),
            has_erased_records=len(rows) > len(remaining_rows),
            model=model,
            full_training_seconds=training_seconds,
        )

    def select_erased_users(self, snapshot):
        return self.cluster.ledger.get_erased_users(snapshot.ledger_head, snapshot.erasure_sequence)

    async def _copy_records(self, job, records):
        if not records or not job.copy_targets:
            return protocol.FinishCopy(job.attempt_id, job.snapshot.ledger_head, [])
        key = formats.create_object_key(formats.BATCH_GROUP, job.attempt_id, "copy")
        reference = self.cluster.catalog.create_object(key, list(records))
        await self._write_objects([reference])
        await self.sleep(self.random.random() * 0.3)
        routes = create_routes(job.copy_targets, [user for user, _ in records])
        return protocol.FinishCopy(
            job.attempt_id,
            job.snapshot.ledger_head,
            [protocol.CopiedBatch(formats.BatchObject(reference, 0, b""), routes)],
        )

    async def _train_slices(self, job, old_keys, records, training_seconds):
        """Return the key of the checkpoint, which a long job commits half-way."""
        await self.sleep(self.random.random() * training_seconds / 2)
        references = [self._create_object(job, "checkpoint", records)]
        if should_commit := self.random.random() < 0.3:
            listed_keys = old_keys | {"checkpoint": references[0].key}
            references.append(self._create_object(job, "progress", listed_keys=listed_keys))
        await self._write_objects(references)
        if should_commit:
            await self.call_leader(protocol.CommitCheckpoints(job.attempt_id, references[1]), 1)
        await self.sleep(training_seconds / 2)
        return references[0].key

    async def _audit_shard(self, job, remaining_rows):
        model = job.snapshot.model
        records = {record for record, number in remaining_rows.items() if number <= model.batch_number}
        self.checker.check_audit(model, records)
        await self._announce_end(job)
        await self.sleep(self.random.random() * 0.5)
        computed_digest = b"mismatch" if self.random.random() < 0.3 else b""
        return protocol.FinishAudit(
            job.attempt_id, job.snapshot.ledger_head, protocol.AuditOutcome(b"", computed_digest, len(records), 0)
        )

    async def _announce_end(self, job):
        if self.random.random() < 0.5:
            await self.call_leader(protocol.AnnounceJobEnd(job.attempt_id), 1)

    def _read_object(self, key):
        if not self.cluster.has_copy(key):
            raise JobError(f"{key} has no copy")
        return self.cluster.catalog[key]

    def _create_object(self, job, name, records=(), listed_keys=None):
        key = formats.create_object_key(formats.get_shard_group(job.snapshot.shard_index), job.attempt_id, name)
        return self.cluster.catalog.create_object(key, records, listed_keys)

    async def _write_objects(self, references):
        if not await write_objects(self, references):
            raise JobError("too few stores confirmed the write")


class Worker(Trainer):
    """Joins late, and may vanish for good in the middle of a job."""

    def get_node_name(self):
        return protocol.WORKER_NAME_PREFIX + self.name

    async def _poll_assignments(self):
        await self.sleep(self.random.uniform(0, 3))
        await super()._poll_assignments()

    async def _run_job(self, job):
        assert job.kind != "audit", "a worker lacks the key for an audit"
        report = await super()._run_job(job)
        self.checker.counters["worker job"] += 1
        return report

    async def _announce_end(self, job):
        if self.random.random() < 0.1:
            self.checker.counters["vanished worker"] += 1
            self.cluster.vanished_names.add(self.name)
            self.is_alive = False
        await super()._announce_end(job)
