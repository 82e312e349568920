"""Measures the CPU time of a train job for 10 new records, and for one correction.

See journal/decisions/revisions.md.
"""

import statistics
import time

from tests.support.in_memory_shard import InMemoryShard, create_record

RECORD_COUNT = 300_000
SLICE_COUNT = 24


def measure_job_milliseconds(shard, records):
    shard.ingest(records)
    start_time = time.process_time()
    shard.train()
    milliseconds = 1000 * (time.process_time() - start_time)
    shard.sweep()
    return milliseconds


records = [create_record(f"u{index // 3}", index // 3 % SLICE_COUNT, f"r{index}") for index in range(RECORD_COUNT)]
for marker_count in (0, RECORD_COUNT // 100, RECORD_COUNT):
    shard = InMemoryShard()
    measure_job_milliseconds(
        shard, [item | {"revision": int(index < marker_count)} for index, item in enumerate(records)]
    )
    new_records = [[create_record("new", SLICE_COUNT - 1, f"{run}-{index}") for index in range(10)] for run in range(9)]
    corrections = [[records[3 * (SLICE_COUNT - 1)] | {"revision": 2 + run}] for run in range(9)]
    for name, batches in (("ingest", new_records), ("correction", corrections)):
        durations = [measure_job_milliseconds(shard, batch) for batch in batches]
        print(f"{marker_count=} {name}: median {statistics.median(durations):.1f} ms, worst {max(durations):.1f} ms")
