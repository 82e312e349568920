"""An import whose batches would not fit on the disk pauses by itself."""

import shutil

import numpy as np
import pyarrow as pa

from expunge.cli.bulk_ingest import send_tables
from expunge.cluster.temporary import TemporaryCluster
from tests.support.tmpfs import fill_disk, run_on_tmpfs

CONFIG = 'ensemble = { shard_count = 2, feature_count = 1024 }\nmodel.name = "logistic"'
TABLE_COUNT, TABLE_RECORDS = 30, 1000


def import_into_small_disk(directory):
    generator = np.random.default_rng(0)

    def create_table(number):
        features = pa.FixedSizeListArray.from_arrays(generator.random(1024 * TABLE_RECORDS, np.float32), 1024)
        user_ids = [f"u{number}-{row}" for row in range(TABLE_RECORDS)]
        return pa.table({"user_id": user_ids, "features": features, "label": generator.integers(0, 2, TABLE_RECORDS)})

    tables = list(map(create_table, range(TABLE_COUNT)))
    with TemporaryCluster(directory / "cluster", CONFIG, node_count=1) as cluster, cluster.create_client() as client:
        # A store keeps a tenth of the disk free, and as much as its batches take. So they can take 60% of the records.
        room_bytes = int(1.2 * sum(table.nbytes for table in tables))
        fill_disk(directory / "filler", shutil.disk_usage(directory).total // 10 + room_bytes)
        results = list(send_tables(client, tables, request_bytes=5 * 1024**2, concurrency=2))
        assert sum(result.accepted for result in results) == TABLE_COUNT * TABLE_RECORDS
        assert client.wait_until_settled(120).record_count == TABLE_COUNT * TABLE_RECORDS


def test_import_of_more_than_half_of_the_free_space_finishes(tmp_path):
    run_on_tmpfs(import_into_small_disk, tmp_path)
