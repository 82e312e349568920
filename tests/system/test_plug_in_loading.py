"""A trainer loads one ensemble's plug-in while it trains another's."""

import time
from pathlib import Path

import numpy as np

from expunge.models.base import unpack_texts
from tests.support.ensembles import build_ensemble
from tests.support.in_memory_shard import create_record
from tests.support.system import create_records
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_ensemble_interference import GlobalGeneratorModel, create_plug_in_config

LONG_SLICE_SECONDS = 5


class SeededModel(GlobalGeneratorModel):
    """Seeds NumPy's global generator at the start of a slice, and draws from it at the end."""

    def train_slice(self, state, inputs, labels):
        with self.lock:
            np.random.seed(int(state["step_count"]))
            while "long slice" in unpack_texts(inputs) and self.pause_path.exists():
                Path(f"{self.pause_path}-reached").touch()
                time.sleep(0.05)
            state["weights"] += np.random.random(256)
            state["step_count"] += len(labels)


def test_first_job_of_a_plug_in_does_not_change_the_weights_of_another(start_cluster, tmp_path):
    pause_path, model_name = tmp_path / "pause", f"{__name__}:SeededModel"
    config = create_plug_in_config("GlobalGeneratorModel", pause_path, shard_count=1, slot_count=1)
    config = config.replace(f"{GlobalGeneratorModel.__module__}:GlobalGeneratorModel", model_name)
    cluster = start_cluster(config, node_count=1)
    with cluster.create_client() as client:
        client.ingest(create_records(24))
        model = {"name": model_name, "options": {"pause_path": str(tmp_path / "absent")}}
        build_ensemble(client, "next", {"ensemble": {"shard_count": 1}, "model": model})
        client.wait_until_settled(WAIT_SECONDS)
    cluster.start()  # A new trainer has loaded only the promoted ensemble's plug-in.
    with cluster.create_client() as client:
        pause_path.touch()
        client.ingest([create_record("author", 9) | {"text": "long slice"}])
        client.erase(["u0"], wait="queued")
        wait_until(Path(f"{pause_path}-reached").exists)
        time.sleep(LONG_SLICE_SECONDS)
        pause_path.unlink()
        client.wait_until_settled(WAIT_SECONDS)
        assert client.audit_shard(0).is_match
