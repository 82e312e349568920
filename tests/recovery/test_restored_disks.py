"""Purges wait for each disk that a restore has written to, and for the disk that it has replaced."""

import dataclasses

import pytest

from expunge.protocol import PollSweep
from tests.support.control import NODES, ControlDriver
from tests.support.recovery import collect_evidence, execute_plan, plan_restore


@pytest.mark.parametrize("directory", ["", "/data"])
@pytest.mark.parametrize("old_id", [None, "first"])
@pytest.mark.parametrize("written_id", ["first", "second"])
@pytest.mark.parametrize("started_id", ["first", "second", "third"])
def test_every_disk_except_the_running_one_is_a_previous_directory(directory, old_id, written_id, started_id):
    driver, node = ControlDriver(), NODES[2]
    if old_id:
        driver.run_iteration(PollSweep(node, old_id, directory=directory))
    inventory = dataclasses.replace(collect_evidence(driver).inventory, written_disk_ids={node: written_id})
    evidence, _ = plan_restore(collect_evidence(driver, inventory=inventory))
    execute_plan(driver, evidence)
    driver.run_iteration(PollSweep(node, started_id, directory=directory))
    previous_ids = [record.disk_id for record in driver.machine.membership.previous_directories.values()]
    assert sorted(previous_ids) == sorted({old_id, written_id} - {None, started_id})
