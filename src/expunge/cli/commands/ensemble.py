"""`expunge ensemble`."""

import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from cyclopts import App

from expunge.api import DeletedEnsemble, EnsembleList, EnsembleStatus
from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.output import create_progress, format_table, print_result
from expunge.client.sync_client import Client
from expunge.config import load_config
from expunge.errors import InvalidInputError

run_ensemble = App(
    name="ensemble",
    help="Build another model or shard layout beside the served one, and switch to it. Each command accepts `--json`.",
)


def format_ensembles(ensembles: Sequence[EnsembleStatus]) -> str:
    rows = [
        (
            item.name,
            f"building ({int(100 * item.build_progress)}%)" if item.state == "building" else item.state,
            item.specification.model.name,
            f"{item.voting_shards:,} of {item.total_shards:,}",
            f"{item.record_count:,}",
            item.error or ("checking the plug-in" if item.has_pending_checks else ""),
        )
        for item in ensembles
    ]
    return format_table([("ENSEMBLE", "STATE", "MODEL", "VOTING SHARDS", "RECORDS", ""), *rows])


def read_tables(path: Path) -> dict[str, Any]:
    load_config(path)  # This names an invalid key.
    tables = tomllib.loads(path.read_text("utf-8-sig"))
    if other_names := sorted(tables.keys() - {"ensemble", "model"}):
        advice = ", and set thresholds with `expunge ensemble thresholds`" if "serving" in other_names else ""
        raise InvalidInputError(
            f"{path}: [{other_names[0]}] belongs to the cluster; give only [ensemble] and [model]{advice}"
        )
    if not any(tables.values()):
        raise InvalidInputError(f"{path} sets no key; omit --config to build the default model")
    return tables


def wait_for_build(client: Client, name: str) -> EnsembleStatus:
    with create_progress() as progress:
        task = progress.add_task("Building", total=100)
        built_status = client.wait_until_built(
            name, report_progress=lambda status: progress.update(task, completed=int(100 * status.build_progress))
        )
        progress.update(task, completed=100)
    return built_status


@run_ensemble.command(name="create")
def create_ensemble(
    name: str,
    /,
    *,
    config: Path | None = None,
    wait: bool = False,
    connection: ConnectionOptions = DEFAULT_CONNECTION,
    json: bool = False,
) -> None:
    """Build an ensemble from the cluster's records, while the promoted one keeps serving.

    Parameters
    ----------
    name
        The new ensemble's name. Repeating the command with the same configuration changes nothing.
    config
        A TOML file with the tables `ensemble` and `model`. Omitted keys keep the promoted ensemble's values, but a
        named model gets its own defaults. Without a file, the ensemble has the default model.
    wait
        Return only when the ensemble answers predictions. The build continues if this command is interrupted.
    json
        Print the result as JSON.
    """
    tables = read_tables(config) if config else {}
    with open_client(connection) as client:
        status = client.create_ensemble(name, tables)
        if wait:
            status = wait_for_build(client, name)
    hints = {
        "ready": f"\nMeasure it with `expunge evaluate FILE --ensemble {name}`, and serve it with"
        f" `expunge ensemble promote {name}`.",
        "building": "\n`expunge ensemble list` shows the progress.",
    }
    text, layout = format_ensembles([status]) + hints.get(status.state, ""), status.specification.ensemble
    if layout.label_names and layout.default_label_name is None:
        text += "\nIt does not learn from the field `label`. If that means one of its labels, set default_label_name."
    print_result(status, text, json)


@run_ensemble.command(name="promote")
def promote_ensemble(name: str, /, *, connection: ConnectionOptions = DEFAULT_CONNECTION, json: bool = False) -> None:
    """Serve this ensemble from the next version on. To roll back, promote the previous one.

    Parameters
    ----------
    name
        An ensemble whose build has finished.
    json
        Print the result as JSON.
    """
    with open_client(connection) as client:
        promotion = client.promote_ensemble(name)
    print_result(promotion, f"Ensemble {name} answers every prediction that names no other.", json)


def parse_thresholds(arguments: Sequence[str]) -> dict[str, float | None]:
    thresholds: dict[str, float | None] = {}
    for argument in arguments:
        name, _, value = argument.rpartition("=")
        if (name := name or "label") in thresholds:
            raise InvalidInputError(f"the threshold of {name} is given more than once")
        try:
            thresholds[name] = None if value == "default" else float(value)
        except ValueError:
            raise InvalidInputError(f"{argument!r} is not of the form spam=0.9 or spam=default") from None
    return thresholds


@run_ensemble.command(name="thresholds")
def set_thresholds(
    name: str, /, *values: str, connection: ConnectionOptions = DEFAULT_CONNECTION, json: bool = False
) -> None:
    """Show or set the scores from which an ensemble's labels are 1. They stay with it through promotions.

    Parameters
    ----------
    name
        Any ensemble.
    values
        Such as spam=0.9, or only 0.9 without label_names. The value `default` is the nodes' serving threshold.
    json
        Print the result as JSON.
    """
    changes = parse_thresholds(values)
    with open_client(connection) as client:
        thresholds = client.set_thresholds(name, changes) if changes else client.get_ensemble(name).thresholds
    table = format_table([("LABEL", "THRESHOLD"), *((label, str(value)) for label, value in thresholds.items())])
    print_result({"ensemble": name, "thresholds": thresholds}, table, json)


@run_ensemble.command(name="list")
def list_ensembles(*, connection: ConnectionOptions = DEFAULT_CONNECTION, json: bool = False) -> None:
    """List the ensembles, with the progress of their builds.

    Parameters
    ----------
    json
        Print the body of GET /v1/ensembles.
    """
    with open_client(connection) as client:
        ensembles = client.list_ensembles()
    print_result(EnsembleList(ensembles), format_ensembles(ensembles), json)


@run_ensemble.command(name="unpin")
def unpin_ensemble(name: str, /, *, connection: ConnectionOptions = DEFAULT_CONNECTION, json: bool = False) -> None:
    """Accept the scores that a plug-in computes now, after new CPUs or libraries have changed their last bits.

    For other pretrained weights or other code, create an ensemble instead, because this retrains no shard.

    Parameters
    ----------
    name
        An ensemble with a plug-in.
    json
        Print the result as JSON.
    """
    with open_client(connection) as client:
        client.unpin_ensemble(name)
        status = client.get_ensemble(name)
    print_result(status, f"The next trainer and the next predictor to report will pin ensemble {name}.", json)


@run_ensemble.command(name="delete")
def delete_ensemble(
    name: str, /, *, accept_loss: bool = False, connection: ConnectionOptions = DEFAULT_CONNECTION, json: bool = False
) -> None:
    """Delete an unpromoted ensemble. It can be built again from the promoted one.

    Parameters
    ----------
    name
        Any ensemble but the promoted one.
    accept_loss
        Delete it although the promoted ensemble has lost records, of which it may have the only copy.
    json
        Print the result as JSON.
    """
    with open_client(connection) as client:
        client.delete_ensemble(name, accept_loss=accept_loss)
    print_result(DeletedEnsemble(name), f"Deleted ensemble {name}.", json)
