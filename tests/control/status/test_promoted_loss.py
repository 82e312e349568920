"""An unpromoted ensemble may have the only copy of the records that the promoted one has lost."""

import contextlib

import pytest
from msgspec.structs import replace

from expunge.control.status.summary import create_status
from expunge.errors import ConflictError
from expunge.protocol import DeleteEnsemble, PollSweep, RemoveNode
from tests.control.scheduling.test_stalled_erasures import UNPROMOTED_INDEX, is_unreadable_shard, run_jobs_beside_stores
from tests.control.scheduling.test_unpromoted_ensembles import create_driver
from tests.control.test_ensembles import erase_user
from tests.support.control import NODES

PROMOTED_KEY, UNPROMOTED_KEY = "shard-0/1-segment", f"shard-{UNPROMOTED_INDEX}/1-segment"


def get_messages(driver):
    return {problem.code: problem.message for problem in create_status(driver.machine, "node-0", 0).problems}


def report_loss(driver, *lost_keys):
    driver.run_iteration(*(PollSweep(node, node.name, lost_keys=lost_keys) for node in NODES))


def create_damaged_driver(lost_key):
    driver = create_driver()
    erase_user(driver, 5, 2)
    run_jobs_beside_stores(driver, 4, is_unreadable_shard)
    report_loss(driver, lost_key)
    return driver


def test_drain_that_never_ends_delays_objects_lost_by_five_minutes():
    def run_jobs(seconds):
        lost_keys = (PROMOTED_KEY, UNPROMOTED_KEY)
        run_jobs_beside_stores(driver, seconds, is_unreadable_shard, nodes, may_hold_objects=True, lost_keys=lost_keys)
        report_loss(driver, *lost_keys)
        messages = get_messages(driver)
        assert "node_draining" in messages and messages["ensemble_failing"].startswith("Keep ensemble second")
        return messages

    driver, nodes = create_driver(), [*NODES, replace(NODES[0], name="removed", base_port=NODES[-1].base_port + 100)]
    driver.advance_time(100)
    driver.run_iteration(PollSweep(nodes[-1], "removed", may_hold_objects=True))
    driver.run_iteration(RemoveNode("removed"))
    erase_user(driver, 5, 2)
    assert "objects_lost" not in run_jobs(280)
    assert "draining node may still have" in run_jobs(40)["objects_lost"]


@pytest.mark.parametrize(("lost_key", "advises_deletion"), [(PROMOTED_KEY, False), (UNPROMOTED_KEY, True)])
def test_health_advises_a_deletion_only_without_a_promoted_loss(lost_key, advises_deletion):
    assert ("delete" in get_messages(create_damaged_driver(lost_key))["ensemble_failing"]) == advises_deletion


def test_deletion_keeps_the_only_copy_of_lost_records():
    driver = create_driver()
    report_loss(driver, PROMOTED_KEY)
    with pytest.raises(ConflictError, match="--accept-loss"):
        driver.run_iteration(DeleteEnsemble(1))
    assert len(driver.machine.shards.catalog.ensembles) == 2


@pytest.mark.parametrize(("lost_key", "accepts_loss"), [(PROMOTED_KEY, True), (UNPROMOTED_KEY, False)])
def test_deletion_succeeds_with_an_accepted_loss_or_only_its_own(lost_key, accepts_loss):
    driver = create_driver()
    report_loss(driver, lost_key)
    driver.run_iteration(DeleteEnsemble(1, accepts_loss=accepts_loss))
    assert len(driver.machine.shards.catalog.ensembles) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/ensemble-delete-ignores-promoted-loss.md")
def test_deletion_keeps_the_only_copy_after_the_stores_have_restarted():
    driver = create_driver()
    report_loss(driver, PROMOTED_KEY)
    report_loss(driver)  # A restarted store reports no loss until it has read the object again.
    with contextlib.suppress(ConflictError):
        driver.run_iteration(DeleteEnsemble(1))
    assert len(driver.machine.shards.catalog.ensembles) == 2
