"""The cluster's protocol version follows its oldest node, and never falls."""

import msgspec
import pytest

from expunge import protocol
from expunge.control.state import HEADER_KEY
from expunge.errors import InvariantError
from expunge.format_versions import PROTOCOL
from tests.support.control import NODES, ControlDriver


def create_driver(protocol_version):
    driver = ControlDriver()
    header = msgspec.structs.replace(driver.machine.header, protocol_version=protocol_version)
    driver.stored[HEADER_KEY] = msgspec.msgpack.encode(header)
    driver.replace_leader()
    return driver


def report_version(driver, node, protocol_version):
    """Return the version that an ingest gets after the report."""
    driver.run_iteration(protocol.PollSweep(node, node.name, protocol_version=protocol_version))
    return driver.run_iteration(protocol.OpenIngest())[0].protocol_version


def test_version_rises_only_after_the_last_node_and_survives_a_failover():
    driver = create_driver(1)
    assert [report_version(driver, node, PROTOCOL.version) for node in NODES[:2]] == [1, 1]
    assert report_version(driver, NODES[2], 1) == 1
    assert report_version(driver, NODES[2], PROTOCOL.version + 1) == PROTOCOL.version
    driver.replace_leader()
    assert driver.run_iteration(protocol.OpenIngest())[0].protocol_version == PROTOCOL.version


def test_controller_cannot_lead_a_cluster_of_a_later_release():
    with pytest.raises(InvariantError, match="the control state"):
        create_driver(PROTOCOL.version + 1)


def test_each_shard_is_rewritten_once_after_the_upgrade():
    driver, rewritten_indexes = create_driver(1), []
    for node in NODES:
        assert not driver.list_jobs()
        report_version(driver, node, PROTOCOL.version)
    for _ in range(20):
        driver.advance_time(0.1)
        while jobs := driver.list_jobs():
            rewritten_indexes += [job.snapshot.shard_index for job in jobs if job.kind == "rewrite"]
            driver.run_iteration(*map(driver.create_result, jobs))
    assert sorted(rewritten_indexes) == list(range(8))
