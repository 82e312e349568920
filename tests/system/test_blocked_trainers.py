"""A build whose plug-in does not return from a slice, on real processes."""

import contextlib
import ctypes
import os
import signal
import sys

import pytest

from expunge.errors import ExpungeError
from expunge.models.base import unpack_texts
from tests.support.model_plugins import ByteModel
from tests.support.system import create_config, create_records
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.support.workers import run_worker


class BlockingModel(ByteModel):
    library_class = ctypes.CDLL

    def train_slice(self, state, inputs, labels):
        if "blocking" in unpack_texts(inputs) and os.path.exists(os.environ["BLOCK_DIRECTORY"]):
            command = b'd=$BLOCK_DIRECTORY; touch "$d/started" "$d/pid-$PPID"; '
            command += b'while [ -e "$d/started" ]; do sleep 0.2; done'
            self.library_class(None).system(command)
        super().train_slice(state, inputs, labels)


class GilHoldingModel(BlockingModel):
    library_class = ctypes.PyDLL


@pytest.mark.parametrize("class_name", ["BlockingModel", "GilHoldingModel"])
def test_promoted_plug_in_trains_after_a_blocked_build_is_deleted(start_cluster, tmp_path, monkeypatch, class_name):
    (block_directory := tmp_path / "block").mkdir()
    monkeypatch.setenv("BLOCK_DIRECTORY", str(block_directory))
    config = create_config(extra='[model]\nname = "tests.support.model_plugins:ByteModel"\n')
    cluster, records = start_cluster(config, node_count=1), create_records(20)
    with cluster.create_client() as client:
        client.ingest([records[0] | {"text": "blocking"}, *records[2:]])
        client.wait_until_settled(WAIT_SECONDS)
        client.create_ensemble("next", {"model": {"name": f"tests.system.test_blocked_trainers:{class_name}"}})
        wait_until((block_directory / "started").exists)
        try:
            client.delete_ensemble("next")
            batch_number = client.ingest([records[1]]).batch_number
            with contextlib.suppress(TimeoutError, ExpungeError):
                client.wait_until_settled(WAIT_SECONDS)
            assert client.get_status().trained_batch_number >= batch_number
        finally:
            (block_directory / "started").unlink()


def resume_process(pid):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("is_on_worker", [False, True])
def test_build_that_holds_the_gil_yields_to_an_erasure_and_then_finishes(
    start_cluster, tmp_path, monkeypatch, is_on_worker
):
    (block_directory := tmp_path / "block").mkdir()
    monkeypatch.setenv("BLOCK_DIRECTORY", str(block_directory))
    # After 15 s, the build's share of the slots' time may protect one of its jobs from preemption.
    config = create_config().replace("slots_per_node = 1", "slots_per_node = 2")
    cluster, records = start_cluster(config, node_count=1), create_records(20)
    with cluster.create_client() as client, contextlib.ExitStack() as resources:
        client.ingest([record | {"text": "blocking"} for record in records])
        client.wait_until_settled(WAIT_SECONDS)
        client.create_ensemble("next", {"model": {"name": "tests.system.test_blocked_trainers:GilHoldingModel"}})
        resources.callback((block_directory / "started").unlink, missing_ok=True)
        wait_until(lambda: len(list(block_directory.glob("pid-*"))) >= 2)
        if is_on_worker:
            description = cluster.read_description()
            for pid in (process.pid for process in description.processes if process.role == "trainer"):
                os.kill(pid, signal.SIGSTOP)
                resources.callback(resume_process, pid)
            variables = {"EXPUNGE_GATEWAY_URLS": description.gateway_urls[0], "EXPUNGE_TOKEN": description.worker_token}
            variables["PYTHONPATH"] = os.pathsep.join(sys.path)
            resources.enter_context(run_worker(tmp_path / "worker", variables, "--slots", "2"))
            wait_until(lambda: len(list(block_directory.glob("pid-*"))) >= 4)
        client.erase([records[-1]["user_id"]], wait="queued")
        wait_until(lambda: sum(shard.record_count for shard in client.get_status().shards) < len(records))
        (block_directory.rename(tmp_path / "unblocked") / "started").unlink()
        wait_until(lambda: client.get_status().ensembles[1].state == "ready")
