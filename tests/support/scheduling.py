"""A pytest plug-in that starts the longest tests first, so that parallel workers finish at about the same time.

The real-time tests check deadlines, or that no request fails, against the wall clock. They are spread over the run, and
have a higher CPU priority than the other tests.

`scripts/test --record-durations` updates tests/durations.json for the test files that ran. A stale file changes only
the order of the tests. It lists every test file, so that the tests of a new one start early.
"""

import json
import os
import sys
from collections import Counter, defaultdict
from collections.abc import Generator, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import pytest

from tests.support.admission import admit_test

DURATIONS_PATH = Path(__file__).parents[1] / "durations.json"
MIN_RECORDED_SECONDS = 5
# The estimate for each test of a file that DURATIONS_PATH does not list.
UNKNOWN_TEST_SECONDS = 30
REAL_TIME_DIRECTORIES = ("tests/faults/", "tests/benchmarks/")
# The scheduler's weight is 9 times that of nice 15, at which scripts/test runs the other tests.
REAL_TIME_NICENESS = 5
# The real-time tests start within this fraction of the run, so that none of them ends last.
REAL_TIME_RUN_FRACTION = 0.75
# Under --limit-load, this fraction of the workers run long tests whatever the load.
MIN_RUNNING_FRACTION = 0.25
_WORK_UNIT = pytest.StashKey["WorkUnit"]()
# Holds the admission of the worker's current unit.
_admission = ExitStack()


class WorkUnit(NamedTuple):
    items: list[pytest.Item]
    estimated_seconds: int
    is_real_time: bool


def is_real_time_test(item: pytest.Item) -> bool:
    return item.nodeid.startswith(REAL_TIME_DIRECTORIES) or hasattr(
        getattr(item, "module", None), "run_checked_traffic"
    )


def get_work_unit(item: pytest.Item) -> str:
    """Return the name of the test's `xdist_group`, whose tests run in order on one worker, or else its node id."""
    marker = item.get_closest_marker("xdist_group")
    return marker.args[0] if marker else item.nodeid


def estimate_seconds(item: pytest.Item, file_durations: dict[str, dict[str, int]]) -> int:
    """A test that is not listed may be new, so it precedes the short tests if its file has a long one."""
    path, _, name = item.nodeid.partition("::")
    if path not in file_durations:
        return UNKNOWN_TEST_SECONDS
    is_grouped = item.get_closest_marker("xdist_group") is not None  # The short tests of a group add up.
    return file_durations[path].get(name, MIN_RECORDED_SECONDS if file_durations[path] else int(is_grouped))


def order_units(units: list[WorkUnit], worker_count: int) -> list[WorkUnit]:
    """Merge the real-time units and the others, each longest first, so that both advance at a constant ratio."""
    positions: list[tuple[float, WorkUnit]] = []
    for is_real_time, run_fraction in ((True, REAL_TIME_RUN_FRACTION), (False, 1)):
        selected = [unit for unit in units if unit.is_real_time == is_real_time]
        total_seconds, preceding_seconds = max(1, sum(unit.estimated_seconds for unit in selected)), 0
        for unit in sorted(selected, key=lambda unit: -unit.estimated_seconds):
            positions.append((run_fraction * preceding_seconds / total_seconds, unit))
            preceding_seconds += unit.estimated_seconds
    ordered = [unit for _, unit in sorted(positions, key=lambda entry: entry[0])]
    # Each worker receives two units at the start. The second is one of the shortest, or two long ones would queue.
    first, others = ordered[:worker_count], ordered[worker_count:]
    return [*first, *others[-worker_count:], *others[:-worker_count]]


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-durations", action="store_true", help=f"update tests/{DURATIONS_PATH.name}")
    parser.addoption("--limit-load", action="store_true", help="delay long tests while the machine is overloaded")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if not hasattr(config, "workerinput"):
        return  # A serial run keeps the file order, in which each module-scoped fixture is set up once.
    file_durations = json.loads(DURATIONS_PATH.read_text())
    groups: dict[str, list[pytest.Item]] = defaultdict(list)
    for item in items:
        groups[get_work_unit(item)].append(item)
    units = [
        WorkUnit(group, sum(estimate_seconds(item, file_durations) for item in group), is_real_time_test(group[0]))
        for group in groups.values()
    ]
    for unit in units:
        for item in unit.items:
            item.stash[_WORK_UNIT] = unit
    items[:] = [item for unit in order_units(units, config.workerinput["workercount"]) for item in unit.items]


@pytest.hookimpl(wrapper=True, tryfirst=True)  # The wait for admission precedes the timer of pytest-timeout.
def pytest_runtest_protocol(item: pytest.Item) -> Generator[None, object, object]:
    config, unit = item.config, item.stash.get(_WORK_UNIT, None)
    with ExitStack() as contexts:
        if unit and config.getoption("limit_load") and sys.platform == "linux":
            if item is unit.items[0] and unit.estimated_seconds > MIN_RECORDED_SECONDS:
                min_running_count = max(2, int(MIN_RUNNING_FRACTION * config.workerinput["workercount"]))
                _admission.enter_context(admit_test(Path(config.option.basetemp).parent, min_running_count))
            if item is unit.items[-1]:
                contexts.push(_admission)
        if is_real_time_test(item):
            contexts.enter_context(raise_priority(REAL_TIME_NICENESS))
        return (yield)


@contextmanager
def raise_priority(niceness: int) -> Iterator[None]:
    """The threads and processes that start in the block inherit the priority. Only root may raise it."""
    previous_niceness = os.getpriority(os.PRIO_PROCESS, 0)
    with suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, min(previous_niceness, niceness))
    try:
        yield
    finally:
        os.setpriority(os.PRIO_PROCESS, 0, max(previous_niceness, os.getpriority(os.PRIO_PROCESS, 0)))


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
