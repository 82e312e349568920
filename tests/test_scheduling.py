"""The order, the admission and the CPU priority that tests/support/scheduling.py gives the tests."""

import os
import subprocess
import sys

import pytest

from tests.support.admission import Load, admit_test, measure_load
from tests.support.fault_runs import REPOSITORY_DIRECTORY
from tests.support.scheduling import REAL_TIME_NICENESS, WorkUnit, order_units

OVERLOAD = Load(runnable_threads_per_core=5, idle_fraction=0)
NICENESS_TEST = """
import os
def test_niceness():
    assert os.getpriority(os.PRIO_PROCESS, 0) == {}
"""


def test_real_time_units_are_spread_over_the_first_three_quarters():
    real_time_units = [WorkUnit([], 100 - index, True) for index in range(20)]
    other_units = [WorkUnit([], 50, False)] * 100
    ordered = order_units([*other_units, *reversed(real_time_units)], worker_count=10)
    assert len(ordered) == 120
    assert [unit for unit in ordered if unit.is_real_time] == real_time_units
    assert sum(unit.is_real_time for unit in ordered[:10]) == 2
    assert not any(unit.is_real_time for unit in ordered[105:])


def test_only_real_time_tests_run_at_a_higher_priority(tmp_path):
    expected_niceness = {"faults": REAL_TIME_NICENESS if os.geteuid() == 0 else 19, "system": 19}
    for name, niceness in expected_niceness.items():
        (tmp_path / "tests" / name).mkdir(parents=True)
        (tmp_path / "tests" / name / f"test_{name}.py").write_text(NICENESS_TEST.format(niceness))
    command = ["nice", "-n", "39", sys.executable, "-m", "pytest", "-p", "tests.support.scheduling"]
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY_DIRECTORY), "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
    result = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert "2 passed" in result.stdout, result.stdout


@pytest.mark.parametrize("spare_load", [Load(0.5, 0), Load(5, 0.21)])
def test_overloaded_machine_admits_only_the_reserved_slots(tmp_path, spare_load):
    loads = [OVERLOAD] * 3 + [spare_load, OVERLOAD, spare_load, spare_load, OVERLOAD]

    def admit_next_test():
        return admit_test(tmp_path, min_running_count=2, measure_load=lambda: loads.pop(0))

    with admit_next_test():
        with admit_next_test():
            assert len(loads) == 6
            with admit_next_test():
                assert loads == [OVERLOAD]
        with admit_next_test():
            assert loads == []


@pytest.mark.skipif(sys.platform != "linux", reason="the load comes from /proc/stat")
def test_measured_load_includes_the_measuring_thread():
    load = measure_load()
    assert load.runnable_threads_per_core >= 1 / os.cpu_count()
    assert load.idle_fraction <= 1
