"""The health verdict. The status page, `expunge status`, `--wait-healthy`, the metrics and the alerts only display it.

To add a problem, add its code to PROBLEM_SEVERITIES and to docs/reference/health.md, and yield `create_problem(...)`:
here if the fields of `ClusterStatus` imply it, or else in `_list_leader_problems` of `summary.py`.
"""

import itertools
from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from expunge.api import ClusterStatus, Health, Problem, Severity, StatusErrorBody
from expunge.control.nodes.zones import find_zone_risk
from expunge.control.quorum.changes import MIN_MEMBER_COUNT
from expunge.errors import ExpungeError

# "down": predictions or erasures fail. "degraded": a guarantee or the redundancy is at risk. "notice": no fault.
PROBLEM_SEVERITIES: dict[str, Severity] = {
    "no_leader": "down",
    "metadata_rolled_back": "down",
    "ledger_rolled_back": "down",
    "archive_unreadable": "down",
    "archive_forked": "down",
    "cluster_replaced": "down",
    "identity_conflict": "down",
    "no_predictors": "down",
    "predictions_stopped": "down",
    "no_voters": "down",
    "ledger_failing": "down",
    "overloaded": "degraded",
    "new_leader": "degraded",
    "no_trainers": "degraded",
    "quorum_member_down": "degraded",
    "quorum_too_small": "degraded",
    "zone_at_risk": "degraded",
    "store_down": "degraded",
    "link_down": "degraded",
    "gateway_down": "degraded",
    "trainers_down": "degraded",
    "predictors_down": "degraded",
    "version_not_loaded": "degraded",
    "objects_lost": "degraded",
    "recovery_unaccepted": "degraded",
    "unread_data": "degraded",
    "copies_missing": "degraded",
    "unswept_directory": "degraded",
    "duplicate_node": "degraded",
    "bucket_failing": "degraded",
    "disk_full": "degraded",
    "disk_failing": "degraded",
    "certificate_expired": "degraded",
    "secrets_invalid": "degraded",
    "deadline_missed": "degraded",
    "purge_stalled": "degraded",
    "archive_lagging": "degraded",
    "archive_not_shared": "degraded",
    "archive_damaged": "degraded",
    "archive_pointer_missing": "degraded",
    "below_vote_floor": "degraded",
    "audit_failed": "degraded",
    "jobs_failing": "degraded",
    "model_nonconforming": "degraded",
    "ensemble_failing": "degraded",
    "retention_unconfirmed": "notice",
    "earlier_deadline_miss": "notice",
    "archive_repaired": "notice",
    "archive_moving": "notice",
    "certificate_expiring": "notice",
    "node_slow": "notice",
    "disk_slow": "notice",
    "zones_incomplete": "notice",
    "volume_returned": "notice",
    "node_draining": "notice",
    "upgrade_in_progress": "notice",
    "upgrade_unfinalized": "notice",
    "quorum_changing": "notice",
    "quorum_seat_vacant": "notice",
    "no_records": "notice",
    "first_training": "notice",
}
# A process that has not polled the leader for this long counts as down.
CONTACT_TIMEOUT_SECONDS = 3
# The notice `first_training` lasts until this share of the shards with records has been trained.
FIRST_TRAINING_SHARE = 0.75
MIN_PURGE_STALL_SECONDS = 1800
MAX_LISTED_RANGES = 10


def create_problem(code: str, message: str) -> Problem:
    return Problem(code, message, PROBLEM_SEVERITIES[code])


def compute_health(problems: Iterable[Problem]) -> Health:
    severities = {problem.severity for problem in problems}
    return "down" if "down" in severities else "degraded" if "degraded" in severities else "healthy"


def add_verdict(
    status: ClusterStatus, leader_problems: Iterable[Problem] = (), removed_node_count: int = 0
) -> ClusterStatus:
    """Return `status` with its `health` and `problems`, the most severe first.

    The leader calls this. So does the reader of a status from a release that computed no verdict.
    """
    problems = [
        *_list_process_problems(status, removed_node_count),
        *_list_zone_problems(status),
        *_list_storage_problems(status),
        *_list_erasure_problems(status),
        *_list_shard_problems(status),
        *leader_problems,
    ]
    problems.sort(key=lambda problem: ("down", "degraded", "notice").index(problem.severity))
    return replace(status, health=compute_health(problems), problems=problems)


