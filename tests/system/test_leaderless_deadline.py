"""P6 on real processes: the predictors keep a deadline that no leader enforces."""

import signal
import time

from tests.support.system import create_config, create_records, send_request
from tests.support.waiting import WAIT_SECONDS, wait_until

DEADLINE_SECONDS = 12


def test_predictions_stop_at_the_deadline_and_resume_under_the_next_leader(start_cluster):
    extra = f"[erasure]\ndeadline_seconds = {DEADLINE_SECONDS}\n[serving]\nthreshold = 0\n"
    cluster = start_cluster(create_config(extra=extra))
    description = cluster.read_description()

    def predict_on_each_node():
        body, headers = {"texts": ["word1"]}, {"Expunge-Min-Version": "0"}
        urls = description.predictor_urls
        return [send_request(url, "POST", "/v1/predict", description.token, body, headers) for url in urls]

    with cluster.create_client() as client:
        client.ingest(create_records(48))
        version = client.wait_until_settled(WAIT_SECONDS).version
        wait_until(lambda: all(reply.body.get("version") == version for reply in predict_on_each_node()))
        cluster.signal_processes(signal.SIGSTOP, role="trainer")
        erasure = client.erase([f"u{index}" for index in range(24)], wait="queued")
        cluster.signal_processes(signal.SIGSTOP, role="controller")
        try:
            assert erasure.state == "queued"
            time.sleep(max(0, erasure.received_at.timestamp() + DEADLINE_SECONDS - time.time()))
            assert [reply.status for reply in predict_on_each_node()] == [503] * 3
        finally:
            cluster.signal_processes(signal.SIGCONT)
        client.wait_until_settled(WAIT_SECONDS)
        wait_until(lambda: all(reply.status == 200 for reply in predict_on_each_node()))
        prediction = client.predict(["word1"])
        assert prediction.version >= client.get_erasure(erasure.id).first_clean_version
        assert prediction.labels == [1]
