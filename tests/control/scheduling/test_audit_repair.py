"""A shard that fails its audit is repaired while the cluster runs."""

import pytest

from expunge import protocol
from expunge.control.scheduling.fences import FencePolicy
from tests.support.control import TICK_SECONDS, ControlDriver


def finish_jobs(driver, is_audit_match):
    outcome = protocol.AuditOutcome(b"served", b"served" if is_audit_match else b"computed", 100, 0)
    jobs = driver.list_jobs()
    driver.run_iteration(
        *(
            protocol.FinishAudit(job.attempt_id, job.snapshot.ledger_head, outcome)
            if job.kind == "audit"
            else driver.create_result(job)
            for job in jobs
        )
    )
    driver.advance_time(TICK_SECONDS)


def test_failed_shard_leaves_the_vote_retrains_from_nothing_and_is_audited_again():
    driver = ControlDriver()
    driver.run_iteration(protocol.RequestAudit(3))
    driver.advance_time(TICK_SECONDS)
    finish_jobs(driver, is_audit_match=False)
    assert driver.list_dropped_shards() == [3]
    driver.replace_leader()
    driver.advance_time(TICK_SECONDS)
    assert [(job.kind, job.snapshot.ignores_checkpoints) for job in driver.list_jobs()] == [("train", True)]
    driver.finish_jobs()
    driver.advance_time(TICK_SECONDS)
    assert driver.list_dropped_shards() == []
    assert driver.machine.shards[3].record.has_failed_audit
    finish_jobs(driver, is_audit_match=True)
    assert not driver.machine.shards[3].record.has_failed_audit
    driver.erase(3)
    assert [job.snapshot.ignores_checkpoints for job in driver.list_jobs()] == [False]


@pytest.mark.parametrize(("shard_count", "min_voting_share"), [(8, 0.75), (8, 0), (1, 0)])
def test_model_that_fails_every_audit_is_dropped_and_settles(shard_count, min_voting_share):
    driver = ControlDriver(shard_count, trainer_count=8, min_voting_share=min_voting_share)
    driver.run_iteration(*map(protocol.RequestAudit, range(shard_count)))
    voter_counts = []
    for _ in range(20):
        finish_jobs(driver, is_audit_match=False)
        voter_counts.append(driver.machine.versions.voter_count)
    assert (min(voter_counts), voter_counts[-1], driver.list_jobs()) == (0, shard_count, [])
    assert all(shard.record.has_failed_audit and shard.record.training_count == 3 for shard in driver.machine.shards)


def test_failed_shard_is_dropped_although_a_deadline_fence_of_the_same_commit_reaches_the_floor():
    driver = ControlDriver(trainer_count=8)
    driver.erase(0, 1, 2)
    driver.run_iteration(protocol.RequestAudit(7))
    driver.advance_time(TICK_SECONDS)
    driver.now += 850
    job, outcome = driver.machine.shards[7].attempt.job, protocol.AuditOutcome(b"served", b"computed", 100, 0)
    driver.run_iteration(protocol.FinishAudit(job.attempt_id, job.snapshot.ledger_head, outcome))
    assert driver.list_dropped_shards() == [0, 1, 2, 7]


def test_voter_with_a_stored_failed_audit_is_dropped_by_the_next_leader(monkeypatch):
    driver = ControlDriver(1, trainer_count=1)
    driver.run_iteration(protocol.RequestAudit(0))
    driver.advance_time(TICK_SECONDS)
    with monkeypatch.context() as patch:  # Release 0.3.0 stored such a state.
        patch.setattr(FencePolicy, "_drop_failed_voter", lambda *_: None)
        finish_jobs(driver, is_audit_match=False)
    assert driver.list_dropped_shards() == []
    driver.replace_leader()
    assert driver.list_dropped_shards() == [0]


def test_only_voter_is_dropped_after_a_failed_audit():
    driver = ControlDriver(1, trainer_count=1)
    driver.run_iteration(protocol.RequestAudit(0))
    driver.advance_time(TICK_SECONDS)
    finish_jobs(driver, is_audit_match=False)
    assert not (driver.machine.shards[0].record.has_failed_audit and driver.machine.shards[0].is_voting)
    driver.finish_jobs()
    assert driver.list_dropped_shards() == []
