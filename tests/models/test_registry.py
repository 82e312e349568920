import msgspec
import pytest

from expunge.config import Config, EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.models.registry import compute_specification_digest, describe_environment, load_model

PLUG_IN = "tests.support.model_plugins:ByteModel"


@pytest.mark.parametrize(
    ("ensemble", "model", "message"),
    [
        (EnsembleConfig(), ModelConfig("logistics"), "neither one of"),
        (EnsembleConfig(), ModelConfig("tests.support.model_plugins:Missing"), "cannot be imported"),
        (EnsembleConfig(), ModelConfig("tests.support.model_plugins:IncompleteModel"), "needs version"),
        (EnsembleConfig(), ModelConfig(options={"rate": 1}), "unknown field `rate`"),
        (EnsembleConfig(), ModelConfig("network", {"learning_rate": 0}), "learning_rate"),
        (EnsembleConfig(placement="id_block", aggregation="mean_logit"), ModelConfig(), "campaign"),
        (EnsembleConfig(placement="id_block", aggregation="majority_vote"), ModelConfig(), "campaign"),
        (EnsembleConfig(placement="id_block"), ModelConfig("network"), "only with model"),
        (EnsembleConfig(aggregation="confidence_weighted"), ModelConfig(PLUG_IN), "only with model"),
        (EnsembleConfig(aggregation="count_weighted"), ModelConfig(), "only with model"),
        (EnsembleConfig(feature_count=3), ModelConfig("subword"), "takes texts"),
        (EnsembleConfig(feature_count=3), ModelConfig("subword", version=2), "takes texts"),
        (EnsembleConfig(), ModelConfig("subword", version=3), "accepts at most 2"),
        (EnsembleConfig(), ModelConfig(PLUG_IN, version=2), "accepts at most 1"),
        (EnsembleConfig(placement="id_block", aggregation="count_weighted"), ModelConfig("subword"), "campaign"),
    ],
)
def test_unusable_specification_is_refused(ensemble, model, message):
    with pytest.raises(InvalidInputError, match=message):
        load_model(TrainingSpecification(ensemble, model))


def test_plug_in_with_missing_library_is_refused(monkeypatch):
    monkeypatch.setattr(f"{PLUG_IN.replace(':', '.')}.libraries", ["not-installed"])
    with pytest.raises(InvalidInputError, match="lists 'not-installed'"):
        load_model(TrainingSpecification(model=ModelConfig(PLUG_IN)))


def test_specification_digest_covers_settings_and_model_version():
    specification = TrainingSpecification()
    model = load_model(specification)
    digest = compute_specification_digest(specification, model.version)
    assert compute_specification_digest(Config().get_specification(), model.version) == digest
    assert compute_specification_digest(TrainingSpecification(EnsembleConfig(seed=1)), model.version) != digest
    model.version = "other"
    assert compute_specification_digest(specification, model.version) != digest


def test_only_plug_ins_depend_on_environment():
    assert describe_environment(load_model(TrainingSpecification())) == ""
    environment = describe_environment(load_model(TrainingSpecification(model=ModelConfig(PLUG_IN))))
    assert f"msgspec {msgspec.__version__}" in environment
