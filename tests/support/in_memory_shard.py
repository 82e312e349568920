"""One shard's control state and objects in memory, for running jobs without a cluster."""

import contextlib
import itertools
import random
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from datetime import UTC, datetime, timedelta
from typing import Any

import numpy as np
import pyarrow as pa
from blake3 import blake3
from msgspec.structs import replace

from expunge.catalog import create_default_catalog
from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.data.objects.batches import encode_batch
from expunge.data.objects.checksums import matches_digest
from expunge.data.objects.cleared_ranges import ObjectPatch
from expunge.data.objects.shard_manifest import ShardManifest
from expunge.data.records.schema import REVISION_FIELD, get_record_schema, validate_records
from expunge.data.tombstones.index import TombstoneIndex, compute_key_fingerprint, compute_tombstones
from expunge.errors import DiskFullError, ExpungeError, ObjectUnavailableError
from expunge.format_versions import LEDGER_ENTRY_FORMAT
from expunge.formats import (
    Batch,
    BatchObject,
    ByteRange,
    LedgerEntry,
    LedgerErasure,
    ModelReference,
    ObjectReference,
)
from expunge.models.registry import load_model
from expunge.models.weights import compute_weights_digest
from expunge.protocol import AuditOutcome, FinishShardJob, Job, JobKind, ShardSnapshot
from expunge.recovery.ledger_merge import compute_head
from expunge.training.audit import train_records
from expunge.training.audit_tombstones import AuditTombstones, list_erased_hashes
from expunge.training.context import JobContext
from expunge.training.jobs import run_job
from expunge.training.manifests import read_manifest
from expunge.training.objects import ObjectAccess
from expunge.training.training_state import LocalTrainingState

ONE_SHARD = TrainingSpecification(EnsembleConfig(shard_count=1))
# The first day of a 30-day slice.
START_TIME = datetime(1970, 1, 1, tzinfo=UTC) + timedelta(days=30 * 660)
Record = dict[str, Any]
# A user id, or a user id and a record id.
Target = str | tuple[str, str]


def create_record(user_id: str, slice_offset: int | None, record_id: str | None = None, seed: int = 0) -> Record:
    generator = random.Random(f"{user_id}/{slice_offset}/{record_id}/{seed}")
    created_at = None
    if slice_offset is not None:
        created_at = START_TIME + timedelta(days=30 * slice_offset, seconds=generator.randrange(86400))
    text = " ".join(f"word{generator.randrange(200)}" for _ in range(generator.randrange(1, 12)))
    label = generator.randrange(2)
    return {"user_id": user_id, "record_id": record_id, "text": text, "label": label, "created_at": created_at}


def create_table(records: Sequence[Record], ensemble: EnsembleConfig) -> pa.Table:
    return validate_records(pa.Table.from_pylist(records, get_record_schema(ensemble).append(REVISION_FIELD)), ensemble)


def compute_expected_digest(
    records: Sequence[Record], specification: TrainingSpecification = ONE_SHARD, shard_index: int = 0
) -> bytes | None:
    """Return the digest of a fresh training run on `records`, or None if the shard has none of them."""
    weights = train_records(create_table(records, specification.ensemble), specification)
    return compute_weights_digest(weights[shard_index]) if shard_index in weights else None


def create_ledger_entry(
    sequence: int, erasures: dict[str, Sequence[Target]], key: bytes, ensemble: EnsembleConfig
) -> LedgerEntry:
    ledger_erasures = []
    for erasure_id, targets in erasures.items():
        user_ids = [target if isinstance(target, str) else target[0] for target in targets]
        record_ids = [None if isinstance(target, str) else target[1] for target in targets]
        tombstones, shard_indexes = compute_tombstones(user_ids, record_ids, key, ensemble)
        tombstones, rows = np.unique(tombstones, axis=0, return_index=True)
        ledger_erasures.append(LedgerErasure(erasure_id, 0, tombstones.tobytes(), shard_indexes[rows].tobytes()))
    return LedgerEntry(
        LEDGER_ENTRY_FORMAT.version, sequence, b"", sequence, compute_key_fingerprint(key), ledger_erasures
    )


def _complete_future(operation: Callable[[], Any]) -> Future[Any]:
    future: Future[Any] = Future()
    try:
        future.set_result(operation())
    except ExpungeError as error:
        future.set_exception(error)
    return future


class InMemoryObjects(ObjectAccess):
    """Verifies digests, refuses a reused key, and records the keys of whole-object reads and the ranges of others."""

    def __init__(self) -> None:
        self.data: dict[str, bytes] = {}
        self.patches: dict[str, ObjectPatch] = {}
        self.read_keys: list[str] = []
        self.read_ranges: list[tuple[ObjectReference, ByteRange]] = []
        self.should_fail_write: Callable[[str], bool] = lambda key: False
        self._written_keys: set[str] = set()

    def get(self, reference: ObjectReference) -> bytes:
        self.read_keys.append(reference.key)
        return self.get_range(reference, ByteRange(0, reference.size, reference.digest))

    def get_range(self, reference: ObjectReference, part: ByteRange) -> bytes:
        data = self.data.get(reference.key, b"")[part.offset : part.offset + part.size]
        if not matches_digest(data, part.digest):
            raise ObjectUnavailableError(reference.key)
        return data

    def put(self, key: str, data: bytes | memoryview, is_durable: bool = True) -> ObjectReference:
        assert key not in self._written_keys, f"{key=} was reused"
        self._written_keys.add(key)
        if self.should_fail_write(key):
            raise DiskFullError(key)
        self.data[key] = bytes(data)
        return ObjectReference(key, len(data), blake3(self.data[key]).digest(), "" if is_durable else "node-0")

    def start_get(self, reference: ObjectReference) -> Future[Any]:
        return _complete_future(lambda: self.get(reference))

    def start_get_ranges(self, ranges: list[tuple[ObjectReference, ByteRange]]) -> Future[Any]:
        self.read_ranges += ranges
        return _complete_future(lambda: [self.get_range(reference, part) for reference, part in ranges])

    def start_put(self, key: str, data: bytes | memoryview, *, is_durable: bool = True) -> Future[Any]:
        return _complete_future(lambda: self.put(key, data, is_durable))

    def start_put_group(self, objects, patches=None) -> Future[None]:
        self.patches.update(patches or {})
        return super().start_put_group(objects)


