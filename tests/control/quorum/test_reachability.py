"""When a leader that too few members call must resign."""

import pytest

from expunge.control.quorum import reachability
from expunge.control.quorum.reachability import CHECK_INTERVAL_SECONDS, Reachability


@pytest.mark.parametrize(
    ("member_names", "grantor_names", "standby_names", "expected_seconds"),
    [
        ("abc", "a", "", reachability.MEMBER_TIMEOUT_SECONDS),
        ("abc", "a", "bc", reachability.GRANTOR_TIMEOUT_SECONDS),
        ("abc", "ab", "", None),
        ("abc", "ax", "x", reachability.MEMBER_TIMEOUT_SECONDS),
        ("abcde", "ab", "b", reachability.MEMBER_TIMEOUT_SECONDS),
        ("abcde", "cde", "", None),
    ],
)
def test_majority_is_lost_after_the_timeout(member_names, grantor_names, standby_names, expected_seconds):
    tracker, results = Reachability(), []
    for _ in range(100):
        for name in grantor_names:
            tracker.record_grantor_call(name)
        for name in standby_names:
            tracker.record_standby_call(name)
        results.append(tracker.check_majority(member_names))
    assert (None if all(results) else results.index(False) * CHECK_INTERVAL_SECONDS) == expected_seconds


@pytest.mark.parametrize(
    ("refused_names", "acceptance_interval", "expected_seconds"),
    [("bc", 1000, reachability.CONNECTION_TIMEOUT_SECONDS), ("b", 1000, None), ("bc", 10, None)],
)
def test_majority_is_lost_if_its_connections_are_always_refused(refused_names, acceptance_interval, expected_seconds):
    tracker, results = Reachability(), []
    for check_count in range(1, 100):
        for name in "abc":
            tracker.record_grantor_call(name)
            tracker.record_standby_call(name, name in refused_names and check_count % acceptance_interval > 0)
        results.append(tracker.check_majority("abc"))
    assert (None if all(results) else results.index(False) * CHECK_INTERVAL_SECONDS) == expected_seconds
