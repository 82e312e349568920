"""Tries three rules against journal/bugs/ingest-refuses-correction-of-record-0.md, with real train jobs.

Run it from the repository's root, with `python -m journal.experiments.record_0`.
"""

from expunge.data.records import schema
from expunge.data.records.id_columns import match_null_words
from tests.support.in_memory_shard import InMemoryShard, create_record

schema.match_placeholders = match_null_words  # The rules below decide instead.


def create_row(record_id, seed, revision=0):
    return create_record("u1", 0, record_id, seed) | {"revision": revision}


def count_placeholders(rows):
    return sum(row["record_id"] == "0" for row in rows)


RULES = {
    "the request has one 0": lambda stored, request: count_placeholders(request) == 1,
    "it also has the id 1": lambda stored, request: count_placeholders(request) == 1 < len(request),
    "at most one 0 is stored": lambda stored, request: count_placeholders(stored) <= 1,
}
CORRECTION = [create_row("0", 9, revision=1), create_row("1", 8)]
# The earlier records, the later ones, and how many should remain.
HISTORIES = {
    "real id, redelivered": ([create_row("0", 0)], [create_row("0", 0)], 2),
    "placeholder, five before": ([create_row("0", seed) for seed in range(5)], [], 6),
    "placeholder, four after": ([create_row("0", 0)], [create_row("0", seed) for seed in range(1, 5)], 6),
}

for rule_name, is_accepted in RULES.items():
    for history_name, (earlier_rows, later_rows, expected_count) in HISTORIES.items():
        result = "refused"
        if is_accepted(earlier_rows, CORRECTION):
            shard = InMemoryShard()
            for rows in filter(None, (earlier_rows, CORRECTION, later_rows)):
                shard.ingest(rows)
                shard.train()
            count = sum(entry.record_count for entry in shard.read_manifest().slices)
            result = f"accepted, {count} of {expected_count} records remain"
        print(f"{rule_name}; {history_name}: {result}")
