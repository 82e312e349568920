"""A trainer constructs one ensemble's plug-in while it trains another's."""

import time
from pathlib import Path

import numpy as np
import pytest

from tests.support.ensembles import build_ensemble
from tests.support.in_memory_shard import create_record
from tests.support.system import create_records
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_plug_in_loading import LONG_SLICE_SECONDS, SeededModel


class ConstructorSeededModel(SeededModel):
    """Also seeds NumPy's global generator in its constructor."""

    def __init__(self, specification):
        super().__init__(specification)
        np.random.seed(specification.ensemble.seed)


@pytest.mark.parametrize(
    "second_model_name",
    [
        f"{__name__}:ConstructorSeededModel",
        "tests.support.import_seeded_model:ImportSeededModel",
    ],
)
def test_constructor_of_a_plug_in_does_not_change_the_weights_of_another(start_cluster, tmp_path, second_model_name):
    pause_path, model_name = tmp_path / "pause", f"{__name__}:ConstructorSeededModel"
    config = f"""
        [ensemble]
        shard_count = 1
        [training]
        slots_per_node = 1
        [model]
        name = "{model_name}"
        options = {{ pause_path = "{pause_path}" }}
    """
    cluster = start_cluster(config, node_count=1)
    with cluster.create_client() as client:
        client.ingest(create_records(24))
        model = {"name": second_model_name, "options": {"pause_path": str(tmp_path / "absent")}}
        build_ensemble(client, "next", {"model": model})
        client.wait_until_settled(WAIT_SECONDS)
    cluster.start()  # A new trainer has constructed only the default ensemble's plug-in.
    with cluster.create_client() as client:
        pause_path.touch()
        client.ingest([create_record("author", 9) | {"text": "long slice"}])
        client.erase(["u0"], wait="queued")
        wait_until(Path(f"{pause_path}-reached").exists)
        time.sleep(LONG_SLICE_SECONDS)
        pause_path.unlink()
        client.wait_until_settled(WAIT_SECONDS)
        assert client.audit_shard(0).is_match
