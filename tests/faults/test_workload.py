"""A cluster that fails before the first fault gets a report."""

from contextlib import ExitStack

import pytest

from expunge.cluster.ports import reserve_ports
from expunge.config import ClusterConfig, Config, NodeConfig
from faults import workload
from faults.checks import check_history
from faults.history import History


async def test_timeout_before_the_first_fault_is_a_violation(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(workload, "RECOVERY_TIMEOUT_SECONDS", 0.1)
    history = History()

    async def inject_faults() -> None:
        pytest.fail("no fault may follow the timeout")

    with ExitStack() as resources:
        node = NodeConfig("node-0", "127.0.0.1", reserve_ports(1, resources))
        config = Config(cluster=ClusterConfig(nodes=(node,)))
        await workload.Workload(config, "token", 0, history).run_clients(inject_faults)
    (violation,) = (item for item in check_history(history).violations if item.promise == "P7")
    assert "no progress for 0.1 s on the initial records" in violation.message
