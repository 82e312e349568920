import json

import pytest

from expunge.cli.main import run_command
from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.models.conformance import CHECKS, check_model
from expunge.models.registry import BUILT_IN_MODELS


@pytest.mark.parametrize(
    ("name", "version", "feature_count"),
    [*((name, 1, 0) for name in BUILT_IN_MODELS), ("subword", 2, 0), ("logistic", 1, 5), ("network", 1, 5)],
)
def test_built_in_model_conforms(name, version, feature_count):
    ensemble = EnsembleConfig(feature_count=feature_count)
    results = check_model(TrainingSpecification(ensemble, ModelConfig(name, version=version)))
    assert {result.name: result.error for result in results} == dict.fromkeys(CHECKS)


@pytest.mark.parametrize(
    ("class_name", "check_name"),
    [
        ("CopiedStateModel", "state_update"),
        ("UnseededModel", "repeated_run"),
        ("UnsavedOptimizerModel", "resumed_run"),
        ("SharedStateModel", "shard_isolation"),
        ("SaltedHashModel", "separate_process"),
        ("BatchNormalizedModel", "predictions"),
        ("WeightCachingModel", "predictions"),
    ],
)
def test_command_rejects_faulty_model(class_name, check_name, capsys):
    assert run_command(["check-model", f"tests.support.model_plugins:{class_name}", "--json"]) == 1
    failed_names = [check["name"] for check in json.loads(capsys.readouterr().out)["checks"] if check["error"]]
    assert failed_names[0] == check_name


def test_command_accepts_plug_in_from_configuration(tmp_path, capsys):
    path = tmp_path / "expunge.toml"
    path.write_text('[model]\nname = "tests.support.model_plugins:ByteModel"\n')
    assert run_command(["check-model", "--config", str(path)]) == 0
    assert "ByteModel conforms" in capsys.readouterr().out


def test_command_reports_missing_module(capsys):
    assert run_command(["check-model", "missing_module:Model"]) == 1
    assert "cannot be imported" in capsys.readouterr().err
