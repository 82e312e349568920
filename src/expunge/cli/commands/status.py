"""`expunge status`."""

import time
from collections.abc import Iterator, Sequence
from typing import Annotated

from cyclopts import Parameter

from expunge.api import ClusterStatus, Problem, RetentionStatus, ShardStatus, StatusErrorBody, WaveProgress
from expunge.catalog import DEFAULT_ENSEMBLE_ID
from expunge.cli.commands.ensemble import format_ensembles
from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.output import format_table, print_error, print_result
from expunge.client.sync_client import Client
from expunge.control.status.health import (
    CONTACT_TIMEOUT_SECONDS,
    PROBLEM_SEVERITIES,
    compute_health,
    create_status_error,
)
from expunge.errors import InvalidInputError, OverloadedError, UnavailableError

MAX_SHARD_TABLE_ROWS = 32
GRID_WIDTH = 64
# Longer than the leader takes to notice an unresponsive process, so that a node that has just stopped does not pass.
MIN_HEALTHY_SECONDS = CONTACT_TIMEOUT_SECONDS + 1
HEALTH_POLL_SECONDS = 0.5
GRID_SYMBOLS = {"voting": "#", "dropped": "x", "empty": "."}


def format_wave(wave: WaveProgress, recovery_seconds: float | None) -> str:
    estimate = "no trainer is up" if recovery_seconds is None else f"about {recovery_seconds:,.0f} s remain"
    return (
        f"{wave.id_count:,} ids: {wave.acknowledged_id_count:,} acknowledged,"
        f" about {wave.retrained_id_count:,} retrained; {estimate}"
    )


def format_retention(retention: RetentionStatus, undated_count: int) -> str:
    limit = "off" if retention.max_age_days is None else f"{retention.max_age_days:,} days"
    return (
        f"{limit}; cutoff {retention.cutoff or 'none'}, {retention.pending_shards:,} shards pending;"
        f" {undated_count:,} undated records never expire"
    )


def has_other_ensembles(status: ClusterStatus) -> bool:
    return any(ensemble.id != DEFAULT_ENSEMBLE_ID for ensemble in status.ensembles)


def format_summary(status: ClusterStatus) -> str:
    queued = f"{status.queued_erasures:,} queued"
    if status.queued_erasures:
        queued += f" (oldest {status.oldest_queued_seconds:.0f} s, deadline {status.deadline_seconds:g} s)"
    unpurged = f"{status.unpurged_erasures:,} not purged"
    if status.unpurged_erasures:
        unpurged += f" (oldest {status.oldest_unpurged_seconds:.0f} s)"
    pending = f", and {status.unfolded_batches:,} batch(es) that await training" if status.unfolded_batches else ""
    if pending and len(status.ensembles) > 1:
        pending += " in another ensemble" if status.is_settled else " in some ensemble"
    return format_table(
        [
            ("Health", status.health),
            ("Version", f"{status.version} ({'settled' if status.is_settled else 'not settled'})"),
            ("Leader", status.leader_node),
            *([("Quorum", ", ".join(status.quorum.members))] if status.quorum else []),
            *([("Ensemble", status.ensemble)] if has_other_ensembles(status) else []),
            ("Voting", f"{status.voting_shards:,} of {status.total_shards:,} shards"),
            ("Predictions", f"{status.predictions_per_second:,.0f} a second"),
            ("Records", f"{status.record_count:,}{pending}"),
            *([("Retention", format_retention(status.retention, status.undated_count))] if status.retention else []),
            ("Erasures", f"{queued}, {unpurged}"),
            *([("Wave", format_wave(status.wave, status.estimated_recovery_seconds))] if status.wave else []),
        ]
    )


def format_nodes(status: ClusterStatus) -> str:
    rows = [
        (
            node.name,
            "DOWN" if not node.is_store_up else "up" if node.has_reported else "-",
            node.trainer_count,
            node.predictor_count,
            node.missing_copy_count,
            f"{node.free_bytes / 1024**3:,.1f} GiB" if node.has_reported else "-",
        )
        for node in status.nodes
    ]
    worker_rows = [
        (worker.name, "-", worker.trainer_count, worker.predictor_count, "-", "-") for worker in status.workers
    ]
    table = [("NODE", "STORE", "TRAINERS", "PREDICTORS", "MISSING COPIES", "FREE DISK"), *rows, *worker_rows]
    if any(node.zone for node in status.nodes):
        zones = ["ZONE", *(node.zone or "-" for node in status.nodes), *("-" for _ in worker_rows)]
        return format_table([(*row, zone) for row, zone in zip(table, zones, strict=True)])
    return format_table(table)


def format_last_audit(shard: ShardStatus) -> str:
    if shard.last_audit_at is None:
        return "-"
    return f"{'FAILED' if shard.has_failed_audit else 'passed'} {shard.last_audit_at:%Y-%m-%d %H:%M:%S} UTC"


