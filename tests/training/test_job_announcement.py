"""A train job frees its slot only when little of its work remains."""

from types import SimpleNamespace

from expunge.training import jobs, training_state
from expunge.training.slice_training import train_parts
from tests.support.in_memory_shard import InMemoryShard, create_record

SECONDS_PER_RECORD = 0.001


def test_small_first_slice_does_not_announce_the_end_of_a_job(monkeypatch):
    trained_counts, announced_counts = [], []

    def train_and_count(*arguments):
        trained_counts.append(train_parts(*arguments))
        return trained_counts[-1]

    monkeypatch.setattr(training_state, "train_parts", train_and_count)
    monkeypatch.setattr(jobs, "time", SimpleNamespace(monotonic=lambda: SECONDS_PER_RECORD * sum(trained_counts)))
    shard = InMemoryShard()
    for slice_index, record_count in enumerate([1, 100, 100, 20]):
        shard.ingest([create_record(f"u{slice_index}-{index}", slice_index) for index in range(record_count)])
    shard.train(announce_end=lambda: announced_counts.append(sum(trained_counts)))
    assert announced_counts[0] == 201
