"""A pytest plug-in that starts the longest tests first, so that parallel workers finish at about the same time.

`scripts/test --record-durations` rewrites tests/durations.json. A stale file changes only the order of the tests.
"""

import json
from collections import Counter
from pathlib import Path

import pytest

DURATIONS_PATH = Path(__file__).parents[1] / "durations.json"
MIN_RECORDED_SECONDS = 10


def get_work_unit(item: pytest.Item) -> str:
    """Return the name of the test's `xdist_group`, whose tests run in order on one worker, or else its node id."""
    marker = item.get_closest_marker("xdist_group")
    return marker.args[0] if marker else item.nodeid


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-durations", action="store_true", help=f"rewrite tests/{DURATIONS_PATH.name}")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if not hasattr(config, "workerinput"):
        return  # A serial run keeps the file order, in which each module-scoped fixture is set up once.
    test_durations = json.loads(DURATIONS_PATH.read_text())
    unit_durations: Counter[str] = Counter()
    for item in items:
        unit_durations[get_work_unit(item)] += test_durations.get(item.nodeid, 0)
    items.sort(key=lambda item: -unit_durations[get_work_unit(item)])


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter, config: pytest.Config) -> None:
    if not config.getoption("record_durations") or hasattr(config, "workerinput"):
        return
    durations: Counter[str] = Counter()
    for reports in terminalreporter.stats.values():
        for report in reports:
            if isinstance(report, pytest.TestReport):
                durations[report.nodeid] += report.duration
    recorded = {node_id: round(seconds) for node_id, seconds in durations.items() if seconds >= MIN_RECORDED_SECONDS}
    DURATIONS_PATH.write_text(json.dumps(recorded, indent=2, sort_keys=True) + "\n")
