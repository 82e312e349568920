"""A plug-in that fails `check-model` founds no cluster, and an existing cluster does not serve it silently."""

import os
from pathlib import Path

import pytest

from expunge.cluster.temporary import TemporaryCluster
from expunge.errors import ExpungeError
from tests.support.waiting import wait_until


def test_new_cluster_refuses_the_model_and_an_existing_one_reports_it(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    config_text = 'training.slots_per_node = 1\nmodel.name = "tests.support.model_plugins:BatchNormalizedModel"\n'
    with (
        pytest.raises(ExpungeError, match=r"values\s+differ,\s+by\s+up\s+to\s+\d"),
        TemporaryCluster(tmp_path, config_text, node_count=1),
    ):
        pass
    with TemporaryCluster(tmp_path, f"{config_text}serving.allow_nonconforming_model = true", node_count=1) as cluster:
        cluster.config_text = config_text
        cluster.start()
        with cluster.create_client() as client:
            wait_until(lambda: "model_nonconforming" in [problem.code for problem in client.get_status().problems])
            assert client.get_status().health != "healthy"
