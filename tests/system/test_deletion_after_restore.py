"""The deletion of an unpromoted ensemble whose training hangs, with and without a restore."""

import contextlib
import time

import pytest

from expunge.errors import ConflictError
from expunge.models.base import unpack_texts
from tests.support.commands import get_json_output
from tests.support.ensembles import build_ensemble
from tests.support.in_memory_shard import create_record
from tests.support.model_plugins import ByteModel
from tests.support.system import SHARD_COUNT, create_config, create_records
from tests.support.waiting import wait_until


class HangingModel(ByteModel):
    def train_slice(self, state, inputs, labels):
        while "unsupported" in unpack_texts(inputs):
            time.sleep(0.05)
        super().train_slice(state, inputs, labels)


@pytest.mark.parametrize("is_restored", [False, True])
def test_ensemble_whose_training_hangs_can_be_deleted(start_cluster, is_restored):
    cluster = start_cluster(create_config().replace("slots_per_node = 1", "slots_per_node = 2"), node_count=1)
    with cluster.create_client() as client:
        client.ingest(create_records(24))
        build_ensemble(client, "next", {"ensemble": {"shard_count": 1}, "model": {"name": f"{__name__}:HangingModel"}})
        client.ingest([create_record("author", 3) | {"text": "unsupported"}])
        erasure_id = client.erase(["u1"]).id
        wait_until(lambda: client.get_status().voting_shards == SHARD_COUNT)
    cluster.stop()
    if is_restored:
        get_json_output("restore", "--data-directory", cluster.data_directory, "--from-disks")
    cluster.start()
    with cluster.create_client() as client:
        wait_until(lambda: client.get_status().voting_shards == SHARD_COUNT)
        with contextlib.suppress(ConflictError):
            client.delete_ensemble("next")
        assert [ensemble.name for ensemble in client.list_ensembles()] == ["default"]
        wait_until(lambda: client.get_erasure(erasure_id).purged_at)
        assert client.get_erasure(erasure_id).matched_records == 5
