"""Which controller may record the identity of a new cluster."""

from types import SimpleNamespace

import pytest

from expunge.cluster import model_requirement
from expunge.cluster.credentials import generate_secrets
from expunge.cluster.deployment import Deployment
from expunge.cluster.preparation import prepare_model_in_process
from expunge.config import ClusterConfig, Config, EnsembleConfig, ModelConfig, NodeConfig
from expunge.errors import UnavailableError
from expunge.models import conformance
from expunge.services.controller.server import Controller
from expunge.services.identity import IDENTITY_KEY
from expunge.training import compilation
from tests.support.base_plug_ins import MODEL_NAME
from tests.support.pretrained_plug_ins import UndeclaredBaseModel


class IdentityWrittenError(Exception):
    pass


class OwnBaseModel(UndeclaredBaseModel):
    def __init__(self, specification):
        self.base = specification.model.options.get("base")


OWN_BASE_NAME = f"{__name__}:OwnBaseModel"


@pytest.mark.parametrize(
    ("model", "stored_identity", "expected_error"),
    [
        (ModelConfig(MODEL_NAME, options={"base": "/source"}), None, UnavailableError),
        (ModelConfig(MODEL_NAME, options={"base": "/source"}), b"identity", IdentityWrittenError),
        (ModelConfig(MODEL_NAME, options={"base": "/source"}, base_digest="ab" * 32), None, IdentityWrittenError),
        (ModelConfig("absent_package:Model", options={"base": "/source"}), None, UnavailableError),
        (ModelConfig(OWN_BASE_NAME), None, IdentityWrittenError),
        (ModelConfig(OWN_BASE_NAME, options={"base": "small"}), None, IdentityWrittenError),
        (ModelConfig(OWN_BASE_NAME, options={"base": 10}), None, IdentityWrittenError),
    ],
)
async def test_node_without_the_base_does_not_found_the_cluster(
    tmp_path, monkeypatch, model, stored_identity, expected_error
):
    def prepare_model(specification, launcher, base_access=None):
        return prepare_model_in_process(specification, base_access)

    async def read(keys):
        return [{IDENTITY_KEY: stored_identity}[key] for key in keys]

    async def compare_and_write(expected_values, values):
        raise IdentityWrittenError

    monkeypatch.setattr(model_requirement, "prepare_model", prepare_model)
    monkeypatch.setattr(compilation, "compile_kernels", lambda specification: None)
    monkeypatch.setattr(conformance, "find_plug_in_error", lambda specification: "")
    monkeypatch.setenv("EXPUNGE_BASE_STORE", "")  # The preparation sets it.
    config = Config(EnsembleConfig(), model, cluster=ClusterConfig((NodeConfig("a"),)))
    deployment = Deployment(tmp_path, config, generate_secrets(), node_name="a")
    deployment = model_requirement.prepare_deployment(deployment, None, is_new_cluster=False, is_joining=False)
    controller = Controller.__new__(Controller)
    controller._settings, controller._identity = deployment.list_processes()[0], None
    controller._store = SimpleNamespace(read=read, compare_and_write=compare_and_write)
    with pytest.raises(expected_error):
        await controller._check_identity()
