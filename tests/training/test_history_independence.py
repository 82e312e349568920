"""I1: settled weights depend only on the specification and the set of remaining records."""

import random
from concurrent.futures import CancelledError

import pytest

from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.data.records.placement import compute_shard_indexes
from expunge.training import batch_windows, checkpoints, segment_writer, shard_update
from expunge.training.shard_records import read_shard_records
from tests.support.in_memory_shard import InMemoryShard, Record, compute_expected_digest, create_record, create_table


def is_matched(record: Record, targets: list) -> bool:
    return record["user_id"] in targets or (record["user_id"], record["record_id"]) in targets


class History:
    """Applies random operations to a shard, and tracks the expected outcome with plain Python collections."""

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        ensemble = EnsembleConfig(shard_count=2, seed=seed, undated_slice_count=2)
        self.shard = InMemoryShard(TrainingSpecification(ensemble), shard_index=1, key=self.random.randbytes(32))
        self.stored_records: dict[str, Record] = {}
        # Item s - 1 holds the erasures of sequence s.
        self.entries: list[dict[str, list]] = []

    def list_targets(self, sequence: int) -> list:
        return [target for entry in self.entries[:sequence] for targets in entry.values() for target in targets]

    def list_remaining_records(self, sequence: int) -> list[Record]:
        targets = self.list_targets(sequence)
        return [record for record in self.stored_records.values() if not is_matched(record, targets)]

    def is_in_shard(self, user_id: str) -> bool:
        ensemble = self.shard.specification.ensemble
        table = create_table([create_record(user_id, 0)], ensemble)
        return compute_shard_indexes(table["user_id"], ensemble)[0] == self.shard.shard_index

    def ingest(self) -> None:
        choose = self.random.choice
        records = [
            create_record(f"u{choose(range(30))}", choose([None, 0, 1, 2, 5]), choose([None, "a", "b"]))
            for _ in range(choose([1, 5, 60]))
        ]
        # An erasure may be committed between the filtering of a batch and its commit.
        filtered_sequence = self.random.randint(max(0, len(self.entries) - 2), len(self.entries))
        self.shard.ingest(records, filtered_sequence)
        targets = self.list_targets(filtered_sequence)
        for record in records:
            if self.is_in_shard(record["user_id"]) and not is_matched(record, targets):
                self.stored_records[repr(record)] = record

    def erase(self) -> None:
        user_ids = [f"u{self.random.randrange(32)}" for _ in range(2)]
        candidates = [*user_ids, *((user_id, record_id) for user_id in user_ids for record_id in "ab")]
        entry = {
            f"erasure-{len(self.entries)}-{index}": self.random.sample(candidates, self.random.randint(1, 3))
            for index in range(self.random.randint(1, 2))
        }
        self.entries.append(entry)
        self.shard.erase(**entry)

    def train(self) -> None:
        previous_sequence = self.shard.trained_sequence
        sequence = self.random.randint(previous_sequence, len(self.entries))
        report = self.shard.train(sequence, progress_interval_seconds=self.random.choice([0, 60]))
        remaining = self.list_remaining_records(sequence)
        expected_digest = compute_expected_digest(remaining, self.shard.specification, self.shard.shard_index)
        assert (report.model and report.model.weights_digest) == expected_digest
        assert report.record_count == len(remaining)
        assert {
            result.erasure_id: (result.matched_records, result.unmatched_count) for result in report.results
        } == self.compute_expected_results(previous_sequence, sequence)

    def compute_expected_results(self, previous_sequence: int, sequence: int) -> dict[str, tuple[int, int]]:
        results = {}
        for index in range(previous_sequence, sequence):
            records = self.list_remaining_records(index)
            for erasure_id, all_targets in self.entries[index].items():
                targets = {item for item in all_targets if self.is_in_shard(item if isinstance(item, str) else item[0])}
                if targets:
                    matched_records = sum(is_matched(record, list(targets)) for record in records)
                    unmatched_count = sum(not any(is_matched(record, [item]) for record in records) for item in targets)
                    results[erasure_id] = (matched_records, unmatched_count)
                    records = [record for record in records if not is_matched(record, list(targets))]
        return results

    def abandon_training(self) -> None:
        def commit_and_crash(manifest) -> None:
            self.shard.commit_checkpoints(manifest)
            raise CancelledError

        manifest, batches, model = self.shard.manifest, self.shard.batches, self.shard.model
        sequence = self.shard.trained_sequence
        try:
            self.shard.train(commit_checkpoints=commit_and_crash, progress_interval_seconds=0)
        except CancelledError:
            return
        self.shard.manifest, self.shard.batches, self.shard.model = manifest, batches, model
        self.shard.trained_sequence = sequence

    def rewrite(self) -> None:
        assert not self.shard.rewrite().has_erased_records

    def lose_checkpoint(self) -> None:
        if checkpoints := self.shard.read_manifest().checkpoints:
            self.shard.objects.data.pop(self.random.choice(checkpoints).reference.key, None)

    def audit(self) -> None:
        outcome = self.shard.audit()
        expected_digest = self.shard.model.weights_digest if self.shard.model else b""
        assert outcome.computed_digest == outcome.served_digest == expected_digest

    def export(self) -> None:
        shard = self.shard
        tables = read_shard_records(
            shard.create_snapshot(), shard.objects, shard.tombstones, shard.specification.ensemble
        )
        expected = create_table(self.list_remaining_records(len(self.entries)), shard.specification.ensemble)
        actual_records = [record for table in tables for record in table.to_pylist()]
        assert sorted(map(repr, actual_records)) == sorted(map(repr, expected.to_pylist()))


@pytest.mark.parametrize("seed", range(32))
def test_every_history_gives_the_weights_of_a_fresh_run(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    history = History(seed)
    # With small limits, slices are split, batches take several windows, and packs become stale.
    for module, name, small_values in [
        (segment_writer, "MAX_SHARED_BYTES", [0, 400]),
        (segment_writer, "MAX_SEGMENT_BYTES", [150, 400]),
        (batch_windows, "MAX_WINDOW_BYTES", [3000]),
        (shard_update, "MAX_CACHED_BYTES", [0]),
        (checkpoints, "SMALL_PACK_BYTES", [0]),
    ]:
        monkeypatch.setattr(module, name, history.random.choice([getattr(module, name), *small_values]))
    operations = [history.ingest, history.erase, history.train] * 2
    operations += [history.abandon_training, history.rewrite, history.lose_checkpoint, history.audit, history.export]
    for _ in range(60):
        history.random.choice(operations)()
        history.shard.sweep()
    history.train()
    history.audit()
