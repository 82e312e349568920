"""A cluster is killed, and so writes no marker after the copy of its bucket."""

import signal

import pytest

from tests.support.disks import create_canary
from tests.support.garage import format_s3_config
from tests.support.mock_s3 import run_mock_s3
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_ledger_archive_recovery import list_problem_codes


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_copy_that_lacks_the_last_records_is_refused_until_it_is_repeated(start_cluster, mock_s3, is_interrupted):
    cluster = start_cluster(create_config(extra=format_s3_config(mock_s3.config)), node_count=1)
    with run_mock_s3() as new_s3:
        with cluster.create_client() as client:
            client.ingest([create_canary("early")])
            client.wait_until_settled(WAIT_SECONDS)
            new_s3.objects = mock_s3.objects.copy()
            client.ingest([create_canary("late")])
            if is_interrupted:
                client.wait_until_settled(WAIT_SECONDS)
        cluster.signal_processes(signal.SIGSTOP)
        cluster.supervisor.kill()
        cluster.signal_processes(signal.SIGKILL)
        if is_interrupted:
            new_s3.objects = {key: data for key, data in mock_s3.objects.copy().items() if "-segment-" not in key}
            assert len(new_s3.objects) < len(mock_s3.objects)
        cluster.config_text = create_config(extra=format_s3_config(new_s3.config))
        cluster.start()
        wait_until(lambda: list_problem_codes(cluster) == ["metadata_rolled_back"])
        cluster.stop()
        new_s3.objects = mock_s3.objects.copy()
        (cluster.data_directory / "bucket-marker").unlink()
        cluster.start()
        with cluster.create_client() as client:
            assert client.wait_until_settled(WAIT_SECONDS).record_count == 2
        cluster.stop()
