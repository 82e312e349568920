"""Lookups of keys that occur many times, as a user does whose records are erased one by one."""

import numpy as np

from expunge.data.tombstones import sorted_index
from expunge.data.tombstones.sorted_index import NOT_FOUND, create_sorted_index


def test_rows_of_a_repeated_key_are_scanned_once_for_all_its_queries(monkeypatch):
    keys = np.random.default_rng(1).integers(2**64, size=(3, 2), dtype=np.uint64)
    repeated_keys, scanned_counts, find_key_rows = np.tile(keys, (200, 1)), [], sorted_index._find_key_rows

    def count_scanned_rows(*arguments):
        start, end, is_intact = find_key_rows(*arguments)
        scanned_counts.append(end - start)
        return start, end, is_intact

    monkeypatch.setattr(sorted_index, "_find_key_rows", count_scanned_rows)
    index, results = create_sorted_index(repeated_keys), np.full(600, NOT_FOUND, np.int32)
    tables = [value for table in index for value in (table.rows, np.uint64(table.salt))]
    assert sorted_index._lower_positions.py_func(*tables, repeated_keys, NOT_FOUND, 0, results)
    assert results.tolist() == [0, 1, 2] * 200
    assert sum(scanned_counts) == len(repeated_keys)


def test_repeated_queries_that_share_a_first_word_get_their_own_positions():
    generator = np.random.default_rng(2)
    keys, queries = (generator.integers(6, size=(count, 2), dtype=np.uint64) for count in (60, 500))
    results = np.full(len(queries), NOT_FOUND, np.int32)
    create_sorted_index(keys).lower_positions(queries, 30, 1000, results)
    earlier_keys = keys[:30].tolist()
    expected = [1000 + earlier_keys.index(key) if key in earlier_keys else NOT_FOUND for key in queries.tolist()]
    assert results.tolist() == expected
