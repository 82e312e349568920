"""P2, P4 and P7 while no node can read a shard's new models."""

import os
import re

from tests.support.garage import format_s3_config
from tests.support.in_memory_shard import create_record
from tests.support.system import (
    compute_expected_digests,
    create_config,
    create_records,
    get_settled_digests,
    get_shard_index,
    remove_users,
    send_request,
)
from tests.support.waiting import WAIT_SECONDS, wait_until

BODY = {"texts": ["word1 word2 word3"]}
# As on disks that are at their reserve. With a copy on any node, a model is readable without the bucket.
NO_COPIES_MODULE = """
from expunge.services.store.model_copies import ModelCopier

async def keep_no_copy(*arguments):
    pass

ModelCopier.keep_uploaded_model = ModelCopier._fetch_model = keep_no_copy
"""


def test_erasure_drops_the_shard_and_predictions_continue(start_cluster, mock_s3, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(NO_COPIES_MODULE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    extra = format_s3_config(mock_s3.config) + "[erasure]\nmin_voting_share = 0.25\n"
    cluster, records = start_cluster(create_config(extra=extra)), create_records()
    description = cluster.read_description()
    other_user = next(f"u{index}" for index in range(99) if get_shard_index(f"u{index}") != get_shard_index("u0"))
    unreadable_pattern = re.compile(rf"shard-{get_shard_index(other_user)}/\d+-model")

    refused_keys = []

    def refuse_model_reads(request):
        if request.command != "GET" or not unreadable_pattern.search(request.key):
            return None
        refused_keys.append(request.key)
        return 403, "AccessDenied"

    def predict_everywhere():
        urls, token = description.predictor_urls, description.predict_token
        return [send_request(url, "POST", "/v1/predict", token, BODY) for url in urls]

    with cluster.create_client() as client:
        client.ingest(records)
        version = client.wait_until_settled(WAIT_SECONDS).version
        wait_until(lambda: all(reply.status == 200 for reply in predict_everywhere()))
        mock_s3.intercept_request = refuse_model_reads
        records.append(create_record(other_user, 2, record_id="new"))
        client.ingest(records[-1:])
        wait_until(lambda: refused_keys and client.get_status().version > version)
        erasure = client.erase(["u0"])
        for reply in predict_everywhere():
            assert reply.status == 200
            assert reply.body["version"] >= erasure.first_clean_version
            assert reply.body["voting_shards"] in (2, 3)
        mock_s3.intercept_request = lambda request: None
        assert get_settled_digests(client) == compute_expected_digests(remove_users(records, ["u0"]))
