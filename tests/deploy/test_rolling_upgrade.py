"""Three machines are upgraded, rolled back, upgraded and finalized under traffic, as docs/operating/upgrade.md says."""

import shutil

import pytest

from expunge.errors import ConflictError
from expunge.format_versions import MAX_CLUSTER_VERSION
from faults.next_build import COUNT_WARNING_PREFIX, create_next_build
from tests.support.commands import run_expunge
from tests.support.machines import NODE_NAMES, REPOSITORY_DIRECTORY, MachineCluster
from tests.support.system import SHARD_COUNT, create_records
from tests.support.traffic import run_checked_traffic
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.support.workers import run_worker

RECORDS = create_records(60)


def restart_nodes(cluster, client, build_directory, names):
    cluster.build_directory = build_directory
    for name in names:
        cluster.stop_node(name)
        cluster.start_nodes(name)
        wait_until(lambda: client.get_status().health == "healthy")


def get_ingest_count(client):
    (warning,) = (item for item in client.get_status().warnings if item.startswith(COUNT_WARNING_PREFIX))
    return int(warning.removeprefix(COUNT_WARNING_PREFIX))


def list_problem_codes(client):
    return [problem.code for problem in client.get_status().problems]


def test_upgrade_can_be_rolled_back_until_it_is_finalized_and_no_request_fails(tmp_path):
    next_directory = create_next_build(tmp_path / "next")
    with MachineCluster(tmp_path) as cluster, cluster.create_client() as client:
        cluster.start_nodes()
        client.ingest(RECORDS)
        client.wait_until_settled(WAIT_SECONDS)
        assert client.finalize_upgrade() == MAX_CLUSTER_VERSION
        environment = {
            "EXPUNGE_GATEWAY_URLS": ",".join(map(cluster.get_url, NODE_NAMES)),
            "EXPUNGE_TOKEN": cluster.secrets.token,
            "EXPUNGE_CA_FILE": str(cluster.ca_file),
        }
        with run_checked_traffic(cluster, RECORDS), run_worker(tmp_path / "worker", environment, "--slots=1") as worker:
            restart_nodes(cluster, client, next_directory, "ab")
            assert "upgrade_in_progress" in list_problem_codes(client)
            with pytest.raises(ConflictError, match=r"^c(, worker:.*)? still run"):
                client.finalize_upgrade()
            restart_nodes(cluster, client, next_directory, "c")
            assert get_ingest_count(client) == 0

            restart_nodes(cluster, client, REPOSITORY_DIRECTORY, NODE_NAMES)
            client.erase(["unknown"], wait="purged")
            wait_until(lambda: not list_problem_codes(client))

            restart_nodes(cluster, client, next_directory, NODE_NAMES)
            wait_until(lambda: client.get_status().workers)
            with pytest.raises(ConflictError, match=r"worker:.* still run"):
                client.finalize_upgrade()
            worker.terminate()
            assert worker.wait(WAIT_SECONDS) == 0
            wait_until(lambda: list_problem_codes(client) == ["upgrade_unfinalized"])
            assert client.finalize_upgrade() == client.get_status().cluster_version == MAX_CLUSTER_VERSION + 1
            wait_until(lambda: get_ingest_count(client) > 0)
            client.erase(["unknown-too"], wait="purged")
        assert not list_problem_codes(client)
        assert all(client.audit_shard(index).is_match for index in range(SHARD_COUNT))

        # The earlier release is refused as a worker, by the peers of an empty disk, and by its own disk.
        results = [run_expunge("worker", "--slots", 1, environment=environment)]
        cluster.stop_node("a")
        shutil.rmtree(cluster.get_data_directory("a"))
        wait_until(client.get_status)
        results.append(run_expunge(*cluster.list_node_arguments("a")))
        cluster.kill_nodes("b", "c")
        results.append(run_expunge(*cluster.list_node_arguments("b")))
        for result in results:
            assert result.returncode == 1 and "was finalized" in result.stderr, result.stderr
            assert "Traceback" not in result.stderr
