"""P2 and P4 during a wave, while every write to the leader's file system blocks in the kernel."""

import asyncio
import subprocess
import sys
import time
from pathlib import Path

import pytest

from expunge.cluster.temporary import TemporaryCluster
from faults import namespaces
from tests.support.fault_runs import REPOSITORY_DIRECTORY
from tests.support.system import create_config, create_records, send_request
from tests.support.waiting import WAIT_SECONDS, wait_until

LEASE_SECONDS = 2
CONFIG = create_config(extra=f"[serving]\nlease_seconds = {LEASE_SECONDS}\n")


def test_every_predictor_answers_and_a_wave_is_acknowledged(tmp_path):
    if not namespaces.can_create_namespaces():
        pytest.skip("this needs mount namespaces and loop devices")
    # The mount needs a process with private namespaces.
    subprocess.run(
        [sys.executable, "-m", "tests.system.test_stalled_disk", tmp_path], cwd=REPOSITORY_DIRECTORY, check=True
    )


def predict_everywhere(description):
    body, token = {"texts": ["word1"]}, description.token
    return [send_request(url, "POST", "/v1/predict", token, body) for url in description.predictor_urls]


def check_wave(client, description):
    erasure = client.erase([f"u{index}" for index in range(40)], wait="queued")
    acknowledged_time, deadline = None, time.monotonic() + WAIT_SECONDS
    while acknowledged_time is None or time.monotonic() < acknowledged_time + 2 * LEASE_SECONDS:
        first_clean_version = client.get_erasure(erasure.id).first_clean_version
        replies = predict_everywhere(description)
        assert [reply.status for reply in replies] == [200] * 3, replies
        if first_clean_version is None:
            assert time.monotonic() < deadline, "the wave was not acknowledged"
        else:
            assert min(reply.body["version"] for reply in replies) >= first_clean_version
            acknowledged_time = acknowledged_time or time.monotonic()
        time.sleep(0.1)


async def run_wave_with_stalled_disk(data_directory):
    namespaces.create_network([])
    for node_name in ("node-0", "node-1", "node-2"):
        (data_directory / node_name).mkdir(parents=True)
        namespaces.create_disk(node_name, data_directory / node_name)
    with TemporaryCluster(data_directory, CONFIG, metadata="etcd") as cluster, cluster.create_client() as client:
        description = cluster.read_description()
        client.ingest(create_records())
        client.wait_until_settled(WAIT_SECONDS)
        wait_until(lambda: {reply.status for reply in predict_everywhere(description)} == {200})
        async with namespaces.delay_writes(data_directory / client.get_status().leader_node, 2 * WAIT_SECONDS):
            await asyncio.to_thread(check_wave, client, description)


if __name__ == "__main__":
    assert namespaces.enter_private_namespaces()
    asyncio.run(run_wave_with_stalled_disk(Path(sys.argv[1], "cluster")))
