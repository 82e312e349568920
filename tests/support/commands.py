"""Runs the `expunge` command as a user does."""

import json
import os
import subprocess
from collections.abc import Mapping
from typing import Any

from expunge.cluster.temporary import EXPUNGE_COMMAND


def run_expunge(
    *arguments: object, environment: Mapping[str, str] | None = None, stdin: str = ""
) -> subprocess.CompletedProcess[str]:
    inherited = {name: value for name, value in os.environ.items() if not name.startswith("EXPUNGE_")}
    command = [*EXPUNGE_COMMAND, *map(str, arguments)]
    result = subprocess.run(
        command, env=inherited | dict(environment or {}), input=stdin, capture_output=True, text=True, timeout=300
    )
    assert "Traceback" not in result.stderr, result.stderr
    return result


def get_json_output(*arguments: object, expected_status: int = 0, **options: Any) -> Any:
    result = run_expunge(*arguments, "--json", **options)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return json.loads(result.stdout)
