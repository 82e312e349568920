"""I5 and I7 between one predictor and its grantors, as explicit event sequences."""

import math

import pytest
from msgspec.structs import replace

from expunge.control.quorum.grantor import Grantor, LeaseReply, RenewLease
from expunge.control.quorum.lease import NO_VERSION, Lease
from expunge.errors import InvariantError, UnavailableError
from expunge.formats import EPOCH_SHIFT
from expunge.protocol import GrantorUpdate

NAMES = ("a", "b", "c")
UPDATE = GrantorUpdate(
    10, 1, NAMES, committed_version=1, min_version=0, countdown_seconds=math.inf, max_lease_seconds=5
)


def create_reply(name, max_version=1, granted_seconds=5, generation=1):
    return LeaseReply(name, generation, NAMES, 0, max_version, granted_seconds)


def create_lease():
    lease = Lease("predictor", 5)
    lease.apply_version(1)
    return lease


def create_grantor(now=0, **fields):
    grantor = Grantor("a", 5, now)
    send_update(grantor, now, **fields)
    return grantor


def send_update(grantor, now, **fields):
    grantor.apply_update(grantor.create_poll(now), now, replace(UPDATE, **fields), now)


def test_lease_counts_from_the_start_of_the_round_for_as_long_as_a_majority_granted():
    lease = create_lease()
    round_ = lease.start_round(1, now=10)
    assert not lease.record_reply(round_, create_reply("a"), now=11)
    assert not lease.record_reply(round_, create_reply("a"), now=11)
    assert not lease.is_held(11)
    lease.record_reply(round_, create_reply("b", granted_seconds=2), now=11)
    assert lease.expires_at == 12
    lease.record_reply(round_, create_reply("c"), now=14)
    assert lease.expires_at == 15


@pytest.mark.parametrize("reply", [create_reply("b", generation=2), create_reply("joining")])
def test_other_generation_or_other_node_completes_no_majority(reply):
    lease = create_lease()
    round_ = lease.start_round(1, now=0)
    lease.record_reply(round_, create_reply("a"), now=0)
    assert not lease.record_reply(round_, reply, now=0)


def test_request_without_token_needs_a_later_round_and_the_version_that_it_found():
    lease = create_lease()
    earlier, arrival_number, later = lease.start_round(1, 0), lease.started_round_number, lease.start_round(1, 0)
    for name in ("a", "b"):
        lease.record_reply(earlier, create_reply(name), 0)
        lease.record_reply(later, create_reply(name, max_version=2), 0)
    assert (lease.can_answer(1, arrival_number, 0), lease.can_answer(None, arrival_number, 0)) == (True, False)
    lease.record_load(2)
    lease.apply_version(lease.select_applicable_version())
    assert lease.can_answer(None, arrival_number, 0)


def test_version_is_proposed_once_it_is_active_and_applied_once_a_majority_has_it():
    lease = create_lease()
    for version in (2, 3):
        lease.record_load(version)
    assert lease.select_proposal() == 1
    lease.record_activation(2)
    round_ = lease.start_round(1, 0)
    lease.record_reply(round_, create_reply("a", max_version=round_.request.proposed_version), 0)
    assert lease.select_applicable_version() == 1
    lease.record_reply(round_, create_reply("b", max_version=round_.request.proposed_version), 0)
    assert lease.select_applicable_version() == 2


def test_released_lease_is_not_renewed_by_a_late_reply():
    lease = create_lease()
    round_ = lease.start_round(1, 0)
    lease.release_lease()
    for name in NAMES:
        lease.record_reply(round_, create_reply(name), 0)
    assert not lease.is_held(0)


def test_applied_version_cannot_fall():
    with pytest.raises(InvariantError):
        create_lease().apply_version(0)


def test_grantor_answers_only_after_a_linearizable_poll_and_then_requires_the_committed_version():
    grantor = Grantor("a", 5, 0)
    grantor.apply_update(replace(grantor.create_poll(0), is_linearizable=False), 0, UPDATE, 0)
    with pytest.raises(UnavailableError):
        grantor.renew_lease(RenewLease("predictor", 1, 1), 0)
    send_update(grantor, 0, committed_version=2)
    assert grantor.renew_lease(RenewLease("predictor", 1, 1), 0) == LeaseReply("a", 1, NAMES, 2, 2, 0)


