"""P2, P5 and P7 when every process dies while the models and checkpoints are only in memory."""

import signal

from tests.support.system import (
    compute_expected_digests,
    compute_expected_scores,
    create_config,
    create_records,
    get_settled_digests,
    remove_users,
    send_request,
)
from tests.support.waiting import WAIT_SECONDS, wait_until

TEXTS = ["word1 word2 word3"]


def test_models_that_no_disk_has_are_retrained_without_the_erased_user(start_cluster):
    cluster, records = start_cluster(create_config()), create_records()
    description = cluster.read_description()
    with cluster.create_client() as client:
        client.ingest(records)
        client.wait_until_settled(WAIT_SECONDS)
        erasure = client.erase(["u0"])
        client.wait_until_settled(WAIT_SECONDS)
        cluster.signal_processes(signal.SIGKILL)
        # On a slow machine the stores have had time to write some.
        for path in [
            *cluster.data_directory.glob("node-*/objects/*/*-model"),
            *cluster.data_directory.glob("node-*/objects/*/*-checkpoint*"),
        ]:
            path.unlink()
        remaining_records = remove_users(records, ["u0"])
        expected_scores = compute_expected_scores(remaining_records, TEXTS)

        def has_expected_scores(url: str) -> bool:
            try:
                reply = send_request(url, "POST", "/v1/predict", description.predict_token, {"texts": TEXTS})
            except OSError:
                return False
            assert reply.status != 200 or reply.body["version"] >= erasure.first_clean_version
            return reply.status == 200 and reply.body["scores"] == expected_scores

        wait_until(lambda: all(map(has_expected_scores, description.predictor_urls)))
        assert get_settled_digests(client) == compute_expected_digests(remaining_records)
        assert erasure.wait_until("purged", WAIT_SECONDS).matched_records == len(records) - len(remaining_records)
