import numpy as np
import pyarrow as pa
import pytest

from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.files.synthetic import SyntheticData
from expunge.models.arrow_inputs import get_inputs
from expunge.models.conformance import train_slices
from expunge.models.ensemble import create_ensemble
from expunge.models.metrics import compute_metrics
from expunge.models.registry import load_model
from expunge.training.audit import train_records

pytestmark = pytest.mark.xdist_group("accuracy")

DATA = SyntheticData(scale=0.001, seed=0)


def train_ensemble(specification, tables):
    model = load_model(specification)
    voters = {}
    for shard_index, table in enumerate(tables):
        table = table.take(np.random.default_rng(0).permutation(len(table))).sort_by("created_at")
        voters[shard_index] = model.export_weights(
            train_slices(model, [(get_inputs(table), table["label"].to_numpy())])
        )
    return create_ensemble(specification).replace_voters(voters)


@pytest.fixture(scope="module")
def shard_tables():
    table = pa.concat_tables(DATA.iterate_chunks())
    shard_indexes = table["user_id"].cast(pa.int64()).to_numpy() % 16
    return [table.filter(shard_indexes == shard_index) for shard_index in range(16)]


@pytest.mark.parametrize(
    ("name", "aggregation"),
    [("logistic", "mean_logit"), ("logistic", "confidence_weighted"), ("network", "mean_logit")],
)
def test_default_settings_are_usable_at_default_threshold(name, aggregation, shard_tables):
    specification = TrainingSpecification(EnsembleConfig(aggregation=aggregation), ModelConfig(name))
    held_out = DATA.generate_held_out(30_000)
    labels = held_out["label"].to_numpy()
    scores = train_ensemble(specification, shard_tables).compute_scores(get_inputs(held_out))
    assert compute_metrics(labels, scores).auc > 0.85
    assert np.mean(scores[labels == 1] >= 0.5) > 0.3
    assert np.mean(scores[labels == 0] >= 0.5) < 0.05


def test_confidence_weighted_keeps_campaign_that_one_shard_saw(shard_tables):
    campaign = DATA.generate_campaign(1500)
    tables = [pa.concat_tables([shard_tables[0], campaign.records]), *shard_tables[1:]]
    recalls = {}
    for aggregation in ("mean_logit", "confidence_weighted"):
        ensemble = train_ensemble(TrainingSpecification(EnsembleConfig(aggregation=aggregation)), tables)
        recalls[aggregation] = np.mean(ensemble.compute_scores(get_inputs(campaign.held_out)) >= 0.5)
    assert recalls["confidence_weighted"] > 0.7
    assert recalls["mean_logit"] < 0.5


def test_confidence_weighted_keeps_recall_at_fixed_threshold_when_voters_drop():
    specification = TrainingSpecification(EnsembleConfig(shard_count=64, aggregation="confidence_weighted"))
    voters = train_records(pa.concat_tables(DATA.iterate_chunks()), specification)
    ensemble = create_ensemble(specification).replace_voters(voters)
    held_out = DATA.generate_held_out(30_000)
    labels, inputs = held_out["label"].to_numpy(), get_inputs(held_out)
    settled = compute_metrics(labels, ensemble.compute_scores(inputs))
    scores = ensemble.replace_voters(dict.fromkeys(range(48))).compute_scores(inputs)
    recall = np.mean(scores[labels == 1] >= settled.threshold_at_1_percent_fpr)
    assert recall > 0.9 * settled.recall_at_1_percent_fpr


def test_network_learns_exclusive_or():
    vectors = np.random.default_rng(0).normal(size=(5000, 2)).astype(np.float32)
    labels = (vectors.prod(1) > 0).astype(np.int8)
    model = load_model(TrainingSpecification(EnsembleConfig(feature_count=2), ModelConfig("network")))
    weights = model.export_weights(train_slices(model, [(vectors[:4000], labels[:4000])]))
    assert compute_metrics(labels[4000:], model.compute_logits(weights, vectors[4000:])).auc > 0.95
