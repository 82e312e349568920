"""The files in deploy/, checked by the programs that read them."""

import subprocess
import sys
from pathlib import Path

import yaml

from expunge.control.status.health import PROBLEM_SEVERITIES
from tests.support.machines import DEPLOY_DIRECTORY, INSTALLED_COMMAND, UNIT_PATH

ALERTS_PATH = DEPLOY_DIRECTORY / "prometheus" / "alerts.yml"
CASES_PATH = Path(__file__).with_name("alert_cases.yml")


def run_command(*command: object) -> str:
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout + result.stderr


def test_alert_rules_pass_promtool():
    run_command("promtool", "check", "rules", "--lint-fatal", ALERTS_PATH)
    run_command("promtool", "test", "rules", CASES_PATH)


def test_every_alert_fires_in_a_case_and_is_documented():
    names = [rule["alert"] for group in yaml.safe_load(ALERTS_PATH.read_text())["groups"] for rule in group["rules"]]
    page = (DEPLOY_DIRECTORY.parent / "docs/operating/alerts.md").read_text()
    assert [name for name in names if f'alertname="{name}"' not in CASES_PATH.read_text()] == []
    assert [name for name in names if f"`{name}`" not in page] == []


def test_every_problem_code_is_documented():
    page = (DEPLOY_DIRECTORY.parent / "docs/reference/health.md").read_text()
    assert [code for code in PROBLEM_SEVERITIES if f"`{code}`" not in page] == []


def test_unit_passes_systemd_analyze(tmp_path):
    # The check requires that the program exists.
    (tmp_path / UNIT_PATH.name).write_text(UNIT_PATH.read_text().replace(INSTALLED_COMMAND, sys.executable))
    # An unknown key or a bad value is only a warning, which does not change the exit status.
    assert "expunge@" not in run_command("systemd-analyze", "verify", "--man=no", tmp_path / "expunge@a.service")
