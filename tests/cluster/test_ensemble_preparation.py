"""The values of the keys that `ensemble create` omits."""

import tomllib

import msgspec
import pytest

from expunge.cluster.deployment import resolve_local_deployment
from expunge.cluster.ensemble_preparation import complete_specification
from expunge.config import Config, EnsembleConfig, TrainingSpecification
from expunge.errors import InvalidInputError

SUBWORD_1 = 'ensemble.aggregation = "count_weighted"\nmodel.name = "subword"\n'
SUBWORD_2 = SUBWORD_1 + "model.version = 2\n"
LOGISTIC = 'model.name = "logistic"\n'
NETWORK = 'model.name = "network"\n'
PLUG_IN = 'ensemble.aggregation = "majority_vote"\nmodel.name = "package:Model"\nmodel.options.depth = 3\n'
SHARDS = "ensemble.shard_count = 7\n"
RATE = "model.options.learning_rate = 0.4\n"


def parse_specification(text):
    return msgspec.toml.decode(text, type=Config).get_specification()


@pytest.mark.parametrize(
    ("promoted", "request_text", "expected"),
    [
        *((model, SHARDS, model + SHARDS) for model in (SUBWORD_1, SUBWORD_2 + RATE, LOGISTIC, NETWORK, PLUG_IN)),
        (PLUG_IN, 'ensemble.placement = "hash"\n' + SHARDS, PLUG_IN + SHARDS),
        (PLUG_IN, 'model.name = "package:Model"', 'model.name = "package:Model"'),
        (SUBWORD_1, 'model.name = "subword"\n' + RATE, SUBWORD_2 + RATE),
        (LOGISTIC, RATE, LOGISTIC + RATE),
        (LOGISTIC, 'ensemble.placement = "id_block"', LOGISTIC + 'ensemble.placement = "id_block"'),
        # A named model or another version gets its own defaults, and keeps the layout.
        (SUBWORD_1 + RATE, "model.version = 2", SUBWORD_2),
        (PLUG_IN + SHARDS, 'model.name = "subword"', SUBWORD_2 + SHARDS),
        (SUBWORD_2 + RATE, LOGISTIC, LOGISTIC),
        (LOGISTIC + SHARDS, "", SUBWORD_2 + SHARDS),
        (SUBWORD_1, "", SUBWORD_2),
        (PLUG_IN, "", SUBWORD_2),
    ],
)
def test_omitted_keys_keep_the_promoted_values(promoted, request_text, expected):
    tables = tomllib.loads(request_text)
    specification = complete_specification(tables, parse_specification(promoted))
    assert specification == parse_specification(expected)
    # A repeated request takes its omitted keys from the ensemble that the first one created.
    assert complete_specification(tables, specification) == specification


@pytest.mark.parametrize(
    ("promoted", "request_text"),
    [
        (SUBWORD_2, RATE),
        (SUBWORD_2, 'ensemble.aggregation = "mean_logit"'),
        (SUBWORD_2, 'ensemble.placement = "id_block"'),
        (LOGISTIC, "model.version = 2"),
        (LOGISTIC, 'ensemble.aggregation = "count_weighted"'),
        (PLUG_IN, RATE),
    ],
)
def test_ambiguous_model_is_refused(promoted, request_text):
    with pytest.raises(InvalidInputError, match="ambiguous"):
        complete_specification(tomllib.loads(request_text), parse_specification(promoted))


def test_new_cluster_refuses_an_option_that_json_would_change(tmp_path):
    (tmp_path / "expunge.toml").write_text(PLUG_IN + "model.options.limit = inf\n")
    with pytest.raises(InvalidInputError, match=r"model\.options\.limit = inf"):
        resolve_local_deployment(tmp_path / "data", tmp_path / "expunge.toml")


@pytest.mark.parametrize(
    ("names", "expected"), [(["scam", "spam"], ("spam", 3)), (["scam"], (None, 3)), ([], (None, 0))]
)
def test_label_keys_are_inherited_while_they_apply(names, expected):
    source = EnsembleConfig(label_names=("spam",), default_label_name="spam", extra_feature_count=3)
    ensemble = complete_specification({"ensemble": {"label_names": names}}, TrainingSpecification(source)).ensemble
    assert (ensemble.default_label_name, ensemble.extra_feature_count) == expected
