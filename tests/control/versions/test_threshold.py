"""P3: one version has one threshold."""

from msgspec.structs import replace

from expunge.config import ServingConfig
from expunge.control.versions.tracker import find_voters
from tests.support.control import ControlDriver


def test_only_a_leader_with_another_threshold_commits_a_new_version():
    driver = ControlDriver()
    header = driver.machine.versions.header
    driver.replace_leader()
    assert (driver.machine.versions.header, header.threshold) == (header, 0.5)
    driver.config = replace(driver.config, serving=ServingConfig(threshold=0.9))
    driver.replace_leader()
    assert driver.machine.versions.header == replace(header, version=header.version + 1, threshold=0.9)
    history = driver.machine.versions.get_history()
    assert find_voters(history, header.version) == history.voters
