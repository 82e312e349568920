"""The preconditions of an operator's requests, across failovers."""

import pytest

from expunge import protocol
from expunge.config import NodeConfig
from expunge.errors import StateChangedError
from tests.control.test_ensembles import SPECIFICATION, create_ensemble, finish_jobs
from tests.support.control import NODES, ControlDriver


@pytest.fixture
def driver():
    driver = ControlDriver()
    create_ensemble(driver)
    while not driver.machine.shards.catalog.get_ensemble("second").is_ready:
        finish_jobs(driver)
    return driver


def get_revision(driver):
    return driver.run_iteration(protocol.GetEnsembleRevisions())[0].current


@pytest.mark.parametrize("later_names", [["second", "default"], ["default"]])
def test_late_promotion_is_refused_after_any_other(driver, later_names):
    late_request = protocol.PromoteEnsemble("second", get_revision(driver))
    for name in later_names:
        driver.run_iteration(protocol.PromoteEnsemble(name, get_revision(driver)))
    driver.replace_leader()
    with pytest.raises(StateChangedError):
        driver.run_iteration(late_request)


def test_changes_of_different_ensembles_may_share_a_revision(driver):
    revision = get_revision(driver)
    creations = [protocol.CreateEnsemble(name, SPECIFICATION, "1", revision) for name in ("third", "fourth")]
    catalog = driver.run_iteration(*creations, protocol.PromoteEnsemble("second", revision))[-1]
    assert (len(catalog.ensembles), catalog.get_ensemble(None).name) == (4, "second")


def test_late_removal_keeps_a_node_that_has_joined_with_a_new_disk():
    driver, removal = ControlDriver(), protocol.RemoveNode(NODES[2].name, "first-disk")
    driver.run_iteration(protocol.PollSweep(NODES[2], "first-disk"), removal, removal)
    driver.run_iteration(protocol.PollSweep(NODES[2], "second-disk"))
    with pytest.raises(StateChangedError):
        driver.run_iteration(removal)
    assert NODES[2] in driver.machine.membership.list_storage_nodes()


def test_removal_of_an_unconfigured_node_can_be_repeated_after_a_failover():
    driver = ControlDriver()
    driver.run_iteration(protocol.PollSweep(NodeConfig("added", base_port=9900), "disk"), protocol.RemoveNode("added"))
    driver.replace_leader()
    assert driver.run_iteration(protocol.RemoveNode("added")) == [None]
