"""`expunge check-model`."""

import sys
from pathlib import Path

from expunge.cli.output import format_table, print_result
from expunge.cluster.defaults import load_initial_config
from expunge.models.conformance import CHECKS, check_model


def run_check_model(name: str | None = None, /, *, config: Path | None = None, json: bool = False) -> int:
    """Run the conformance suite on a model, without a cluster. Exits 1 if a check fails.

    Parameters
    ----------
    name
        A built-in model, or package.module:ClassName. The default is the model of --config.
    config
        A TOML configuration, for the model's options and the ensemble's settings.
    json
        Print the result as JSON.
    """
    specification = load_initial_config(config, name).get_specification()
    names = list(CHECKS)

    def report_start(name: str) -> None:
        print(f"[{names.index(name) + 1}/{len(names)}] Checking {name}", file=sys.stderr, flush=True)

    checks = check_model(specification, report_start=report_start)
    is_conformant = all(check.error is None for check in checks)
    table = format_table([(check.name, f"FAILED: {check.error}" if check.error else "passed") for check in checks])
    summary = f"Model {specification.model.name} {'conforms' if is_conformant else 'does not conform'}."
    result = {"model": specification.model.name, "is_conformant": is_conformant, "checks": checks}
    print_result(result, f"{table}\n{summary}", json)
    return 0 if is_conformant else 1
