"""A failure of every agent costs time, but no prediction and no erasure."""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_uninterrupted_predictions import load_records, predict_everywhere


def test_erasures_and_predictions_continue_while_every_agent_is_paused_and_then_killed(start_cluster):
    cluster = start_cluster(create_config())
    description, stop = cluster.read_description(), threading.Event()
    urls, token, statuses = description.predictor_urls, description.token, set()

    def send_predictions():
        while not stop.wait(0.02):
            statuses.update(status for status, _ in predict_everywhere(urls, token))

    with cluster.create_client() as client, ThreadPoolExecutor() as executor:
        load_records(client, urls, token)
        assert len(description.agents) == len(urls)
        predictions = executor.submit(send_predictions)
        try:
            for user_id, signal_number in (("u0", signal.SIGSTOP), ("u1", signal.SIGKILL)):
                for agent in description.agents:
                    os.kill(agent.pid, signal_number)
                erasure = client.erase([user_id])
                assert min(version for _, version in predict_everywhere(urls, token)) >= erasure.first_clean_version
                assert erasure.wait_until("purged", WAIT_SECONDS).matched_records > 0
            wait_until(lambda: len({*cluster.read_description().agents} - {*description.agents}) == len(urls))
        finally:
            stop.set()
        predictions.result()
    assert statuses == {200}
