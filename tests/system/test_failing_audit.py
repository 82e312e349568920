import pytest

from expunge.errors import ConflictError
from tests.support.system import create_config, create_records
from tests.support.waiting import WAIT_SECONDS


def test_audit_of_a_shard_without_a_valid_segment_returns_the_error_of_its_job(start_cluster):
    cluster = start_cluster(create_config(), node_count=1)
    with cluster.create_client() as client:
        client.ingest(create_records())
        client.wait_until_settled(WAIT_SECONDS)
        for path in cluster.data_directory.glob("node-0/objects/shard-0/*segment*"):
            path.write_bytes(bytes(path.stat().st_size))
        with pytest.raises(ConflictError, match=r"the audit job failed .*shard-0/"):
            client.audit_shard(0)
        assert client.audit_shard(1).is_match
