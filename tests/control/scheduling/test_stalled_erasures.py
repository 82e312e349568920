"""P7 and P8: neither busy shards nor a shard whose train jobs fail or hang keep an erasure from its purge."""

import pytest

from expunge import protocol
from expunge.catalog import MAX_SHARD_COUNT, SlotResources
from expunge.config import ModelConfig
from expunge.control.scheduler import MAX_DELAY_SECONDS
from expunge.control.shards import RESET_DELAY_SECONDS
from tests.control.scheduling.test_job_progress import run_timed_jobs
from tests.control.scheduling.test_unpromoted_ensembles import create_driver
from tests.control.test_ensembles import create_copy_result, create_ensemble, erase_user, ingest_into_all_ensembles
from tests.support.control import NODES, ControlDriver

UNPROMOTED_INDEX = MAX_SHARD_COUNT + 2
# Half of the default deadline.
FIXED_TIMEOUT_SECONDS = 450


def run_jobs(driver, seconds, create_report, step_seconds=1):
    """`create_report` returns a job's report, None if the job hangs, or True if it succeeds."""
    for _ in range(seconds // step_seconds):
        reports = [(job, create_report(job)) for job in driver.list_jobs()]
        driver.run_iteration(*(driver.create_result(job) if item is True else item for job, item in reports if item))
        driver.advance_time(step_seconds)
    driver.sweep_nodes()


def fail_training(shard_index, is_transient=False):
    def create_report(job):
        is_failing = job.kind == "train" and job.snapshot.shard_index == shard_index
        return protocol.FailJob(job.attempt_id, "failure", is_transient) if is_failing else True

    return create_report


def hang_unpromoted_shard(job):
    return None if job.kind == "train" and job.snapshot.shard_index == UNPROMOTED_INDEX else True


def test_shards_with_lists_and_individual_erasures_do_not_starve_a_dropped_shard():
    driver = ControlDriver(shard_count=12, training_seconds=6, deadline_seconds=24)
    for round_index in range(30):
        driver.erase(*list(range(9)) * 2)
        driver.erase(*range(9))
        if round_index == 10:
            erasure_id = driver.erase(11)
        run_timed_jobs(driver, 6, 3)
    assert driver.get_state(erasure_id) == "retrained"


@pytest.mark.parametrize("is_transient", [False, True])
def test_promoted_shard_whose_model_raises_is_purged_and_returns_after_its_repair(is_transient):
    """An unavailable store says nothing about the shard, which therefore keeps its checkpoints."""
    driver = ControlDriver()
    erasure_id = driver.erase(0)
    run_jobs(driver, RESET_DELAY_SECONDS + 10, fail_training(0, is_transient))
    assert driver.list_dropped_shards() == [0]
    assert driver.get_state(erasure_id) == ("acknowledged" if is_transient else "purged")
    assert driver.machine.erasures.get_details(erasure_id).status.has_partial_counts != is_transient
    run_jobs(driver, 5, lambda job: True)
    assert not driver.list_dropped_shards()


def test_failing_promoted_shard_is_reset_only_after_its_fence():
    driver = ControlDriver(shard_count=2, deadline_seconds=120)
    erasure_id = driver.erase(0)
    run_jobs(driver, 80, fail_training(0))
    assert (driver.get_state(erasure_id), driver.list_dropped_shards()) == ("queued", [])
    run_jobs(driver, 20, fail_training(0))
    assert (driver.get_state(erasure_id), driver.list_dropped_shards()) == ("purged", [0])


def test_promoted_shard_without_a_suitable_slot_is_reset_late():
    model, resources = ModelConfig("package:Model", device="cuda"), {"trainer-0": SlotResources("cuda")}
    driver = ControlDriver(model=model, resources=resources)
    driver.resources = {}
    erasure_id = driver.erase(0)
    run_jobs(driver, MAX_DELAY_SECONDS - 20, fail_training(0), step_seconds=5)
    assert driver.get_state(erasure_id) == "acknowledged"
    run_jobs(driver, 50, fail_training(0), step_seconds=5)
    assert driver.get_state(erasure_id) == "purged"


def test_unpromoted_shard_that_lacks_its_base_is_purged():
    driver = create_driver()
    erasure_id = erase_user(driver, 5, 2)
    run_jobs(driver, RESET_DELAY_SECONDS + 10, fail_training(UNPROMOTED_INDEX, is_transient=True))
    assert driver.get_state(erasure_id) == "purged"


def test_long_outage_of_the_stores_resets_no_shard():
    driver = create_driver()
    erase_user(driver, 5, 2)
    run_jobs(driver, 3 * RESET_DELAY_SECONDS, lambda job: protocol.FailJob(job.attempt_id, "unavailable", True))
    run_jobs(driver, 10, lambda job: True)
    assert all(shard.is_voting and not shard.record.reset_sequence for shard in driver.machine.shards)


def test_one_other_failure_in_a_long_outage_resets_no_promoted_shard():
    driver = ControlDriver()
    erasure_id = driver.erase(0)
    for seconds, is_transient in ((2 * RESET_DELAY_SECONDS, True), (5, False)) * 2:
        run_jobs(driver, seconds, fail_training(0, is_transient))
    run_jobs(driver, 10, lambda job: True)
    assert driver.get_state(erasure_id) == "purged"
    assert all(shard.is_voting and not shard.record.reset_sequence for shard in driver.machine.shards)


def test_outage_that_ends_during_a_reset_leaves_the_unpromoted_shard_its_checkpoints():
    def create_report(job):
        return None if job.snapshot.is_reset else protocol.FailJob(job.attempt_id, "unavailable", True)

    driver = create_driver()
    erase_user(driver, 5, 2)
    run_jobs(driver, 3, lambda job: job.snapshot.shard_index != UNPROMOTED_INDEX or None)
    run_jobs(driver, RESET_DELAY_SECONDS + 10, create_report)
    run_jobs(driver, 10, lambda job: True)
    assert not any(shard.record.reset_sequence for shard in driver.machine.shards)


def run_jobs_beside_stores(driver, seconds, is_failing, nodes=NODES, **store_fields):
    """The jobs for which `is_failing` is true lack an object. The stores of `nodes` report `store_fields`."""
    for _ in range(seconds // 2):
        driver.run_iteration(
            *(protocol.PollSweep(node, node.name, driver.machine.leader_term, 1, **store_fields) for node in nodes)
        )
        for job in driver.list_jobs():
            report = create_copy_result(job) if job.kind == "copy" else driver.create_result(job)
            if job.attempt_id in driver.machine.trainers.list_open_attempt_ids():
                driver.run_iteration(
                    protocol.FailJob(job.attempt_id, "unreadable", True) if is_failing(job) else report
                )
        driver.advance_time(2)
    driver.sweep_nodes()


def is_unreadable_shard(job):
    return job.snapshot.shard_index == UNPROMOTED_INDEX


@pytest.mark.parametrize(("seconds", "lost_keys"), [(150, ()), (60, (f"shard-{UNPROMOTED_INDEX}/1-segment",))])
def test_unpromoted_shard_with_an_unreadable_segment_is_purged(seconds, lost_keys):
    driver = create_driver()
    erasure_id = erase_user(driver, 5, 2)
    run_jobs_beside_stores(driver, seconds, is_unreadable_shard, lost_keys=lost_keys)
    assert driver.get_state(erasure_id) == "purged"
    run_jobs_beside_stores(driver, 60, is_unreadable_shard)
    ensemble = driver.machine.shards.catalog.get_ensemble("second")
    assert ensemble.id > 1 and ensemble.is_ready


@pytest.mark.parametrize(
    "stores",
    [
        {"nodes": NODES[:2]},
        {"bucket_error": "timeout"},
        {"unreachable_nodes": NODES[:1]},
        {"lost_keys": ("shard-3/1-segment", f"shard-{UNPROMOTED_INDEX}/1-segment")},
    ],
    ids=["store down", "bucket outage", "partition", "promoted records lost"],
)
def test_unpromoted_ensemble_is_kept_while_the_stores_report_a_fault(stores):
    driver = create_driver()
    driver.sweep_nodes()
    erase_user(driver, 5, 2)
    run_jobs_beside_stores(driver, MAX_DELAY_SECONDS, is_unreadable_shard, **stores)
    assert driver.machine.shards.catalog.get_ensemble("second").id == 1


@pytest.mark.parametrize("lost_keys", [(), (f"shard-{UNPROMOTED_INDEX}/1-segment",)])
def test_unpromoted_ensemble_is_kept_if_a_promoted_shard_has_unreported_damage(lost_keys):
    """Every job of promoted shard 3 fails, but it has no other work, and no scrub has reached its segment."""
    driver = create_driver()
    assert driver.machine.shards[3].record.manifest is not None
    erase_user(driver, 5, 2)
    run_jobs_beside_stores(
        driver, MAX_DELAY_SECONDS, lambda job: job.snapshot.shard_index in (3, UNPROMOTED_INDEX), lost_keys=lost_keys
    )
    assert driver.machine.shards.catalog.get_ensemble("second").id == 1
    assert "unreadable" in driver.machine.shards[UNPROMOTED_INDEX].error


def test_rebuild_follows_a_read_of_every_promoted_shard_by_the_current_leader():
    def is_failing(job):
        if job.kind == "copy" and not job.copy_targets:
            read_indexes.add(job.snapshot.shard_index)
        return job.snapshot.shard_index in damaged_indexes

    driver, read_indexes, damaged_indexes = create_driver(), set(), {3, UNPROMOTED_INDEX}
    erasure_id = erase_user(driver, 5, 2)
    run_jobs_beside_stores(driver, 150, is_failing)
    assert read_indexes == set(range(8))
    driver.replace_leader()
    damaged_indexes = {4, UNPROMOTED_INDEX}
    run_jobs_beside_stores(driver, 150, is_failing)
    assert driver.machine.shards.catalog.get_ensemble("second").id == 1
    damaged_indexes = {UNPROMOTED_INDEX}
    run_jobs_beside_stores(driver, 150, is_failing)
    assert driver.get_state(erasure_id) == "purged"


def test_read_checks_end_when_the_operator_deletes_the_ensemble():
    driver = create_driver()
    erase_user(driver, 5, 2)
    run_jobs_beside_stores(driver, 150, lambda job: job.snapshot.shard_index in (3, UNPROMOTED_INDEX))
    assert driver.machine.shards[3].needs_read_check
    driver.run_iteration(protocol.DeleteEnsemble(1))
    run_jobs_beside_stores(driver, 10, lambda job: job.snapshot.shard_index == 3)
    driver.advance_time(2)
    assert not driver.list_jobs()


def test_unpromoted_ensemble_is_kept_while_promoted_jobs_fail_too():
    driver = create_driver()
    erase_user(driver, 5, 2)
    run_jobs_beside_stores(driver, MAX_DELAY_SECONDS, lambda job: True)
    assert driver.machine.shards.catalog.get_ensemble("second").id == 1


@pytest.mark.parametrize("local_index", [1, 2], ids=["failing shard", "trained shard"])
def test_build_without_space_starts_again_when_its_batches_delay_a_purge(local_index):
    def is_build_job(job):
        return job.snapshot.shard_index >= MAX_SHARD_COUNT and job.snapshot.shard_index != UNPROMOTED_INDEX

    driver = ControlDriver()
    create_ensemble(driver)
    run_jobs_beside_stores(driver, 120, is_build_job)
    assert driver.machine.shards.catalog.get_ensemble("second").id == 1
    erasure_id = erase_user(driver, 5, local_index)
    run_jobs_beside_stores(driver, 150, is_build_job)
    assert driver.get_state(erasure_id) == "purged"


@pytest.mark.parametrize("local_index", [1, 2], ids=["other shard", "hung shard"])
def test_hung_unpromoted_job_delays_a_purge_by_one_fixed_timeout_and_later_ones_not_at_all(local_index):
    """The job of the hung shard's erasure gets a speculative attempt on another node, which hangs too."""
    driver = create_driver(trainer_count=3, node_count=3, training_seconds=1)
    for seconds in (FIXED_TIMEOUT_SECONDS + 50, 50, 50):
        ingest_into_all_ensembles(driver)
        run_jobs(driver, 10, hang_unpromoted_shard, step_seconds=5)
        erasure_id = erase_user(driver, 5, local_index)
        run_jobs(driver, seconds, hang_unpromoted_shard, step_seconds=5)
        assert driver.get_state(erasure_id) == "purged"
    run_jobs(driver, 600, lambda job: True, step_seconds=5)
    assert not any(shard.needs_model for shard in driver.machine.shards)


@pytest.mark.parametrize("is_running", [False, True], ids=["after its failure", "before its failure"])
def test_cancelled_read_check_leaves_no_error(is_running):
    driver = create_driver()
    erase_user(driver, 5, 2)
    run_jobs_beside_stores(driver, 150, lambda job: job.snapshot.shard_index in (3, UNPROMOTED_INDEX))
    shard = driver.machine.shards[3]
    assert (shard.needs_read_check, shard.error) == (True, "unreadable")
    jobs = [job for job in driver.list_jobs() if job.snapshot.shard_index == 3]
    reports = [protocol.FailJob(jobs[0].attempt_id, "unreadable", True), protocol.DeleteEnsemble(1)]
    for report in reports[::-1] if is_running else reports:
        driver.run_iteration(report)
        if isinstance(report, protocol.DeleteEnsemble):
            driver.advance_time(2)
    assert (shard.needs_read_check, shard.error) == (False, None)


def test_cancelled_copy_leaves_no_error():
    driver = ControlDriver()
    create_ensemble(driver)
    run_jobs_beside_stores(driver, 10, lambda job: job.snapshot.shard_index == 3)
    assert driver.machine.shards[3].error == "unreadable"
    driver.run_iteration(protocol.DeleteEnsemble(1))
    run_jobs_beside_stores(driver, 10, lambda job: job.snapshot.shard_index == 3)
    assert driver.machine.shards[3].error is None


def test_copy_keeps_the_error_of_a_failing_training():
    driver = ControlDriver()
    driver.erase(3)
    run_jobs(driver, 2, fail_training(3, is_transient=True))
    create_ensemble(driver)
    shard = driver.machine.shards[3]
    for _ in range(20):
        for job in driver.list_jobs():
            driver.run_iteration(
                create_copy_result(job) if job.kind == "copy" else protocol.FailJob(job.attempt_id, "failure", True)
            )
            assert shard.error == "failure"
        if not shard.record.copy_target_ids:
            break
        driver.advance_time(0.5)
    assert shard.copied_attempt_id
