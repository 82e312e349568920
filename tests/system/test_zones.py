"""Zones, on real processes."""

import signal
from collections import defaultdict

from expunge.catalog import create_default_catalog
from expunge.cluster.temporary import TemporaryCluster
from expunge.config import EnsembleConfig, NodeConfig, TrainingSpecification
from expunge.control.nodes.placement import Placement
from expunge.control.replicas import get_layout
from expunge.control.state.write_batch import WriteBatch
from tests.support.commands import get_json_output
from tests.support.disks import create_canary, find_canary
from tests.support.machines import MachineCluster
from tests.support.system import (
    SHARD_COUNT,
    compute_expected_digests,
    create_config,
    create_records,
    get_settled_digests,
    remove_users,
)
from tests.support.waiting import WAIT_SECONDS, wait_until

RECORDS = create_records(120) + [create_canary(f"u{index}") for index in range(40)]


def list_segment_holders(node_directories):
    """Return, for each shard, the distinct sets of nodes that hold one of its segments."""
    holders = defaultdict(set)
    for directory in node_directories:
        for path in directory.glob("objects/shard-*/*-segment*"):
            holders[path.parent.name, path.name].add(directory.name)
    shards = defaultdict(set)
    for (group, _), names in holders.items():
        shards[group].add(frozenset(names))
    return shards


def wait_until_placed(node_directories, *zone_history):
    catalog = create_default_catalog(TrainingSpecification(EnsembleConfig(shard_count=SHARD_COUNT)))
    placement = Placement(WriteBatch(), {})
    for zones in zone_history:
        layout = get_layout(placement.place_nodes([NodeConfig(name, zone=zones[name]) for name in zones], catalog))
    groups = [f"shard-{index}" for index in range(SHARD_COUNT)]
    expected = {group: {frozenset(layout.select_owners(group))} for group in groups}
    wait_until(lambda: list_segment_holders(node_directories) == expected)
    return [{zones[name] for name in layout.select_owners(group)} for group in groups]


def test_wave_and_ingest_finish_with_a_zone_down_and_the_purge_follows_its_return(tmp_path):
    zones = {f"node-{index}": f"zone-{index % 3}" for index in range(6)}
    user_ids, late_records = [f"u{index}" for index in range(40)], [create_canary(f"late{index}") for index in range(9)]
    cluster = TemporaryCluster(tmp_path, create_config(), node_count=6, metadata="etcd", zone_count=3)
    with cluster, cluster.create_client() as client:
        client.ingest(RECORDS)
        client.wait_until_settled(WAIT_SECONDS)
        status = wait_until(lambda: (status := client.get_status()).health == "healthy" and status)
        assert {node.name: node.zone for node in status.nodes} == zones
        assert all(len(owner_zones) == 3 for owner_zones in wait_until_placed(list(tmp_path.glob("node-*")), zones))

        lost_names = [name for name, zone in zones.items() if zone == zones[status.leader_node]]
        for name in lost_names:
            cluster.signal_processes(signal.SIGSTOP, name)
        try:
            erasure = client.erase(user_ids, wait="retrained")
            client.ingest(late_records)
            expected_digests = compute_expected_digests(remove_users(RECORDS, user_ids) + late_records)
            assert get_settled_digests(client) == expected_digests
            wait_until(lambda: client.predict(["word1"]).voting_shards == SHARD_COUNT)
            assert client.get_erasure(erasure.id).state == "retrained"
        finally:
            for name in lost_names:
                cluster.signal_processes(signal.SIGCONT, name)
        client.get_erasure(erasure.id).wait_until("purged", WAIT_SECONDS)
        assert not any(find_canary(tmp_path, user_id) for user_id in user_ids[:3])
        wait_until_placed(list(tmp_path.glob("node-*")), zones)


def test_running_cluster_gets_zones_with_a_rolling_restart(tmp_path):
    # The quorum, a to c, has a majority in the zone x.
    zones = {"a": "x", "b": "x", "c": "y", "d": "z"}
    with MachineCluster(tmp_path, node_names=list(zones)) as cluster, cluster.create_client() as client:
        node_directories = [cluster.get_data_directory(name) / name for name in zones]
        cluster.start_nodes()
        client.ingest(RECORDS)
        client.wait_until_settled(WAIT_SECONDS)
        wait_until_placed(node_directories, dict.fromkeys(zones))

        def list_problem_codes():
            return [problem.code for problem in client.get_status().problems]

        erasures = []
        for index, name in enumerate(zones):
            config_path = tmp_path / name / "etc" / "expunge.toml"
            text = config_path.read_text()
            for node_name, zone in zones.items():
                text = text.replace(f'{{ name = "{node_name}",', f'{{ name = "{node_name}", zone = "{zone}",')
            config_path.write_text(text)
            cluster.stop_node(name)
            erasures.append(client.erase([f"u{index}"]))
            cluster.start_nodes(name)
            wait_until(
                lambda name=name: list_problem_codes() == ["zone_at_risk" if name == "d" else "zones_incomplete"]
            )

        arguments = ("--data-directory", cluster.get_data_directory("c"))
        get_json_output("quorum", "add", "d", *arguments)
        get_json_output("quorum", "remove", "b", *arguments)
        wait_until(lambda: list_problem_codes() == [])
        history = [dict.fromkeys(zones) | dict(list(zones.items())[:count]) for count in range(len(zones) + 1)]
        assert all(len(owner_zones) == 3 for owner_zones in wait_until_placed(node_directories, *history))
        user_ids = [f"u{index}" for index in range(len(zones))]
        for erasure, user_id in zip(erasures, user_ids, strict=True):
            client.get_erasure(erasure.id).wait_until("purged", WAIT_SECONDS)
            assert not find_canary(tmp_path, user_id)
        assert get_settled_digests(client) == compute_expected_digests(remove_users(RECORDS, user_ids))
        assert all(client.audit_shard(index).is_match for index in range(SHARD_COUNT))
