from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.data.records.schema import get_record_schema, validate_records
from expunge.errors import InvalidInputError
from expunge.files.synthetic import SLICE_MICROSECONDS, START_MICROSECONDS, SyntheticData
from expunge.models.arrow_inputs import get_inputs
from expunge.models.metrics import compute_metrics
from expunge.models.registry import load_model

pytestmark = pytest.mark.xdist_group("synthetic")

DATA = SyntheticData(scale=0.001, seed=3)


@pytest.fixture(scope="module")
def records() -> pa.Table:
    return pa.concat_tables(DATA.iterate_chunks())


def get_slice_indexes(table: pa.Table) -> np.ndarray:
    return (table["created_at"].cast(pa.int64()).to_numpy() - START_MICROSECONDS) // SLICE_MICROSECONDS


def select_users(table: pa.Table, user_ids: list[str]) -> pa.Table:
    return table.filter(pc.is_in(table["user_id"], pa.array(user_ids, pa.large_string())))


def compute_recall(training: pa.Table, held_out: pa.Table) -> float:
    model = load_model(TrainingSpecification())
    state = model.create_state()
    training = training.sort_by("created_at")
    model.train_slice(state, get_inputs(training), training["label"].to_numpy())
    scores = model.compute_logits(model.export_weights(state), get_inputs(held_out))
    return compute_metrics(held_out["label"].to_numpy(), scores).recall_at_1_percent_fpr


@pytest.mark.parametrize("scale", [1e-6, 0.000037, 0.00071])
def test_record_and_user_counts_are_exact(scale: float) -> None:
    table = pa.concat_tables(SyntheticData(scale, seed=1).iterate_chunks())
    assert len(table) == len(table["record_id"].unique()) == round(300_000_000 * scale)
    assert table["user_id"].unique().to_pylist() == [str(index + 1) for index in range(round(90_000_000 * scale))]


def test_records_are_valid_and_span_36_slices(records: pa.Table) -> None:
    assert records.schema == get_record_schema(EnsembleConfig())
    assert validate_records(records, EnsembleConfig()).equals(records)
    assert np.unique(get_slice_indexes(records)).tolist() == list(range(36))
    assert START_MICROSECONDS % SLICE_MICROSECONDS == 0


def test_output_depends_only_on_scale_and_seed(records: pa.Table) -> None:
    last_chunk = SyntheticData(0.001, seed=3).generate_chunk(DATA.chunk_count - 1)
    assert records[-len(last_chunk) :].equals(last_chunk)
    assert SyntheticData(0.001, seed=4).generate_chunk(0)["text"][:100] != records["text"][:100]


def test_distributions_are_skewed(records: pa.Table) -> None:
    record_counts = np.sort(np.bincount(records["user_id"].cast(pa.int64()).to_numpy())[1:])
    assert record_counts[-900:].sum() > 0.2 * len(records)
    sizes = pc.binary_length(records["text"]).to_numpy()
    assert 75 < sizes.mean() < 85
    assert sizes.min() < 5 and sizes.max() > 300
    assert 0.08 < pc.mean(records["label"]).as_py() < 0.13
    words = Counter(" ".join(records["text"][:50_000].to_pylist()).split())
    word_counts = sorted(words.values(), reverse=True)
    assert 30 < word_counts[10] / word_counts[1000] < 300


def test_unsharded_model_finds_about_half_of_the_abuse_and_old_data_is_worse(records: pa.Table) -> None:
    held_out = DATA.generate_held_out(50_000)
    assert 0.4 < compute_recall(records, held_out) < 0.6
    by_date = records.sort_by("created_at")
    assert compute_recall(by_date[:100_000], held_out) < 0.8 * compute_recall(by_date[-100_000:], held_out)


def test_waves_have_their_shapes(records: pa.Table) -> None:
    new, adjacent, uniform = (DATA.select_wave(shape, 5000) for shape in ("new", "adjacent", "uniform"))
    for wave in (new, adjacent, uniform):
        assert len(select_users(records, wave)["user_id"].unique()) == 5000
    assert set(get_slice_indexes(select_users(records, new))) == {35}
    assert int(adjacent[-1]) - int(adjacent[0]) == 4999
    assert get_slice_indexes(select_users(records, adjacent)).min() == 0
    assert len(set(get_slice_indexes(select_users(records, uniform)))) == 36
    assert uniform == DATA.select_wave("uniform", 5000) != DATA.select_wave("uniform", 5000, seed=1)


@pytest.mark.parametrize("scale", [0.01, 1])
def test_large_scales_have_50000_new_accounts(scale: float) -> None:
    data = SyntheticData(scale, seed=0)
    assert set(get_slice_indexes(data.generate_users(data.select_wave("new", 50_000)))) == {35}


def test_generated_users_equal_their_rows_in_the_chunks(records: pa.Table) -> None:
    user_ids = [*DATA.select_wave("uniform", 500), "1", "30000", "30001", "90000", "1"]
    assert DATA.generate_users(user_ids).equals(select_users(records, user_ids))


def test_held_out_and_live_records_are_recent_and_of_other_users(records: pa.Table) -> None:
    tables = [DATA.generate_held_out(1000), DATA.generate_live(1000, 0), DATA.generate_live(1000, 1)]
    combined = pa.concat_tables(tables)
    assert set(get_slice_indexes(combined)) == {35}
    assert len(combined["record_id"].unique()) == 3000
    assert len(select_users(records, combined["user_id"].to_pylist())) == 0


def test_campaign_is_learnable_only_from_its_own_records(records: pa.Table) -> None:
    campaign = DATA.generate_campaign(1500)
    assert campaign.records["user_id"].unique().to_pylist() == campaign.user_ids
    assert pc.max(campaign.records["created_at"]).as_py() < pc.min(campaign.held_out["created_at"]).as_py()
    benign = DATA.generate_held_out(20_000).filter(pc.field("label") == 0)
    held_out = pa.concat_tables([campaign.held_out.filter(pc.field("label") == 1), benign])
    assert compute_recall(records, held_out) < 0.1
    assert compute_recall(pa.concat_tables([records, campaign.records]), held_out) > 0.7


def test_impossible_arguments_are_refused() -> None:
    with pytest.raises(InvalidInputError, match="scale"):
        SyntheticData(float("nan"), 0)
    with pytest.raises(InvalidInputError, match="at most 6000"):
        DATA.select_wave("new", 6001)
    with pytest.raises(InvalidInputError, match="user_ids"):
        DATA.generate_users(["90001"])
