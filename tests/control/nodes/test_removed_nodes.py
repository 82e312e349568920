"""The leader knows which removed nodes have run recently."""

from types import SimpleNamespace

from expunge.control.nodes.removed_nodes import REMOVED_NODE_TIMEOUT_SECONDS
from expunge.protocol import RemoveNode
from tests.support.control import NODES, ControlDriver


def test_node_that_was_paused_before_its_removal_is_named_until_the_timeout(monkeypatch):
    driver, name = ControlDriver(), NODES[2].name
    driver.sweep_nodes()
    with monkeypatch.context() as patch:
        predictor = SimpleNamespace(poll=SimpleNamespace(node_name=name))
        patch.setattr(driver.machine.removed_nodes, "_predictors", SimpleNamespace(list_predictors=lambda: [predictor]))
        driver.advance_time(1)
    driver.advance_time(30)
    assert driver.machine.removed_nodes.list_running_names() == ()
    driver.run_iteration(RemoveNode(name))
    driver.advance_time(1)
    for _ in range(2):
        assert driver.machine.removed_nodes.list_running_names() == (name,)
        driver.replace_leader()
        driver.advance_time(REMOVED_NODE_TIMEOUT_SECONDS - 1)
    driver.advance_time(2)
    driver.replace_leader()
    assert driver.machine.removed_nodes.list_running_names() == ()


def test_node_that_was_paused_before_a_failover_and_removed_after_it_is_named_until_the_timeout():
    driver, name = ControlDriver(), NODES[2].name
    driver.sweep_nodes()
    driver.replace_leader()
    driver.advance_time(30)
    assert driver.machine.removed_nodes.list_running_names() == ()
    driver.run_iteration(RemoveNode(name))
    assert driver.machine.removed_nodes.list_running_names() == (name,)
    driver.advance_time(REMOVED_NODE_TIMEOUT_SECONDS - 29)
    assert driver.machine.removed_nodes.list_running_names() == ()
