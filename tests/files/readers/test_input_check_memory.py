"""The checks of a whole input keep little for each file."""

import tracemalloc

import pyarrow as pa
import pyarrow.parquet as pq

from expunge.config import EnsembleConfig
from expunge.files.readers import RecordMapping, read_records

FILE_COUNT = 10
MAX_BYTES_PER_FILE = 100_000


def test_memory_does_not_grow_with_the_file_count(tmp_path):
    times = list(range(1_700_000_000, 1_750_000_000, 10_007))
    columns = {"user_id": "u1", "text": "hi", "label": 0}
    table = pa.table({name: [value] * len(times) for name, value in columns.items()} | {"created_at": times})
    for index in range(FILE_COUNT):
        pq.write_table(table, tmp_path / f"part-{index}.parquet")
    tracemalloc.start()
    try:
        sizes = [
            tracemalloc.get_traced_memory()[0]
            for _ in read_records(tmp_path, EnsembleConfig(), RecordMapping(date_format="unix"))
        ]
    finally:
        tracemalloc.stop()
    assert sizes[-1] - sizes[1] < MAX_BYTES_PER_FILE * FILE_COUNT
