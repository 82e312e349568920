"""A cluster that release 0.1.0 created is upgraded one node at a time, under load."""

import asyncio

import psutil

from expunge.config import TlsConfig
from expunge.protocol import ProbeLeader
from expunge.transport.rpc import RpcPool
from tests.support.commands import get_json_output
from tests.support.machines import NODE_NAMES, REPOSITORY_DIRECTORY, MachineCluster
from tests.support.released import extract_released_build
from tests.support.system import SHARD_COUNT, SLICE_COUNT, create_records, get_shard_index
from tests.support.traffic import run_checked_traffic
from tests.support.waiting import WAIT_SECONDS

IDLE_SHARD_INDEX = 0


def test_rolling_upgrade_fails_no_request_and_retrains_nothing(tmp_path):
    released_directory = extract_released_build(tmp_path / "released")
    with MachineCluster(tmp_path, build_directory=released_directory) as cluster:
        cluster.start_nodes()
        children = psutil.Process(cluster.supervisors["a"].pid).children()
        assert {child.environ()["PYTHONPATH"] for child in children} == {str(released_directory / "src")}
        with cluster.create_client() as client:
            client.ingest(create_records())
            shard_before = client.wait_until_settled(WAIT_SECONDS).shards[IDLE_SHARD_INDEX]
            cluster.build_directory = REPOSITORY_DIRECTORY
            with run_checked_traffic(cluster, create_records(), IDLE_SHARD_INDEX):
                for name in NODE_NAMES:
                    cluster.stop_node(name)
                    cluster.start_nodes(name)
                    get_json_output("status", "--wait-healthy", "--data-directory", cluster.get_data_directory(name))
            status = client.wait_until_settled(WAIT_SECONDS)
            assert status.shards[IDLE_SHARD_INDEX].training_count == shard_before.training_count

            # The released checkpoints are still loaded: a user of the last slice costs only that slice.
            user_ids = (f"u{index}" for index in range(SLICE_COUNT - 1, 240, SLICE_COUNT))
            user_id = next(user_id for user_id in user_ids if get_shard_index(user_id) == IDLE_SHARD_INDEX)
            assert client.erase([user_id]).wait_until("purged", WAIT_SECONDS).matched_records == 1
            assert client.get_status().shards[IDLE_SHARD_INDEX].last_trained_slice_count == 1
            assert all(client.audit_shard(index).is_match for index in range(SHARD_COUNT))

            # The cluster may now hold formats that the released build cannot read, so the leader refuses that build.
            assert "upgrade the node" in " ".join(asyncio.run(probe_as_released_build(cluster)))


async def probe_as_released_build(cluster: MachineCluster) -> list[str]:
    tls_directory = cluster.ca_file.parent
    tls = TlsConfig(*(str(tls_directory / name) for name in ("certificate.pem", "key.pem", "ca.pem")))
    pool = RpcPool(cluster.secrets.internal_token, tls)
    calls = [pool.call(node.host, node.get_port("controller"), ProbeLeader(), 30) for node in cluster.nodes.values()]
    replies = await asyncio.gather(*calls, return_exceptions=True)
    await pool.close()
    return list(map(str, replies))