def create_status_error(error: ExpungeError) -> StatusErrorBody:
    """Return the verdict on a cluster whose status request failed with `error`."""
    if error.code in PROBLEM_SEVERITIES:
        problem = create_problem(error.code, str(error))
    else:
        consequence = "Predictions fail too, unless most members of the quorum still run and can be reached."
        problem = create_problem("no_leader", f"Erasures and ingest fail, because {error}. {consequence}")
    return StatusErrorBody(str(error), error.code, compute_health([problem]), [problem])


def format_index_ranges(indexes: Sequence[int]) -> str:
    """Return ascending `indexes` in the form "0-3, 7", truncated to MAX_LISTED_RANGES ranges."""
    groups = itertools.groupby(enumerate(indexes), lambda pair: pair[1] - pair[0])
    runs = [[index for _, index in group] for _, group in groups]
    text = ", ".join(f"{run[0]}-{run[-1]}" if len(run) > 1 else str(run[0]) for run in runs[:MAX_LISTED_RANGES])
    omitted_count = sum(map(len, runs[MAX_LISTED_RANGES:]))
    return f"{text} and {omitted_count:,} more" if omitted_count else text


def _list_process_problems(status: ClusterStatus, removed_node_count: int) -> Iterator[Problem]:
    nodes = status.nodes
    if names := [node.name for node in nodes if not node.is_store_up]:
        yield create_problem("store_down", f"No answer from the store on {', '.join(names)}. Purges wait for it.")
    if links := [f"from {node.name} to {peer_name}" for node in nodes for peer_name in node.unreachable_nodes]:
        yield create_problem("link_down", f"{len(links):,} link(s) between running nodes fail, such as {links[0]}.")
    if names := [node.name for node in nodes if node.is_gateway_down]:
        yield create_problem("gateway_down", f"The gateway does not report on {', '.join(names)}. Check its log.")
    if status.unreachable_services:
        yield create_problem("quorum_member_down", f"No answer from: {', '.join(status.unreachable_services)}.")
    if (quorum := status.quorum) and len(quorum.members) < MIN_MEMBER_COUNT <= len(nodes) + removed_node_count:
        yield create_problem("quorum_too_small", "The quorum tolerates no failure. Run `expunge quorum add NAME`.")
    if quorum and quorum.change:
        reason = f", and waits: {quorum.wait_reason}" if quorum.wait_reason else ""
        yield create_problem("quorum_changing", f"`quorum {quorum.change}` is in progress{reason}.")
    elif quorum and quorum.vacancy:
        yield create_problem(
            "quorum_seat_vacant",
            f"The quorum has {len(quorum.members)} members, and no successor for {quorum.vacancy}. Start another node.",
        )
    if status.leader_uptime_seconds is not None and status.leader_uptime_seconds < CONTACT_TIMEOUT_SECONDS:
        # Until one timeout has passed, a missing report proves neither that a process is up nor that it is down.
        yield create_problem("new_leader", f"{status.leader_node} has just become the leader, and awaits reports.")
        return
    has_worker_predictors = any(worker.predictor_count for worker in status.workers)
    if not has_worker_predictors and not any(node.predictor_count for node in nodes):
        yield create_problem("no_predictors", "No predictor reports to the leader, so predictions fail.")
    elif counts := _format_node_counts((node.name, node.missing_predictor_count) for node in nodes):
        yield create_problem("predictors_down", f"Predictors do not report: {counts}.")
    has_node_trainers = any(node.trainer_count for node in nodes)
    if not has_node_trainers and any(worker.trainer_count for worker in status.workers):
        yield create_problem("trainers_down", "Only workers train. Audits wait for a trainer on a node.")
    elif not has_node_trainers:
        yield create_problem("no_trainers", "No trainer reports to the leader, so nothing is retrained or purged.")
    elif counts := _format_node_counts((node.name, node.missing_trainer_count) for node in nodes):
        yield create_problem("trainers_down", f"Trainers do not report: {counts}.")


