"""A pytest plug-in that starts the longest tests first, so that parallel workers finish at about the same time.

`scripts/test --record-durations` updates tests/durations.json for the test files that ran. A stale file changes only
the order of the tests. It lists every test file, so that the tests of a new one start early.
"""

import json
from collections import Counter, defaultdict
from pathlib import Path

import pytest

DURATIONS_PATH = Path(__file__).parents[1] / "durations.json"
MIN_RECORDED_SECONDS = 5
# The estimate for each test of a file that DURATIONS_PATH does not list.
UNKNOWN_TEST_SECONDS = 30


def get_work_unit(item: pytest.Item) -> str:
    """Return the name of the test's `xdist_group`, whose tests run in order on one worker, or else its node id."""
    marker = item.get_closest_marker("xdist_group")
    return marker.args[0] if marker else item.nodeid


def estimate_seconds(item: pytest.Item, file_durations: dict[str, dict[str, int]]) -> int:
    """A test that is not listed may be new, so it precedes the short tests if its file has a long one."""
    path, _, name = item.nodeid.partition("::")
    if path not in file_durations:
        return UNKNOWN_TEST_SECONDS
    return file_durations[path].get(name, MIN_RECORDED_SECONDS if file_durations[path] else 0)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-durations", action="store_true", help=f"update tests/{DURATIONS_PATH.name}")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if not hasattr(config, "workerinput"):
        return  # A serial run keeps the file order, in which each module-scoped fixture is set up once.
    file_durations = json.loads(DURATIONS_PATH.read_text())
    units: dict[str, list[pytest.Item]] = defaultdict(list)
    for item in items:
        units[get_work_unit(item)].append(item)
    ordered = sorted(units.values(), key=lambda unit: -sum(estimate_seconds(item, file_durations) for item in unit))
    # Each worker receives two units at the start. The second is one of the shortest, or two long ones would queue.
    count = config.workerinput["workercount"]
    longest, others = ordered[:count], ordered[count:]
    items[:] = [item for unit in (*longest, *others[-count:], *others[:-count]) for item in unit]


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter, config: pytest.Config) -> None:
    if not config.getoption("record_durations") or hasattr(config, "workerinput"):
        return
    durations: dict[str, Counter[str]] = defaultdict(Counter)
    for reports in terminalreporter.stats.values():
        for report in reports:
            if isinstance(report, pytest.TestReport):
                path, _, name = report.nodeid.partition("::")
                durations[path][name] += report.duration
    recorded = {
        path: {name: round(seconds) for name, seconds in tests.items() if seconds >= MIN_RECORDED_SECONDS}
        for path, tests in durations.items()
    }
    previous = json.loads(DURATIONS_PATH.read_text())
    recorded = {path: tests for path, tests in previous.items() if (config.rootpath / path).exists()} | recorded
    DURATIONS_PATH.write_text(json.dumps(recorded, indent=2, sort_keys=True) + "\n")
