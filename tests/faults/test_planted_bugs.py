"""The harness finds bugs that are planted in real processes."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from faults.hooks import CRASH_DIRECTORY_VARIABLE, CRASH_POINTS, PLANTED_BUG_VARIABLE, PURGE_CRASH_POINTS, find_target
from faults.namespaces import can_create_namespaces
from faults.planted_bugs import PLANTED_BUGS
from faults.scenarios import SCENARIOS
from tests.support.fault_runs import REPOSITORY_DIRECTORY, run_harness


@pytest.mark.parametrize(
    "target", sorted({item.target for item in (CRASH_POINTS | PURGE_CRASH_POINTS | PLANTED_BUGS).values()})
)
def test_wrapped_function_exists(target: str) -> None:
    owner, name = find_target(target)
    assert callable(getattr(owner, name))


@pytest.mark.parametrize(
    ("arguments", "is_planted"),
    [("expunge.cluster.fork_server {}", True), ("expunge worker", True), ("expunge status", False)],
)
def test_planted_bug_reaches_the_processes_of_a_cluster(arguments: str, is_planted: bool, tmp_path: Path) -> None:
    program = f"""
import sys
from faults import hooks
sys.orig_argv = ["python", "-m", *{arguments.split()}]
hooks.install_hooks()
print(getattr(*hooks.find_target({PLANTED_BUGS["read_under_shared_lock"].target!r})).__module__)
"""
    variables = {PLANTED_BUG_VARIABLE: "read_under_shared_lock", CRASH_DIRECTORY_VARIABLE: str(tmp_path)}
    output = subprocess.check_output(
        [sys.executable, "-c", program], cwd=REPOSITORY_DIRECTORY, env=os.environ | variables, text=True
    )
    assert (output.strip() == "faults.planted_bugs") == is_planted


def run_scenario(name: str | None, output_directory: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
    if name:
        if SCENARIOS[name].needs_namespaces and not can_create_namespaces():
            pytest.skip(f"{name} needs network namespaces")
        arguments += ("--scenario", name)
    return run_harness(*arguments, "--fault-count", 0, "--output-directory", output_directory)


@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario_without_a_bug_keeps_every_promise(name: str, tmp_path: Path) -> None:
    result = run_scenario(name, tmp_path)
    assert result.returncode == 0, result.stdout


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_planted_bug_breaks_its_promise(name: str, tmp_path: Path) -> None:
    bug = PLANTED_BUGS[name]
    result = run_scenario(bug.scenario, tmp_path, "--planted-bug", name, *bug.flags)
    assert result.returncode == 1 and f"BROKEN {bug.promise}:" in result.stdout, result.stdout
