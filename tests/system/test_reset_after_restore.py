"""The counts of an erasure whose records a reset has removed, after a restore."""

import contextlib

from expunge.errors import ExpungeError
from tests.support.commands import get_json_output
from tests.support.ensembles import build_ensemble
from tests.support.in_memory_shard import create_record
from tests.support.system import create_records
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_ensemble_interference import RejectingModel, create_plug_in_config


def test_erasure_is_not_unmatched_after_a_reset_a_restore_and_a_deletion(start_cluster, tmp_path):
    pause_path, model_name = tmp_path / "pause", f"{RejectingModel.__module__}:RejectingModel"
    cluster = start_cluster(create_plug_in_config("PausingModel", pause_path, shard_count=4, slot_count=4), 1)
    with cluster.create_client() as client:
        client.ingest(create_records(24))
        build_ensemble(client, "next", {"ensemble": {"shard_count": 1}, "model": {"name": model_name}})
        client.ingest([create_record("author", 3) | {"text": "unsupported"}])
        client.wait_until_settled(WAIT_SECONDS)
        wait_until(lambda: client.get_status().nodes[0].trainer_count == 4)  # A trainer's start would pause too.
        pause_path.touch()
        erasure_id = client.erase(["u1"]).id
        wait_until(lambda: client.get_status(ensemble="next").shards[0].erasure_sequence == 1)
        client.erase(["author"], wait="queued")
        wait_until(lambda: client.get_ensemble("next").voting_shards == 1)
        client.promote_ensemble("next")
    cluster.stop()
    pause_path.unlink()
    get_json_output("restore", "--data-directory", cluster.data_directory, "--from-disks")
    cluster.config_text = cluster.config_text.replace("slots_per_node = 4", "slots_per_node = 1\nmin_slice_seconds = 1")
    cluster.start()
    with cluster.create_client() as client:
        with contextlib.suppress(ExpungeError):  # The deletion may wait for the counts.
            client.delete_ensemble("default")
        wait_until(lambda: client.get_erasure(erasure_id).retrained_at)
        assert client.get_erasure(erasure_id).matched_records in (5, None)
