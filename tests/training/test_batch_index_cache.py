"""The jobs of an import fetch each batch's index once, however large the indexes are together."""

from types import SimpleNamespace

from expunge.training import batch_reader


def create_batches(numbers):
    objects = (SimpleNamespace(reference=number, index_size=10, index_digest=bytes([number])) for number in numbers)
    return [SimpleNamespace(object=item) for item in objects]


def test_indexes_of_one_job_stay_beyond_the_limit_until_another_needs_the_space(monkeypatch):
    fetched_numbers = []

    def read_ranges(objects, ranges):
        fetched_numbers.extend(reference for reference, _ in ranges)
        return [bytes([reference]) * 10 for reference, _ in ranges]

    monkeypatch.setattr(batch_reader, "read_ranges", read_ranges)
    monkeypatch.setattr(batch_reader, "_MAX_CACHED_BYTES", 25)
    cache = batch_reader.BatchIndexCache()
    for numbers in (range(5), [], range(5), [5], [4, 5], [0]):
        assert cache.read_indexes(create_batches(numbers), None) == [bytes([number]) * 10 for number in numbers]
    assert fetched_numbers == [0, 1, 2, 3, 4, 5, 0]
