"""Counts the CPU time and the bytes of each role in an import into 4,096 shards, with and without regrouping.

python journal/experiments/import_cost.py [grouped]
The requests are small, so that a few records make as many ranges as a large import.
"""

import sys
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
from role_usage import measure_phase

from expunge.cli.bulk_ingest import send_tables
from expunge.cluster.temporary import TemporaryCluster

NODE_COUNT, TABLE_COUNT, TABLE_RECORDS, FEATURE_COUNT = 6, 120, 20_000, 16
# Over the size up to which a batch gets partial copies.
REQUEST_BYTES = 8 * 1024**2
CONFIG = f"""
    ensemble = {{ shard_count = 4096, feature_count = {FEATURE_COUNT}, undated_slice_count = 1 }}
    model.name = "logistic"
    training.slots_per_node = 1
    serving.processes_per_node = 1
"""


def create_table(number: int) -> pa.Table:
    random = np.random.default_rng(number)
    features = pa.FixedSizeListArray.from_arrays(
        random.random(FEATURE_COUNT * TABLE_RECORDS, np.float32), FEATURE_COUNT
    )
    user_ids = pa.array(np.arange(TABLE_RECORDS) + number * TABLE_RECORDS + 1).cast(pa.string())
    return pa.table({"user_id": user_ids, "features": features, "label": random.integers(0, 2, TABLE_RECORDS)})


with (
    tempfile.TemporaryDirectory() as directory,
    TemporaryCluster(Path(directory), CONFIG, NODE_COUNT, "etcd") as cluster,
    cluster.create_client() as client,
    measure_phase(cluster, "until trained"),
):
    ensemble = client.get_specification().ensemble if sys.argv[1:] == ["grouped"] else None
    results = list(send_tables(client, map(create_table, range(TABLE_COUNT)), REQUEST_BYTES, 2, ensemble))
    print(f"{len(results)} batches")
    assert client.wait_until_settled(1000).record_count == TABLE_COUNT * TABLE_RECORDS
