import pytest

from expunge.control.leader_lease import MIN_TAKEOVER_SECONDS
from expunge.control.lease import Lease
from expunge.errors import InvariantError
from expunge.formats import Countdown
from expunge.services.controller.standby import TAKEOVER_SECONDS


def create_held_lease() -> Lease:
    """Return a lease on version 3 that expires at time 5."""
    lease = Lease(5)
    lease.apply_version(3, now=0)
    lease.begin_registration("first", now=0)
    lease.finish_sync(lease.start_sync(now=0), 3, True, now=1)
    return lease


def test_lease_counts_from_the_start_of_the_sync() -> None:
    lease = create_held_lease()
    assert lease.can_answer(0, 0, now=4.9)
    assert not lease.can_answer(0, 0, now=5)


def test_sync_without_the_registration_key_grants_nothing() -> None:
    lease = create_held_lease()
    lease.finish_sync(lease.start_sync(now=2), 3, False, now=2)
    assert lease.expires_at == 5
    assert not lease.can_answer(None, 1, now=2)


def test_renewal_takes_effect_only_when_its_version_is_applied() -> None:
    lease = create_held_lease()
    lease.finish_sync(lease.start_sync(now=2), 4, True, now=2)
    assert lease.expires_at == 5
    assert lease.can_answer(3, 1, now=3)
    assert not lease.can_answer(4, 1, now=3)
    assert not lease.can_answer(None, 1, now=3)
    lease.apply_version(5, now=4)
    assert lease.can_answer(4, 1, now=6.9)
    assert lease.can_answer(None, 1, now=6.9)


def test_pushed_version_grants_no_lease() -> None:
    lease = create_held_lease()
    lease.apply_version(4, now=4)
    assert not lease.can_answer(4, 0, now=5)


def test_request_without_token_ignores_a_sync_that_started_before_it() -> None:
    lease = create_held_lease()
    earlier_sync = lease.start_sync(now=2)
    arrival_sync_number = lease.started_sync_number
    later_sync = lease.start_sync(now=2)
    lease.finish_sync(earlier_sync, 3, True, now=3)
    assert not lease.can_answer(None, arrival_sync_number, now=3)
    lease.finish_sync(later_sync, 3, True, now=3)
    assert lease.can_answer(None, arrival_sync_number, now=3)


def test_overtaken_sync_does_not_shorten_the_lease() -> None:
    lease = create_held_lease()
    slow_sync = lease.start_sync(now=1)
    lease.finish_sync(lease.start_sync(now=2), 3, True, now=2)
    lease.finish_sync(slow_sync, 3, True, now=3)
    assert (lease.expires_at, lease.applied_sync_number) == (7, 3)


@pytest.mark.parametrize(("finished_at", "applied_at"), [(5, 5), (4, 5)])
def test_renewal_after_a_lapse_grants_nothing(finished_at: float, applied_at: float) -> None:
    lease = create_held_lease()
    lease.finish_sync(lease.start_sync(now=4), 4, True, now=finished_at)
    lease.apply_version(4, now=applied_at)
    assert lease.has_lapsed(now=5)
    assert not lease.can_answer(0, 0, now=5)


def test_registration_lapses_without_a_first_sync() -> None:
    lease = create_held_lease()
    lease.begin_registration("second", now=10)
    lease.finish_sync(lease.start_sync(now=15), 3, True, now=15)
    assert not lease.can_answer(0, 0, now=15)


def test_sync_of_a_released_id_grants_nothing() -> None:
    lease = create_held_lease()
    sync = lease.start_sync(now=2)
    lease.begin_registration("second", now=2)
    lease.finish_sync(sync, 3, True, now=3)
    assert not lease.can_answer(0, 0, now=3)
    lease.finish_sync(lease.start_sync(now=3), 3, True, now=3)
    assert lease.can_answer(0, 0, now=3)


def test_rolled_back_version_grants_nothing() -> None:
    lease = create_held_lease()
    lease.finish_sync(lease.start_sync(now=2), 2, True, now=2)
    assert lease.expires_at == 5


def test_sync_that_a_pushed_version_overtook_still_renews() -> None:
    lease = create_held_lease()
    sync = lease.start_sync(now=2)
    lease.apply_version(4, now=2)
    lease.finish_sync(sync, 3, True, now=3)
    assert lease.expires_at == 7


def test_applied_version_cannot_fall() -> None:
    with pytest.raises(InvariantError):
        create_held_lease().apply_version(2, now=2)


def test_check_admits_requests_at_its_bound_and_grants_no_lease() -> None:
    lease = create_held_lease()
    arrival_sync_number = lease.started_sync_number
    lease.finish_check(lease.start_sync(now=2), 4, now=2)
    assert not lease.can_answer(None, arrival_sync_number, now=2)
    lease.apply_version(4, now=3)
    assert lease.can_answer(None, arrival_sync_number, now=3)
    assert lease.expires_at == 5


def test_standbys_wait_for_longer_than_the_leaders_lease() -> None:
    assert TAKEOVER_SECONDS >= MIN_TAKEOVER_SECONDS


def renew_each_second(lease: Lease, seconds: range, countdown: Countdown | None) -> None:
    for now in seconds:
        lease.finish_sync(lease.start_sync(now), 3, True, now, countdown)


def test_renewals_do_not_outlast_a_countdown_that_no_leader_replaces() -> None:
    lease = create_held_lease()
    renew_each_second(lease, range(1, 30), Countdown(deadline_at=1e9, remaining_seconds=20))
    # It was committed after the sync at time 0, and this clock may be 5% slow.
    assert lease.expires_at == 19
    assert lease.is_limited_by_countdown()


def test_countdown_ends_only_when_the_enforcing_version_is_applied() -> None:
    lease = create_held_lease()
    renew_each_second(lease, range(1, 8), Countdown(1e9, 10))
    lease.finish_sync(lease.start_sync(now=8), 4, True, now=8)
    assert lease.expires_at == 9.5
    lease.apply_version(4, now=9)
    assert lease.expires_at == 13


def test_countdown_of_unknown_age_grants_nothing_until_it_is_replaced() -> None:
    lease = Lease(5)
    lease.apply_version(3, now=0)
    lease.begin_registration("first", now=0)
    renew_each_second(lease, range(2), Countdown(1e9, 800))
    assert not lease.is_held(now=1)
    renew_each_second(lease, range(2, 3), Countdown(1e9, 798))
    assert lease.expires_at == 7
