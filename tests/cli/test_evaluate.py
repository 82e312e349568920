from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.cli import local_training, record_partition
from expunge.cli.commands.evaluate import describe_small_shards
from expunge.cli.comparisons import get_default_learning_rates, measure_dropout
from expunge.cluster.temporary import TemporaryCluster
from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.data.records.schema import validate_records
from expunge.errors import InvalidInputError
from expunge.files.synthetic import SyntheticData
from expunge.models.arrow_inputs import get_inputs
from expunge.models.ensemble import create_ensemble
from expunge.training.audit import train_records
from tests.support.commands import get_json_output, run_expunge

DATA = SyntheticData(1e-4, seed=3)
PLUG_IN = ModelConfig("tests.support.model_plugins:ByteModel")


@pytest.mark.parametrize(("model", "max_part_bytes"), [(ModelConfig(), 10_000), (PLUG_IN, 2**30)])
def test_unsharded_model_equals_one_shard(
    model: ModelConfig, max_part_bytes: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(record_partition, "MAX_BUFFER_BYTES", 500_000)
    monkeypatch.setattr(local_training, "MAX_SLICE_PART_BYTES", max_part_bytes)
    dated = DATA.generate_chunk(0)[:6000]
    table = validate_records(dated, EnsembleConfig())
    undated = validate_records(dated[:500].drop_columns("created_at"), EnsembleConfig())
    tables = [table[:4000], undated, table[3000:]]
    one_shard = TrainingSpecification(EnsembleConfig(shard_count=1), model)
    expected = create_ensemble(one_shard).replace_voters(train_records(pa.concat_tables(tables), one_shard))

    (actual,) = local_training.train_unsharded_models(tables, TrainingSpecification(model=model), [None])

    inputs = get_inputs(DATA.generate_held_out(200))
    assert actual.compute_scores(inputs).tolist() == expected.compute_scores(inputs).tolist()


def test_plug_in_keeps_its_options() -> None:
    assert get_default_learning_rates(TrainingSpecification(model=PLUG_IN)) == [None]


def test_training_without_records_is_refused() -> None:
    with pytest.raises(InvalidInputError, match="no records"):
        local_training.train_voters([], TrainingSpecification())
    with pytest.raises(InvalidInputError, match="no records"):
        local_training.train_unsharded_models([], TrainingSpecification(), [1])


def test_dropout_reports_worst_draw() -> None:
    specification = TrainingSpecification(EnsembleConfig(shard_count=2))
    voters = local_training.train_voters([DATA.generate_chunk(0)], specification)
    held_out = DATA.generate_held_out(5000)
    labels, inputs = held_out["label"].to_numpy(), get_inputs(held_out)
    single_voters = [create_ensemble(specification).replace_voters({0: weights}) for weights in voters.values()]
    is_flagged = np.array([ensemble.compute_scores(inputs) >= 0.4 for ensemble in single_voters])

    report = measure_dropout(voters, [held_out], specification, threshold=0.4)

    assert [result.voter_count for result in report.results] == [2, 1]
    assert report.results[1].recall_at_threshold == is_flagged[:, labels == 1].mean(axis=1).min()
    assert report.results[1].false_positive_rate_at_threshold == is_flagged[:, labels == 0].mean(axis=1).max()


@pytest.mark.parametrize(
    "arguments",
    [("--learning-rate", "1"), ("--threshold", "0.5"), ("--shard-dropout", "--threshold", "2"), ("--records", "x.csv")],
)
def test_invalid_flags_are_refused(arguments: tuple[str, ...]) -> None:
    process = run_expunge("evaluate", "held_out.csv", *arguments)
    assert process.returncode != 0
    assert f"{arguments[-2]} needs" in process.stderr


@pytest.mark.parametrize(
    ("ensemble", "records_per_shard", "has_warning"),
    [
        (EnsembleConfig(), 5000, True),
        (EnsembleConfig(aggregation="count_weighted"), 5000, False),
        (EnsembleConfig(shard_count=1), 100, False),
    ],
)
def test_small_shards_are_reported(ensemble: EnsembleConfig, records_per_shard: int, has_warning: bool) -> None:
    assert (describe_small_shards(ensemble, records_per_shard) is not None) == has_warning


def test_local_comparisons_agree_with_cluster(tmp_path: Path) -> None:
    records_path, held_out_path = tmp_path / "records.parquet", tmp_path / "held_out.parquet"
    pq.write_table(DATA.generate_chunk(0), records_path)
    pq.write_table(DATA.generate_held_out(5000), held_out_path)
    with TemporaryCluster(tmp_path / "cluster", "[ensemble]\nshard_count = 8\n", node_count=1) as cluster:
        connection = ("--data-directory", cluster.data_directory)
        get_json_output("import", records_path, "--wait", *connection)
        command = ("evaluate", held_out_path, "--unsharded", "--shard-dropout", *connection)
        result = get_json_output(*command)
        assert get_json_output(*command, "--records", records_path)["unsharded"] == result["unsharded"]
        text = run_expunge(*command, "--learning-rate", "3", "--threshold", "0.5").stdout

    assert result["unsharded"]["metrics"]["auc"] > 0.7
    dropout = result["shard_dropout"]
    assert [row["voter_count"] for row in dropout["results"]] == [8, 6, 4, 2]
    assert dropout["threshold"] == result["threshold_at_1_percent_fpr"]
    assert dropout["results"][0]["recall_at_threshold"] == result["recall_at_1_percent_fpr"]
    assert "learning rate 3:" in text
    assert "Threshold 0.5000" in text
