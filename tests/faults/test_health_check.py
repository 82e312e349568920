"""The check of the health, on histories with one call of each kind every 0.5 s."""

from collections import Counter
from types import SimpleNamespace

import pytest

from faults.checks.health import check_health
from faults.history import ErasureCall, HealthCall, History, IngestCall, PredictCall
from tests.support.fake_serving import create_config

# With the default lease, the allowances are 13 s for writes, and 8 s for predictions and for `down`.
CONFIG = create_config(lease_seconds=5)
NODE = CONFIG.cluster.nodes[0]


def count_violations(health, seconds, failing_type=None, awaited_state="queued", node_names=(NODE.name,), step=0.5):
    history = History()
    for index in range(round(seconds / step)):
        for call_type, service, fields in (
            (ErasureCall, "gateway", {"number": 0, "awaited_state": awaited_state}),
            (IngestCall, "gateway", {"record_indexes": []}),
            (PredictCall, "predictor", {"min_version": None, "record_indexes": b""}),
            (HealthCall, "gateway", {"health": health, "node_names": list(node_names)}),
        ):
            url, status = CONFIG.cluster.get_url(NODE, service), 503 if call_type is failing_type else 200
            times = {"sent_at": index * step, "replied_at": index * step + 0.1}
            history.add_event(call_type(client="http", url=url, status=status, **times, **fields))
    return len(list(check_health(SimpleNamespace(history=history, config=CONFIG, counts=Counter()))))


@pytest.mark.parametrize(("failing_type", "allowance_seconds"), [(ErasureCall, 13), (IngestCall, 13), (PredictCall, 8)])
def test_healthy_is_false_once_requests_have_failed_for_the_allowance(failing_type, allowance_seconds):
    assert count_violations("healthy", allowance_seconds, failing_type) == 0
    assert count_violations("healthy", allowance_seconds + 3, failing_type) == 1
    assert [count_violations(health, 60, failing_type) for health in ("degraded", "down")] == [0, 0]


def test_down_is_false_once_requests_have_succeeded_for_the_allowance():
    assert [count_violations("down", seconds) for seconds in (8, 10)] == [0, 1]
    assert [count_violations(health, 60) for health in ("healthy", "degraded")] == [0, 0]


def test_waits_for_acknowledgments_removed_nodes_and_isolated_failures_are_no_evidence():
    assert count_violations("healthy", 60, ErasureCall, awaited_state="acknowledged") == 0
    assert count_violations("healthy", 60, PredictCall, node_names=()) == 0
    assert count_violations("healthy", 60, IngestCall, step=3) == 0
