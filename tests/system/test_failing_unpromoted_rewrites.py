"""The retries of an unpromoted shard's failing train job must leave time for its rewrite jobs."""

from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from tests.support.ensembles import build_ensemble
from tests.support.model_plugins import ByteModel
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS, wait_until

REWRITE_TIMEOUT_SECONDS = 40


class FailingModel(ByteModel):
    """Training fails while the file `failure_path` exists."""

    def __init__(self, specification):
        super().__init__(specification)
        self.failure_path = Path(specification.model.options["failure_path"])

    def train_slice(self, state, inputs, labels):
        if self.failure_path.exists():
            raise MemoryError
        super().train_slice(state, inputs, labels)


def create_dated_records(age_days):
    created_at = datetime.now(UTC) - timedelta(age_days)
    return [
        {"user_id": f"u{index}", "text": "word", "label": index % 2, "created_at": created_at} for index in range(40)
    ]


def build_failing_ensemble(client, failure_path, shard_count):
    client.ingest(create_dated_records(400) + create_dated_records(2))
    model = {"name": f"{__name__}:FailingModel", "options": {"failure_path": str(failure_path)}}
    build_ensemble(client, "next", {"ensemble": {"shard_count": shard_count}, "model": model})
    client.wait_until_settled(WAIT_SECONDS)
    failure_path.touch()


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(create_config().replace("slots_per_node = 1", "slots_per_node = 3"), node_count=1)


def test_failing_shard_without_an_erasure_applies_the_cutoff(cluster, tmp_path):
    with cluster.create_client() as client:
        build_failing_ensemble(client, tmp_path / "failure", shard_count=1)
    cluster.config_text += "[retention]\nmax_age_days = 200\n"
    (tmp_path / "failure").unlink()
    cluster.start()
    (tmp_path / "failure").touch()
    with cluster.create_client() as client:
        client.confirm_retention(200)
        wait_until(lambda: client.get_status().retention.pending_shards == 0, REWRITE_TIMEOUT_SECONDS)


def test_erasure_is_purged_although_another_failing_shard_holds_its_batch(cluster, tmp_path):
    with cluster.create_client() as client:
        build_failing_ensemble(client, tmp_path / "failure", shard_count=2)
        client.wait_until_trained(client.ingest(create_dated_records(1)).batch_number, WAIT_SECONDS)
        erasure_id = client.erase(["u5"]).id
        wait_until(lambda: client.get_erasure(erasure_id).state == "purged", REWRITE_TIMEOUT_SECONDS)
