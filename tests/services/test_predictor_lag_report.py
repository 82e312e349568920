"""A predictor reports a stop only if one required version stays unapplied for as long as a request waits."""

from unittest.mock import Mock

import pytest

from expunge.control.quorum.grantor import LeaseReply
from expunge.control.quorum.lease import Lease
from expunge.services.predictor import rounds

STEP_SECONDS = 0.25


class ManualRounds:
    """A single grantor answers each round at once, and the clock advances only in `require_version`."""

    def __init__(self, monkeypatch):
        self.now, self.lease, self.grantors = 0.0, Lease("predictor", 600), Mock()
        monkeypatch.setattr(rounds, "read_lease_clock", lambda: self.now)
        self.grantors.start_calls.return_value = []
        self.lease.apply_version(0)
        loader = Mock(progress_listeners=[], get_confirmed_version=lambda: self.lease.applied_version)
        self.runner = rounds.RoundRunner(self.lease, loader, self.grantors)
        self.runner.start_renewals()
        self.require_version(0)

    def require_version(self, version):
        """Return the stop reason one step after a round has found `version`."""
        self.runner.request_round()
        _, handle_reply, _ = self.grantors.start_calls.call_args.args
        handle_reply(LeaseReply("node-0", 1, ("node-0",), 0, version, 600))
        self.now += STEP_SECONDS
        self.runner.update_stop_reason()
        return self.runner.stop_reason


@pytest.fixture
async def manual(monkeypatch):
    yield (manual := ManualRounds(monkeypatch))
    manual.runner.stop_rounds()


@pytest.mark.parametrize(("lag_step_count", "is_stopped"), [(1, False), (7, False), (8, True)])
async def test_constant_lag_is_a_stop_only_from_the_timeout_of_requests_on(manual, lag_step_count, is_stopped):
    reasons = set()
    for version in range(1, 40):
        manual.lease.apply_version(max(version - lag_step_count, 0))
        reasons.add(manual.require_version(version))
        assert manual.lease.applied_version < manual.lease.required_version == version
    assert any(reasons) == is_stopped


async def test_missing_version_is_a_stop_from_the_timeout_of_requests_until_it_is_applied(manual):
    reasons = [manual.require_version(version) for version in range(1, 21)]
    assert reasons == [None] * 7 + ["the version that the other predictors serve is not loaded"] * 13
    manual.lease.apply_version(20)
    assert manual.require_version(21) is None
