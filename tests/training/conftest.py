import pytest

from expunge.training import segment_writer
from tests.support.in_memory_shard import InMemoryShard, Record, create_record


@pytest.fixture
def records() -> list[Record]:
    """Six slices of ten users. User "s2-u3" has two records, both in slice 2."""
    return [
        create_record(f"s{slice_offset}-u{user}", slice_offset, record_id)
        for slice_offset in range(6)
        for user in range(10)
        for record_id in "ab"
    ]


@pytest.fixture
def unshared_segments(monkeypatch: pytest.MonkeyPatch) -> None:
    """Give each slice a segment of its own, as if it were large."""
    monkeypatch.setattr(segment_writer, "MAX_SHARED_BYTES", 0)


@pytest.fixture
def shard(records: list[Record]) -> InMemoryShard:
    """A shard that is trained on `records`."""
    shard = InMemoryShard()
    shard.ingest(records)
    shard.train()
    shard.sweep()
    return shard
