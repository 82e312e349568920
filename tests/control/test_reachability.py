"""When a leader that too few members call must resign."""

import pytest

from expunge.control import reachability
from expunge.control.reachability import CHECK_INTERVAL_SECONDS, Reachability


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