def _format_node_counts(counts: Iterable[tuple[str, int]]) -> str:
    return ", ".join(f"{count:,} on {node_name}" for node_name, count in counts if count)


def _list_zone_problems(status: ClusterStatus) -> Iterator[Problem]:
    if not any(node.zone for node in status.nodes):
        return
    risk = find_zone_risk(status.nodes, status.quorum.members if status.quorum else [])
    risk_message = f"The cluster cannot survive the loss of a zone. {risk}" if risk else ""
    # A notice, so that `--wait-healthy` lets the rolling restart that gives the zones continue.
    if names := [node.name for node in status.nodes if not node.zone]:
        yield create_problem("zones_incomplete", f"No zone is set for {', '.join(names)}. {risk_message}".rstrip())
    elif risk:
        yield create_problem("zone_at_risk", risk_message)


def _list_storage_problems(status: ClusterStatus) -> Iterator[Problem]:
    if names := [node.name for node in status.nodes if node.is_disk_full]:
        yield create_problem("disk_full", f"No disk space for new records on {', '.join(names)}.")
    if names := [node.name for node in status.nodes if node.is_disk_failing]:
        yield create_problem("disk_failing", f"The store cannot write to its disk on {', '.join(names)}.")
    # `store_down` and `new_leader` cover the other nodes.
    reporting_nodes = [node for node in status.nodes if node.is_store_up and node.has_reported]
    overdue_counts = ((node.name, node.missing_copy_count - node.in_flight_copy_count) for node in reporting_nodes)
    if counts := _format_node_counts(overdue_counts):
        yield create_problem("copies_missing", f"Object copies are missing: {counts}.")


def _list_erasure_problems(status: ClusterStatus) -> Iterator[Problem]:
    if status.oldest_queued_seconds > status.deadline_seconds:
        yield create_problem(
            "deadline_missed",
            f"An erasure has missed its deadline, and is still queued after {status.oldest_queued_seconds:.0f} s.",
        )
    if status.oldest_unpurged_seconds > max(2 * status.deadline_seconds, MIN_PURGE_STALL_SECONDS):
        message = f"An erasure is not purged after {status.oldest_unpurged_seconds / 60:.0f} minutes."
        if status.purge_blocking_nodes:
            message += f" Purging waits for {', '.join(status.purge_blocking_nodes)}."
        yield create_problem("purge_stalled", message)


def _list_shard_problems(status: ClusterStatus) -> Iterator[Problem]:
    nonempty_shards = [shard for shard in status.shards if shard.state != "empty"]
    # A shard that awaits its first training was never dropped, and a first import can take days.
    # That includes one whose last training found no records. A restore resets `training_count`, but not `slice_count`.
    trained_count = sum(shard.state == "voting" or shard.slice_count > 0 for shard in nonempty_shards)
    is_new = not any(shard.training_count or shard.slice_count or shard.error for shard in status.shards)
    if not nonempty_shards:
        yield create_problem("no_records", "The cluster has no records. Predictions fail until some are imported.")
    elif not status.voting_shards and is_new:
        yield create_problem("first_training", "No shard has been trained yet. Predictions start once one is.")
    elif not status.voting_shards:
        yield create_problem("no_voters", "No shard votes, so predictions fail until one is trained.")
    elif trained_count and status.voting_shards / trained_count < status.min_voting_share:
        yield create_problem(
            "below_vote_floor",
            f"Only {status.voting_shards:,} of {trained_count:,} shards vote;"
            f" min_voting_share is {status.min_voting_share:g}.",
        )
    if status.voting_shards and trained_count < FIRST_TRAINING_SHARE * len(nonempty_shards):
        yield create_problem(
            "first_training",
            f"Only {trained_count:,} of {len(nonempty_shards):,} shards have been trained yet, so predictions come from"
            " a part of the records.",
        )
    if indexes := [shard.index for shard in status.shards if shard.has_failed_audit]:
        yield create_problem("audit_failed", f"The last audit failed for shard(s) {format_index_ranges(indexes)}.")
    if failing_shards := [shard for shard in status.shards if shard.error is not None]:
        ranges = format_index_ranges([shard.index for shard in failing_shards])
        yield create_problem("jobs_failing", f"The last job failed for shard(s) {ranges}: {failing_shards[0].error}")
