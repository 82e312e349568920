"""A new default applies only to a new cluster, and a new field does not change an existing specification."""

import json
import shutil

import msgspec
import pytest

from expunge.cluster.defaults import load_initial_config
from expunge.cluster.deployment import read_stored_cluster, resolve_local_deployment, store_deployment
from expunge.config import Config, EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.errors import InvalidInputError
from tests.support.machines import NODE_NAMES, MachineCluster
from tests.support.system import MODEL_TABLE
from tests.support.waiting import wait_until

RELEASED_SPECIFICATION = (
    b'{"ensemble":{"shard_count":16,"seed":0,"slice_days":30,"undated_slice_count":8,"placement":"hash",'
    b'"id_block_size":8192,"aggregation":"mean_logit","user_id_type":"string","record_id_type":"string",'
    b'"feature_count":0},"model":{"name":"logistic","options":{}}}'
)


class ExtendedEnsembleConfig(EnsembleConfig, frozen=True):
    new_share: float = 0.25


def test_default_specification_is_encoded_as_the_first_release_did():
    assert msgspec.json.encode(Config().get_specification()) == RELEASED_SPECIFICATION


@pytest.mark.parametrize(("value", "is_encoded"), [(0.25, False), (0.5, True)])
def test_new_field_is_encoded_only_if_it_differs_from_its_default(value, is_encoded):
    ensemble = msgspec.toml.decode(f"new_share = {value}", type=ExtendedEnsembleConfig)
    assert ("new_share" in json.loads(msgspec.json.encode(ensemble))) == is_encoded


def test_new_cluster_gets_the_founding_defaults(tmp_path):
    assert resolve_local_deployment(tmp_path).config.ensemble.user_id_type == "auto"


@pytest.mark.parametrize(
    ("config_text", "expected_name", "expected_aggregation"),
    [
        ("", "subword", "count_weighted"),
        ('model.name = "subword"', "subword", "count_weighted"),
        ('ensemble.aggregation = "count_weighted"\nmodel.options.learning_rate = 1', "subword", "count_weighted"),
        ('ensemble.aggregation = "mean_logit"\nmodel.name = "subword"', "subword", "mean_logit"),
        ('model.name = "logistic"', "logistic", "mean_logit"),
        ('model.name = "network"', "network", "mean_logit"),
        ("model.options.learning_rate = 8", "logistic", "mean_logit"),
        ('ensemble.aggregation = "mean_logit"', "logistic", "mean_logit"),
        ('ensemble.aggregation = "confidence_weighted"', "logistic", "confidence_weighted"),
        ('ensemble.placement = "id_block"', "logistic", "confidence_weighted"),
        ("ensemble.feature_count = 3", "logistic", "mean_logit"),
    ],
)
def test_default_model_suits_the_configured_keys(config_text, expected_name, expected_aggregation, tmp_path):
    path = tmp_path / "config.toml"
    path.write_text(config_text)
    specification = resolve_local_deployment(tmp_path, path).config.get_specification()
    assert (specification.model.name, specification.ensemble.aggregation) == (expected_name, expected_aggregation)


@pytest.mark.parametrize(
    ("config_text", "expected_version"),
    [("", 2), ('name = "subword"', 2), ("version = 1", 1), ("version = 2\noptions.learning_rate = 1", 2)],
)
def test_new_cluster_gets_the_latest_subword_unless_it_names_a_version(config_text, expected_version, tmp_path):
    path = tmp_path / "config.toml"
    path.write_text(f"[model]\n{config_text}")
    model = resolve_local_deployment(tmp_path, path).config.model
    assert (model.name, model.version) == ("subword", expected_version)


def test_cluster_of_subword_version_1_keeps_it(tmp_path):
    path = tmp_path / "config.toml"
    path.write_text("model.version = 1")
    store_deployment(resolve_local_deployment(tmp_path, path), "1")
    assert msgspec.json.encode(read_stored_cluster(tmp_path).config.model) == b'{"name":"subword","options":{}}'
    for config_text in ("", 'model.name = "subword"'):
        path.write_text(config_text)
        assert resolve_local_deployment(tmp_path, path).config.model.version == 1
    path.write_text("model.version = 2")
    with pytest.raises(InvalidInputError, match="version from 1 to 2"):
        resolve_local_deployment(tmp_path, path)


def test_new_directory_may_inherit_version_1_after_it_stored_the_default(tmp_path):
    deployment = resolve_local_deployment(tmp_path)
    store_deployment(deployment, "2")
    source = TrainingSpecification(deployment.config.ensemble, ModelConfig("subword"))
    store_deployment(deployment.inherit_specification(source), "1")
    assert resolve_local_deployment(tmp_path).config.model.version == 1


def test_replaced_model_name_gets_its_own_default_aggregation():
    assert load_initial_config(None, "network").get_specification().ensemble.aggregation == "mean_logit"


def test_restart_takes_omitted_keys_from_the_stored_specification(tmp_path):
    path = tmp_path / "config.toml"
    path.write_text('[ensemble]\nuser_id_type = "string"\nshard_count = 4')
    founded = resolve_local_deployment(tmp_path, path)
    store_deployment(founded, "model-1")
    path.write_text("")
    for config_path in (path, None):
        assert resolve_local_deployment(tmp_path, config_path).config.ensemble == founded.config.ensemble
    path.write_text('[ensemble]\nuser_id_type = "auto"')
    with pytest.raises(InvalidInputError, match="user_id_type from 'string' to 'auto'"):
        resolve_local_deployment(tmp_path, path)


def test_wiped_node_that_starts_together_with_its_peers_takes_omitted_keys_from_them(tmp_path):
    with MachineCluster(tmp_path) as cluster:
        paths = [tmp_path / name / "etc" / "expunge.toml" for name in NODE_NAMES]
        text = paths[0].read_text()
        for path in paths:
            path.write_text(text.replace("[ensemble]\n", '[ensemble]\nuser_id_type = "string"\n'))
        cluster.start_nodes()
        with cluster.create_client() as client:
            client.ingest([{"user_id": "Kim@example.com", "text": "hello", "label": 0}])
        for name, path in zip(NODE_NAMES, paths, strict=True):
            cluster.stop_node(name)
            path.write_text(text.replace(MODEL_TABLE, ""))
        shutil.rmtree(cluster.get_data_directory("a"))
        cluster.start_nodes()
        url, body = f"{cluster.get_url('a')}/v1/erasure-previews", {"user_ids": ["Kim@example.com"]}

        def has_matched_user() -> bool:
            try:
                reply = cluster.send_request(url, cluster.secrets.token, body)
            except OSError:
                return False
            return reply.status == 200 and json.loads(reply[2])["matched_records"] == [1]

        wait_until(has_matched_user)
        assert read_stored_cluster(cluster.get_data_directory("a")).config.ensemble.user_id_type == "string"
        assert read_stored_cluster(cluster.get_data_directory("a")).config.model.name == "logistic"
