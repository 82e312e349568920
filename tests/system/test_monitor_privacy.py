"""What the status reveals about purged users to `monitor_token`."""

from expunge import Client
from tests.support.commands import run_expunge
from tests.support.ensembles import build_ensemble
from tests.support.system import create_config, create_records
from tests.support.waiting import WAIT_SECONDS


def list_job_counters(status):
    return {(item.erasure_sequence, item.training_count, item.last_trained_slice_count) for item in status.shards}


def test_monitor_token_cannot_link_the_shards_of_a_purged_user(start_cluster):
    cluster = start_cluster(create_config(), node_count=1)
    description = cluster.read_description()
    with cluster.create_client() as admin, Client(description.gateway_urls, token=description.monitor_token) as monitor:
        admin.ingest(create_records(120))
        build_ensemble(admin, "second")
        admin.erase(["u0"]).wait_until("purged", WAIT_SECONDS)
        for promoted, other in (("default", "second"), ("second", "default")):
            admin.wait_until_settled(WAIT_SECONDS)
            assert len(list_job_counters(admin.get_status())) > 1
            for status in (monitor.get_status(), monitor.get_status(ensemble=promoted)):
                assert len(list_job_counters(status)) == 1
                assert len(status.shards) == status.total_shards
            # Otherwise two requests around an erasure would show the changed shard of each layout.
            status = monitor.get_status(ensemble=other)
            assert status.shards == [] and status.ensemble == other and status.voting_shards > 0
            assert admin.get_status(ensemble=other).shards
            admin.promote_ensemble(other)
    environment = {"EXPUNGE_GATEWAY_URLS": description.gateway_urls[0], "EXPUNGE_TOKEN": description.monitor_token}
    result = run_expunge("status", "--ensemble", "second", environment=environment)
    assert result.returncode == 0 and "need the admin token" in result.stdout
