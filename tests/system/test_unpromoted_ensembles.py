"""An unpromoted ensemble under steady erasures, or with failing training, on real processes."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from expunge.errors import ConflictError
from expunge.models.base import unpack_texts
from tests.support.disks import create_canary, find_canary
from tests.support.ensembles import TEXTS, build_ensemble, check_ensembles
from tests.support.in_memory_shard import create_record
from tests.support.model_plugins import ByteModel
from tests.support.system import create_config, create_records, remove_users
from tests.support.waiting import WAIT_SECONDS, wait_until


class RejectingModel(ByteModel):
    def train_slice(self, state, inputs, labels):
        if "unsupported" in unpack_texts(inputs):
            raise ValueError
        super().train_slice(state, inputs, labels)


def test_ensemble_whose_training_fails_delays_no_purge_and_recovers_exactly(start_cluster):
    cluster = start_cluster(create_config(), node_count=1)
    records = create_records(24)
    with cluster.create_client() as client:
        client.ingest([*records, create_canary("u1")])
        build_ensemble(
            client, "next", {"ensemble": {"shard_count": 1}, "model": {"name": f"{__name__}:RejectingModel"}}
        )
        client.ingest([create_record("author", 3) | {"text": "unsupported"}])
        assert find_canary(cluster.data_directory, "u1")
        erasure_id = client.erase(["u1"]).id
        wait_until(lambda: client.get_erasure(erasure_id).state == "purged")
        assert (find_canary(cluster.data_directory, "u1"), client.get_erasure(erasure_id).matched_records) == ([], 6)
        assert client.get_receipt(user_id="u1").receipt.erasures[0].matched_records == 6
        with pytest.raises(ConflictError, match="its training fails"):
            client.audit_shard(0, ensemble="next")
        with pytest.raises(ConflictError, match="training of ensemble next fails"):
            client.promote_ensemble("next")

        client.erase(["author"], wait="purged")
        check_ensembles(client, remove_users(records, ["u1"]), ["default", "next"])
        client.promote_ensemble("next")


def test_build_promotion_and_rollback_succeed_under_steady_erasures(start_cluster):
    config = create_config(min_slice_seconds=1.5).replace("slots_per_node = 1", "slots_per_node = 3")
    cluster = start_cluster(config.replace("shard_count = 4", "shard_count = 1"), node_count=1)
    records, erased_ids, is_finished = [create_record(f"u{index}", 0) for index in range(2000)], [], threading.Event()

    def send_erasures():
        with cluster.create_client() as client:
            for index in itertools.takewhile(lambda _: not is_finished.wait(0.15), itertools.count()):
                erased_ids.append(f"u{index}")
                client.erase(erased_ids[-1:], wait="queued")

    with cluster.create_client() as client, ThreadPoolExecutor() as executor:
        client.ingest(records)
        client.wait_until_settled(WAIT_SECONDS)
        sender = executor.submit(send_erasures)
        try:
            wait_until(lambda: len(erased_ids) > 1)
            build_ensemble(client, "next", {"ensemble": {"seed": 1}, "model": {"name": "logistic"}})
            for name in ("next", "default"):
                wait_until(lambda name=name: client.get_ensemble(name).voting_shards == 0)
                client.promote_ensemble(name)
                assert client.predict(TEXTS).ensemble == name
        finally:
            is_finished.set()
        sender.result()
        check_ensembles(client, remove_users(records, erased_ids), ["default", "next"])