def format_shard_table(shards: Sequence[ShardStatus]) -> str:
    rows = [
        (
            shard.index,
            shard.state,
            f"{shard.record_count:,}",
            (shard.model_digest or "-")[:16],
            shard.job or "-",
            format_last_audit(shard),
        )
        for shard in shards
    ]
    return format_table([("SHARD", "STATE", "RECORDS", "MODEL DIGEST", "JOB", "LAST AUDIT"), *rows])


def format_shard_grid(shards: Sequence[ShardStatus]) -> str:
    symbols = "".join(GRID_SYMBOLS[shard.state] for shard in shards)
    legend = ", ".join(f"{symbol} {state} ({symbols.count(symbol):,})" for state, symbol in GRID_SYMBOLS.items())
    lines = [f"{start:5}  {symbols[start : start + GRID_WIDTH]}" for start in range(0, len(symbols), GRID_WIDTH)]
    return "\n".join([f"Shards: {legend}; running jobs: {sum(shard.job is not None for shard in shards)}", *lines])


def format_problems(problems: Sequence[Problem]) -> str:
    return "\n".join(
        f"{'Notice' if problem.severity == 'notice' else 'Problem'} ({problem.code}): {problem.message}"
        for problem in problems
    )


def list_warnings(status: ClusterStatus) -> Iterator[str]:
    messages = {problem.message for problem in status.problems}
    yield from (warning for warning in status.warnings if warning not in messages)
    if status.purge_blocking_nodes:
        yield f"purging waits for {', '.join(status.purge_blocking_nodes)}"


def format_status(status: ClusterStatus, lists_all_shards: bool) -> str:
    is_table = lists_all_shards or len(status.shards) <= MAX_SHARD_TABLE_ROWS
    shards = format_shard_table(status.shards) if is_table else format_shard_grid(status.shards)
    sections = [
        format_summary(status),
        format_problems(status.problems),
        format_ensembles(status.ensembles) if has_other_ensembles(status) else "",
        format_nodes(status),
        shards if status.shards else "The shards of an unpromoted ensemble need the admin token.",
        "\n".join(f"Warning: {warning}" for warning in list_warnings(status)),
    ]
    return "\n\n".join(section for section in sections if section)


def print_status_error(body: StatusErrorBody, as_json: bool) -> None:
    print_result(body, f"Health  {body.health} ({body.problems[0].code})", as_json)
    if not as_json:
        print_error(body.error, body.code, as_json)


def fetch_problems(client: Client) -> tuple[ClusterStatus | None, list[Problem]]:
    """The status is None if the request has failed. The only problem is then that failure."""
    try:
        status = client.get_status()
    except (UnavailableError, OverloadedError) as error:
        return None, create_status_error(error).problems
    return status, status.problems


def wait_until_healthy(client: Client, timeout_seconds: float, ignored_codes: Sequence[str] = ()) -> ClusterStatus:
    start_time = problem_time = time.monotonic()
    while True:
        status, problems = fetch_problems(client)
        problems = [problem for problem in problems if status is None or problem.code not in ignored_codes]
        now = time.monotonic()
        if status is None or compute_health(problems) != "healthy":
            problem_time = now
            if now - start_time >= timeout_seconds:
                raise UnavailableError(
                    f"the cluster is not healthy after {timeout_seconds:g} s: {format_problems(problems)}"
                )
        elif now - problem_time >= MIN_HEALTHY_SECONDS:
            return status
        time.sleep(HEALTH_POLL_SECONDS)


def run_status(
    *,
    shards: bool = False,
    wait_healthy: bool = False,
    wait_seconds: float = 600,
    ignore: Annotated[Sequence[str], Parameter(negative=())] = (),
    ensemble: str | None = None,
    connection: ConnectionOptions = DEFAULT_CONNECTION,
    json: bool = False,
) -> int:
    """Show the state of the cluster.

    Parameters
    ----------
    shards
        Print one row for each shard, even if there are more than 32.
    wait_healthy
        First wait until the cluster is healthy, so that a node may be stopped.
    wait_seconds
        How long --wait-healthy waits before it fails.
    ignore
        A problem code that --wait-healthy does not wait for, such as one that the restart is meant to fix. Repeatable.
    ensemble
        Show the shards of this ensemble instead of the promoted one.
    json
        Print the body of GET /v1/status.
    """
    if unknown_codes := sorted(set(ignore) - PROBLEM_SEVERITIES.keys()):
        raise InvalidInputError(f"--ignore got {unknown_codes}; the codes are {', '.join(sorted(PROBLEM_SEVERITIES))}")
    if ignore and not wait_healthy:
        raise InvalidInputError("--ignore needs --wait-healthy")
    with open_client(connection, ensemble) as client:
        if wait_healthy:
            status = wait_until_healthy(client, wait_seconds, ignore)
        else:
            try:
                status = client.get_status()
            except (UnavailableError, OverloadedError) as error:
                print_status_error(create_status_error(error), json)
                return 1
    print_result(status, format_status(status, shards), json)
    return 0
