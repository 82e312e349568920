"""Counts and weights that depend on what another ensemble does, on real processes."""

import contextlib
import threading
import time
from pathlib import Path

import numpy as np

from expunge.errors import ExpungeError
from expunge.models.base import unpack_texts
from tests.support.ensembles import build_ensemble
from tests.support.in_memory_shard import create_record
from tests.support.model_plugins import ByteModel
from tests.support.system import create_records
from tests.support.waiting import WAIT_SECONDS, wait_until


class PausingModel(ByteModel):
    """Stands for a slow model: a slice does not end while the file `pause_path` exists."""

    def __init__(self, specification):
        super().__init__(specification)
        self.pause_path = Path(specification.model.options["pause_path"])

    def train_slice(self, state, inputs, labels):
        while self.pause_path.exists():
            time.sleep(0.05)
        super().train_slice(state, inputs, labels)


class RejectingModel(ByteModel):
    def train_slice(self, state, inputs, labels):
        if "unsupported" in unpack_texts(inputs):
            raise ValueError
        super().train_slice(state, inputs, labels)


class GlobalGeneratorModel(ByteModel):
    """Seeds NumPy's global generator for each slice. Its lock makes it pass `check-model`."""

    def __init__(self, specification):
        super().__init__(specification)
        self.pause_path = Path(specification.model.options["pause_path"])
        self.lock = threading.Lock()

    def train_slice(self, state, inputs, labels):
        with self.lock:
            np.random.seed(int(state["step_count"]))
            for _ in range(8):
                state["weights"] += np.random.random((16, 256)).mean(axis=0)
            while "long slice" in unpack_texts(inputs) and self.pause_path.exists():
                Path(f"{self.pause_path}-reached").touch()
                np.random.random(4096)
            state["step_count"] += len(labels)


def create_plug_in_config(class_name: str, pause_path: Path, shard_count: int, slot_count: int) -> str:
    return f"""
        [ensemble]
        shard_count = {shard_count}
        [training]
        slots_per_node = {slot_count}
        [model]
        name = "{__name__}:{class_name}"
        options = {{ pause_path = "{pause_path}" }}
    """


def test_erasure_is_not_unmatched_after_the_promotion_of_an_ensemble_that_was_reset(start_cluster, tmp_path):
    pause_path = tmp_path / "pause"
    cluster = start_cluster(create_plug_in_config("PausingModel", pause_path, shard_count=4, slot_count=2))
    with cluster.create_client() as client:
        client.ingest(create_records(24))
        build_ensemble(
            client, "next", {"ensemble": {"shard_count": 1}, "model": {"name": f"{__name__}:RejectingModel"}}
        )
        client.ingest([create_record("author", 3) | {"text": "unsupported"}])
        client.wait_until_settled(WAIT_SECONDS)
        pause_path.touch()
        erasure_id = client.erase(["u1"]).id
        wait_until(lambda: client.get_status(ensemble="next").shards[0].erasure_sequence == 1)
        client.erase(["author"], wait="queued")
        wait_until(lambda: client.get_ensemble("next").voting_shards == 1)
        client.promote_ensemble("next")
        with contextlib.suppress(ExpungeError):  # The deletion may wait for the counts.
            client.delete_ensemble("default")
        pause_path.unlink()
        wait_until(lambda: client.get_erasure(erasure_id).state == "purged")
        assert client.get_receipt(user_id="u1").receipt.erasures[0].matched_records in (5, None)


def test_wave_does_not_train_beside_another_plug_in(start_cluster, tmp_path):
    pause_path = tmp_path / "pause"
    config = create_plug_in_config("GlobalGeneratorModel", tmp_path / "absent", shard_count=8, slot_count=1)
    cluster = start_cluster(config, node_count=1)
    with cluster.create_client() as client:
        client.ingest([*create_records(), create_record("author", 0) | {"text": "long slice"}])
        client.wait_until_settled(WAIT_SECONDS)
        pause_path.touch()
        client.create_ensemble(
            "next", {"model": {"name": f"{__name__}:GlobalGeneratorModel", "options": {"pause_path": str(pause_path)}}}
        )
        wait_until(Path(f"{pause_path}-reached").exists)
        client.erase([f"u{index}" for index in range(100)], wait="retrained")
        pause_path.unlink()
        assert [index for index in range(8) if not client.audit_shard(index).is_match] == []
