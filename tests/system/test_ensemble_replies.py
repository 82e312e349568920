"""Replies about versions and ensembles stay true while the ensembles change."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from expunge.errors import ConflictError, NotFoundError
from tests.support.ensembles import SECOND_CONFIG, TEXTS, build_ensemble
from tests.support.system import SHARD_COUNT, create_config, create_records
from tests.support.waiting import WAIT_SECONDS, wait_until


def test_old_version_is_described_with_its_own_ensembles(start_cluster):
    cluster = start_cluster(create_config(), node_count=1)
    with cluster.create_client() as client:
        client.ingest(create_records())
        first_version = client.wait_until_settled(WAIT_SECONDS).version
        build_ensemble(client, "next")
        expected = [client.get_version(version) for version in (first_version, client.predict(TEXTS).version)]
        assert [len(item.voters) for item in expected] == [SHARD_COUNT] * 2
        promotion = client.promote_ensemble("next")
        client.delete_ensemble("default")
        client.create_ensemble("default", SECOND_CONFIG)
        cluster.signal_processes(signal.SIGKILL, role="controller")
        for name in (None, "default"):
            assert [client.get_version(item.version, ensemble=name) for item in expected] == expected
        assert client.get_version(promotion.version).ensemble == "next"
        with pytest.raises(NotFoundError, match="has no such ensemble"):
            client.get_version(first_version, ensemble="next")


def test_audit_of_a_build_is_refused(start_cluster):
    cluster = start_cluster(create_config(), node_count=1)
    with cluster.create_client() as client:
        client.ingest(create_records())
        client.wait_until_settled(WAIT_SECONDS)
        cluster.signal_processes(signal.SIGSTOP, role="trainer")
        try:
            client.create_ensemble("next", SECOND_CONFIG)
            with pytest.raises(ConflictError, match="still being built"):
                client.audit_shard(0, ensemble="next")
        finally:
            cluster.signal_processes(signal.SIGCONT, role="trainer")
        client.wait_until_built("next", WAIT_SECONDS)
        assert client.audit_shard(0, ensemble="next").is_match


def test_no_reply_calls_a_version_served_while_the_predictors_are_paused(start_cluster):
    cluster = start_cluster(create_config(), node_count=1)
    with cluster.create_client() as client, ThreadPoolExecutor() as executor:
        client.ingest(create_records())
        build_ensemble(client, "next")
        cluster.signal_processes(signal.SIGSTOP, role="predictor")
        try:
            promotion = executor.submit(client.promote_ensemble, "next")
            wait_until(lambda: client.get_status().ensemble == "next")
            wait_until(lambda: client.get_status().nodes[0].predictor_count == 0)
            assert not client.get_status().is_version_served
            assert not promotion.done()
        finally:
            cluster.signal_processes(signal.SIGCONT, role="predictor")
        promotion.result()
        assert client.predict(TEXTS).ensemble == "next"


def test_creation_of_an_existing_name_takes_omitted_keys_from_the_promoted_ensemble(start_cluster):
    cluster = start_cluster(create_config(), node_count=1)
    config = {"ensemble": {"seed": 5, "shard_count": SHARD_COUNT + 1}}
    with cluster.create_client() as client:
        for _ in range(2):
            client.create_ensemble("next", config)
        with pytest.raises(ConflictError, match="another specification"):
            client.create_ensemble("next", {"ensemble": {"seed": 5}})


def test_changed_file_for_an_existing_name_is_refused_after_a_promotion(start_cluster):
    cluster = start_cluster(create_config(), node_count=1)
    with cluster.create_client() as client:
        client.ingest(create_records())
        build_ensemble(client, "next", {"ensemble": {"seed": 5, "shard_count": SHARD_COUNT + 1}})
        build_ensemble(client, "other", {"ensemble": {"seed": 6}})
        build_ensemble(client, "third", third_tables := {"ensemble": {"shard_count": SHARD_COUNT + 2}})
        client.promote_ensemble("other")
        with pytest.raises(ConflictError):
            client.create_ensemble("next", {"ensemble": {"seed": 5}})
        # The original request omits `seed`, whose promoted value has changed since.
        assert client.create_ensemble("third", third_tables).state == "ready"