class InMemoryShard:
    """Plays the gateway, the leader and the sweeper for one shard."""

    def __init__(
        self, specification: TrainingSpecification = ONE_SHARD, shard_index: int = 0, key: bytes = bytes(range(32))
    ) -> None:
        self.specification = specification
        self.shard_index = shard_index
        self.key = key
        self.objects = InMemoryObjects()
        self.tombstones = TombstoneIndex(key)
        self.ledger_entries: list[LedgerEntry] = []
        self.batches: list[Batch] = []
        self.batch_number = 0
        self.trained_sequence = 0
        self.cutoff_day = 0
        self.manifest: ObjectReference | None = None
        self.model: ModelReference | None = None
        self._attempt_ids = itertools.count(1)

    def ingest(
        self, records: Sequence[Record] | pa.Table, filtered_sequence: int | None = None, cutoff_day: int = 0
    ) -> None:
        ensemble = self.specification.ensemble
        table = records if isinstance(records, pa.Table) else create_table(records, ensemble)
        sequence = self.tombstones.sequence if filtered_sequence is None else filtered_sequence
        batch = encode_batch(table, {0: ensemble}, self.key, self.tombstones, sequence, cutoff_day)
        reference = self.objects.put(f"batches/{next(self._attempt_ids)}-batch", batch.data)
        self.batch_number += 1
        batch_object = BatchObject(reference, batch.index_size, batch.index_digest)
        self.batches.append(Batch(self.batch_number, batch_object, cutoff_day))

    def erase(self, **erasures: Sequence[Target]) -> None:
        """Append one ledger entry. Each keyword is the id of an erasure."""
        entry = create_ledger_entry(self.tombstones.sequence + 1, erasures, self.key, self.specification.ensemble)
        self.ledger_entries.append(entry := replace(entry, parent_digest=self.tombstones.head.digest))
        self.tombstones.add_entries([entry], compute_head(entry).digest)

    def create_snapshot(self, erasure_sequence: int | None = None) -> ShardSnapshot:
        head = self.tombstones.head
        sequence = head.sequence if erasure_sequence is None else erasure_sequence
        batches = list(self.batches)
        return ShardSnapshot(
            self.shard_index,
            self.manifest,
            batches,
            self.batch_number,
            sequence,
            head,
            self.model,
            cutoff_day=self.cutoff_day,
        )

    def create_job(self, kind: JobKind, erasure_sequence: int | None = None) -> Job:
        ensemble = create_default_catalog(self.specification).get_ensemble(None)
        return Job(next(self._attempt_ids), kind, self.create_snapshot(erasure_sequence), ensemble)

    def create_context(self, job: Job, **options: Any) -> JobContext:
        defaults = {"commit_checkpoints": self.commit_checkpoints, "model": load_model(self.specification)}
        options = defaults | options
        model = options.pop("model")
        return JobContext(
            job=job,
            specification=self.specification,
            objects=self.objects,
            tombstones=self.tombstones,
            audit_tombstones=AuditTombstones().extend_chain(
                [list_erased_hashes(self.ledger_entries)], self.tombstones.head
            ),
            open_state=lambda: contextlib.nullcontext(LocalTrainingState(self.specification, model)),
            **options,
        )

    def commit_checkpoints(self, manifest: ObjectReference) -> None:
        self.manifest = manifest

    def train(self, erasure_sequence: int | None = None, **options: Any) -> FinishShardJob:
        job = self.create_job("train", erasure_sequence)
        report = self._run_and_commit(job, **options)
        self.model, self.trained_sequence = report.model, job.snapshot.erasure_sequence
        return report

    def rewrite(self) -> FinishShardJob:
        return self._run_and_commit(self.create_job("rewrite", self.trained_sequence))

    def audit(self, **options: Any) -> AuditOutcome:
        return run_job(self.create_context(self.create_job("audit"), **options)).outcome

    def read_manifest(self) -> ShardManifest:
        return read_manifest(self.create_snapshot(), self.objects)

    def sweep(self) -> None:
        """Delete every object that is not referenced."""
        references = [self.manifest, self.model and self.model.reference, *self.read_manifest().list_references()]
        keys = {reference.key for reference in references if reference}
        keys.update(batch.object.reference.key for batch in self.batches)
        self.objects.data = {key: data for key, data in self.objects.data.items() if key in keys}

    def _run_and_commit(self, job: Job, **options: Any) -> FinishShardJob:
        self.objects.read_keys.clear()
        self.objects.read_ranges.clear()
        report = run_job(self.create_context(job, **options))
        self.manifest, self.batches = report.manifest, []
        return report
