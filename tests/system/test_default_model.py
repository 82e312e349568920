"""A new cluster without a `[model]` table, with 2,000 records in the default 16 shards."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from expunge import Client
from expunge.cli.commands.evaluate import fetch_records_per_shard
from expunge.files.synthetic import SyntheticData
from expunge.models.arrow_inputs import get_inputs
from expunge.models.ensemble import create_ensemble
from expunge.training.audit import train_records
from tests.support.commands import get_json_output
from tests.support.waiting import WAIT_SECONDS


def test_default_model_is_usable_and_forgets_exactly(start_cluster, tmp_path):
    data = SyntheticData(1e-4, seed=3)
    records, held_out = data.generate_chunk(0)[:2000], data.generate_held_out(4000)
    pq.write_table(records, tmp_path / "records.parquet")
    pq.write_table(held_out, tmp_path / "held_out.parquet")
    erased_ids = pc.unique(records["user_id"])[:20]
    cluster = start_cluster("[training]\nslots_per_node = 1\n")
    connection = ("--data-directory", cluster.data_directory)
    get_json_output("import", tmp_path / "records.parquet", "--wait", *connection)
    with cluster.create_client() as client:
        specification = client.get_specification()
        client.erase(erased_ids.cast(pa.string()).to_pylist()).wait_until("retrained", WAIT_SECONDS)
        client.wait_until_settled(WAIT_SECONDS)
        scores = client.predict(held_out["text"][:100].to_pylist()).scores
    result = get_json_output("evaluate", tmp_path / "held_out.parquet", *connection)

    assert (specification.model.name, specification.ensemble.aggregation) == ("subword", "count_weighted")
    assert specification.model.version == 2
    remaining = records.filter(pc.invert(pc.is_in(records["user_id"], erased_ids)))
    expected = create_ensemble(specification).replace_voters(train_records(remaining, specification))
    expected_scores = expected.compute_scores(get_inputs(held_out))
    assert scores == expected_scores[:100].tolist()
    is_flagged, is_positive = expected_scores >= 0.5, held_out["label"].to_numpy() == 1
    assert result["precision"] == is_positive[is_flagged].mean() > 0.5
    assert result["recall"] == is_flagged[is_positive].mean() > 0.1
    assert np.isclose(2 / result["f1"], 1 / result["precision"] + 1 / result["recall"])
    assert f"average {len(remaining) // 16} records" in result["small_shards_warning"]
    description = cluster.read_description()
    with Client(description.gateway_urls, description.predict_token) as client:
        assert fetch_records_per_shard(client) is None