def test_report_waits_for_the_grants_of_an_earlier_process_and_for_older_grants():
    grantor = create_grantor(max_lease_seconds=20)
    assert (grantor.compute_enforced_version(20.9), grantor.compute_enforced_version(21)) == (0, 1)
    for name in ("confirming", "dead"):
        grantor.renew_lease(RenewLease(name, 1, 1), 30)
    send_update(grantor, 31, committed_version=2, min_version=2)
    grantor.renew_lease(RenewLease("confirming", 2, 2), 32)
    assert grantor.find_next_report_time(32) == 35.25
    assert (grantor.compute_enforced_version(35.2), grantor.compute_enforced_version(35.25)) == (1, 2)


def test_grant_ends_with_the_countdown_which_a_deposed_leader_cannot_erase():
    grantor = create_grantor(countdown_seconds=100)
    send_update(grantor, 1, commit_number=9)
    assert [grantor.renew_lease(RenewLease("predictor", 1, 1), now).granted_seconds for now in (93, 95)] == [2, 0]


def test_predictor_from_a_cluster_with_higher_versions_is_refused_and_changes_nothing():
    grantor = create_grantor()
    with pytest.raises(UnavailableError):
        grantor.renew_lease(RenewLease("survivor", 500, 500), 0)
    assert grantor.renew_lease(RenewLease("predictor", 1, 2), 0).max_version == 2
    assert grantor.renew_lease(RenewLease("predictor", 2, 2), 0).granted_seconds == 5


def test_grantor_requires_the_first_version_of_a_new_epoch():
    grantor = create_grantor()
    send_update(grantor, 1, committed_version=2)
    assert grantor.min_version == 1
    send_update(grantor, 2, commit_number=1 << EPOCH_SHIFT, committed_version=1 << EPOCH_SHIFT)
    assert grantor.min_version == 1 << EPOCH_SHIFT


def test_grantor_starts_again_if_the_current_leader_has_lower_numbers():
    grantor = create_grantor(commit_number=900, committed_version=500)
    for now in (1, 2, 3):
        send_update(grantor, now)
    assert (grantor.min_version, grantor.compute_enforced_version(7)) == (1, 0)


def test_promise_is_confirmed_extends_no_lease_and_is_kept_before_the_next():
    lease = create_lease()

    def run_round(now, min_version):
        round_ = lease.start_round(lease.get_min_served_version(), now)
        granted_seconds = 5 * (round_.request.confirmed_version >= min_version)
        for name in NAMES:
            lease.record_reply(round_, LeaseReply(name, 1, NAMES, min_version, min_version, granted_seconds), now)
        return round_.request.confirmed_version

    run_round(0, min_version=1)
    assert not lease.promise_min_version()
    run_round(1, min_version=2)
    assert not lease.promise_min_version(), "the version is not active"
    lease.record_activation(3)
    assert lease.can_answer(1, 0, 1)
    assert lease.promise_min_version()
    assert (run_round(2, min_version=2), lease.expires_at, lease.can_answer(1, 0, 2)) == (2, 5, False)
    assert "require version 2" in lease.describe_lapse()
    lease.record_load(2)
    run_round(3, min_version=2)
    assert lease.expires_at == 8
    run_round(4, min_version=3)
    assert not lease.promise_min_version()
    lease.apply_version(2)
    assert lease.can_answer(1, 0, 4)
    assert lease.promise_min_version()


def test_starting_predictor_proposes_an_inactive_version_only_once_no_other_has_a_lease():
    grantors = [Grantor(name, 5, 0) for name in NAMES[:2]]
    for grantor in grantors:
        send_update(grantor, 0)
    lease = Lease("starting", 5)

    def select_proposal_after_round(now):
        round_ = lease.start_round(lease.applied_version, now)
        for grantor in grantors:
            lease.record_reply(round_, grantor.renew_lease(round_.request, now), now)
        return lease.select_proposal()

    lease.record_load(2)
    lease.record_load(3)
    # A predecessor's grant may still run.
    assert select_proposal_after_round(5) == NO_VERSION
    assert grantors[0].renew_lease(RenewLease("serving", 1, 1), 6).granted_seconds
    assert select_proposal_after_round(11) == NO_VERSION
    # The grantors know of version 1, so no leader can have committed version 3.
    assert select_proposal_after_round(12) == 2
    lease.record_activation(1)
    assert lease.select_proposal() == NO_VERSION


def test_refusal_of_the_first_round_is_not_attributed_to_a_deadline_once_its_version_is_applied():
    lease = Lease("predictor", 5)
    round_ = lease.start_round(lease.get_min_served_version(), 0)
    for name in NAMES:
        lease.record_reply(round_, LeaseReply(name, 1, NAMES, 2, 2, 0), 0)
    lease.apply_version(2)
    assert "require version 2" in lease.describe_lapse()
