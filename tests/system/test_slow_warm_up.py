"""A plug-in whose first call in each process is slow, as with a JIT compiler, beside another plug-in."""

import time
from pathlib import Path

from tests.support.ensembles import build_ensemble
from tests.support.system import create_records
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_ensemble_interference import ByteModel, create_plug_in_config

COMPILATION_SECONDS = 12
ERASURE_INTERVAL_SECONDS = 4
MAX_ERASURE_COUNT = 16


class CompilingModel(ByteModel):
    """The first slice of a process takes COMPILATION_SECONDS if the file `delay_path` exists."""

    is_compiled = False

    def __init__(self, specification):
        super().__init__(specification)
        self.delay_path = Path(specification.model.options["delay_path"])

    def train_slice(self, state, inputs, labels):
        if not CompilingModel.is_compiled and self.delay_path.exists():
            time.sleep(COMPILATION_SECONDS)
        CompilingModel.is_compiled = True
        super().train_slice(state, inputs, labels)


def test_erasure_is_retrained_although_later_ones_cancel_the_job_with_the_warm_up(start_cluster, tmp_path):
    delay_path = tmp_path / "delay"
    config = create_plug_in_config("PausingModel", tmp_path / "absent", shard_count=4, slot_count=1)
    cluster = start_cluster(config, node_count=1)
    with cluster.create_client() as client:
        client.ingest(create_records(100))
        model = {"name": f"{__name__}:CompilingModel", "options": {"delay_path": str(delay_path)}}
        build_ensemble(client, "next", {"ensemble": {"shard_count": 2}, "model": model})
        client.wait_until_settled(WAIT_SECONDS)
    cluster.start()  # A new trainer has warmed up only the promoted ensemble's plug-in.
    with cluster.create_client() as client:
        client.wait_until_settled(WAIT_SECONDS)
        wait_until(lambda: client.get_status().nodes[0].trainer_count == 1)
        delay_path.touch()
        erasure_id = client.erase(["u0"], wait="queued").id
        for index in range(1, MAX_ERASURE_COUNT):
            time.sleep(ERASURE_INTERVAL_SECONDS)
            if client.get_erasure(erasure_id).retrained_at:
                break
            client.erase([f"u{index}"], wait="queued")
        assert client.get_erasure(erasure_id).retrained_at
