"""The status that operators see."""

from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Any

from msgspec.structs import replace

from expunge.api import (
    ClusterStatus,
    NodeStatus,
    Problem,
    QuorumStatus,
    WaveProgress,
    WorkerStatus,
    convert_time,
)
from expunge.catalog import EnsembleDefinition
from expunge.control.erasure.wave import WaveCounters
from expunge.control.machine import ControlMachine
from expunge.control.nodes.membership import MemberRecord
from expunge.control.nodes.slow_nodes import list_slow_disks
from expunge.control.nodes.upgrades import SupportedVersions
from expunge.control.replicas import REPLICA_COUNT
from expunge.control.scheduler import get_max_retrain_seconds
from expunge.control.scheduling.retrain_estimate import (
    RecoveryWork,
    compute_desired_slot_count,
    estimate_recovery_seconds,
    estimate_recovery_work,
)
from expunge.control.state.recovery_report import describe_findings
from expunge.control.status.ensemble_status import (
    create_ensemble_status,
    create_refusal_problem,
    list_ensemble_problems,
)
from expunge.control.status.health import CONTACT_TIMEOUT_SECONDS, add_verdict, create_problem
from expunge.control.status.shard_rows import NO_BATCH_NUMBER, PromotedRows, ShardRows
from expunge.data.objects.object_kinds import get_object_kind
from expunge.protocol import PollSweep, is_worker_name

# Programs that predate `problems` find these in `warnings`.
WARNING_PROBLEM_CODES = ("audit_failed", "objects_lost")
# A late acknowledgment degrades the health for less than the default `--wait-seconds`, so that it delays a rolling
# restart without failing it. A notice then remains for whoever looks at the cluster next.
DEADLINE_MISS_PROBLEM_SECONDS = 300
DEADLINE_MISS_NOTICE_SECONDS = 86_400
RETURNED_VOLUME_NOTICE_SECONDS = 86_400


# A committed version that is not active after this time is a health problem.
MAX_ACTIVATION_SECONDS = 10


def create_status(
    machine: ControlMachine,
    leader_node: str,
    median_commit_seconds: float,
    unreachable_services: Iterable[str] = (),
    quorum: QuorumStatus | None = None,
    ensemble_name: str | None = None,
    driver_problems: Iterable[Problem] = (),
    promoted_rows: PromotedRows | None = None,
) -> ClusterStatus:
    """The shards are those of `ensemble_name`, or of the promoted ensemble. The health is always the cluster's."""
    erasures, catalog = machine.erasures, machine.shards.catalog
    ensemble = catalog.get_ensemble(ensemble_name)
    promoted = (promoted_rows or PromotedRows(machine)).get_current_rows()
    rows = {
        key: promoted if key == catalog.promoted_id else ShardRows(machine, shards)
        for key, shards in machine.shards.by_ensemble.items()
    }
    work = _estimate_ensemble_work(machine, catalog.promoted_id, promoted)
    status = ClusterStatus(
        version=machine.versions.header.version,
        leader_node=leader_node,
        queued_erasures=len(erasures.unacknowledged),
        unpurged_erasures=len(erasures.unpurged),
        erasure_sequence=machine.header.ledger_head.sequence,
        unfolded_batches=len(machine.ingest.batches),
        deadline_seconds=machine.config.erasure.deadline_seconds,
        min_voting_share=machine.config.erasure.min_voting_share,
        oldest_queued_seconds=erasures.unacknowledged.get_oldest_seconds(machine.now),
        oldest_unpurged_seconds=erasures.unpurged.get_oldest_seconds(machine.now),
        purge_blocking_nodes=machine.purge.list_blocking_nodes(),
        median_commit_seconds=median_commit_seconds,
        warnings=_list_warnings(machine, promoted),
        nodes=_list_nodes(machine),
        predictions_per_second=machine.predictors.get_prediction_rate(),
        unreachable_services=tuple(unreachable_services),
        quorum=quorum,
        leader_uptime_seconds=machine.now - machine.start_time,
        wave=_create_wave_progress(erasures.wave),
        estimated_recovery_seconds=_estimate_wave_seconds(machine, work, rows),
        workers=_list_workers(machine),
        desired_trainer_slots=compute_desired_slot_count(work, machine.config.erasure.deadline_seconds),
        busy_trainer_slots=machine.trainers.count_busy_slots(),
        ensembles=[create_ensemble_status(machine, item, rows[item.id]) for item in catalog.ensembles],
        retention=machine.retention.create_status(machine.unix_time),
        cluster_version=catalog.cluster_version,
        **_get_ensemble_fields(machine, catalog.get_ensemble(None), promoted),
    )
    leader_problems = [*_list_leader_problems(machine), *driver_problems]
    status = add_verdict(status, leader_problems, machine.membership.count_removed_nodes())
    status.warnings.extend(problem.message for problem in status.problems if problem.code in WARNING_PROBLEM_CODES)
    if ensemble.id == catalog.promoted_id:
        return status
    return replace(status, **_get_ensemble_fields(machine, ensemble, rows[ensemble.id]))


def _get_ensemble_fields(machine: ControlMachine, ensemble: EnsembleDefinition, rows: ShardRows) -> dict[str, Any]:
    """Return the fields of ClusterStatus that describe one ensemble."""
    batch_number = int(rows.columns["untrained_batch_number"].min())
    has_all_records = ensemble.is_ready and not machine.shards.pending_copy_counts[ensemble.id]
    has_pending_jobs = (
        batch_number != NO_BATCH_NUMBER
        or rows.sum_column("needs_job") > 0
        or machine.retention.count_pending_shards(rows.shards, machine.unix_time) > 0
    )
    return {
        "ensemble": ensemble.name,
        "is_settled": has_all_records and not has_pending_jobs and not machine.erasures.unretrained,
        "voting_shards": rows.sum_column("is_voting") if ensemble.is_ready else 0,
        "total_shards": len(rows.shards),
        "record_count": rows.sum_column("record_count"),
        "undated_count": rows.sum_column("undated_count"),
        "trained_batch_number": min(batch_number - 1, machine.header.last_batch_number) if ensemble.is_ready else 0,
        "shards": rows.rows.copy(),
    }


def _list_serving_problems(machine: ControlMachine) -> Iterator[Problem]:
    if polls := [item.poll for item in machine.predictors.list_predictors() if item.poll.stop_reason]:
        names = ", ".join(sorted({poll.node_name for poll in polls}))
        yield create_refusal_problem(machine, f"Predictors on {names} refuse requests: {polls[0].stop_reason}.")
    activation = machine.activation
    if (waited_seconds := machine.now - activation.waiting_since) > MAX_ACTIVATION_SECONDS:
        yield create_problem(
            "version_not_loaded",
            f"Most predictors have loaded no new version for {waited_seconds:.0f} s, so erasures and new records wait"
            f" for version {activation.committed_version}. Predictions continue.",
        )


def _list_upgrade_problems(machine: ControlMachine) -> Iterator[Problem]:
    versions = SupportedVersions(machine.membership, machine.trainers, machine.predictors)
    if names := versions.list_outdated_names():
        yield create_problem("upgrade_in_progress", f"An earlier release still runs on {', '.join(names)}.")
    elif versions.highest_version > machine.shards.catalog.cluster_version:
        yield create_problem(
            "upgrade_unfinalized",
            "The upgrade can still be rolled back, and its new formats are off. Run `expunge finalize-upgrade`.",
        )


def _list_certificate_problems(reports: list[PollSweep], unix_time: float) -> Iterator[Problem]:
    times = {item.node.name: item.certificate_expiry_time for item in reports if item.certificate_expiry_time}
    if names := sorted(name for name, expiry_time in times.items() if expiry_time <= unix_time):
        message = f"The certificate has expired on {', '.join(names)}, so new connections fail. Replace its files."
        yield create_problem("certificate_expired", message)
    if names := sorted(times.keys() - names):
        hours = (min(times[name] for name in names) - unix_time) / 3600
        message = f"The certificate expires soon on {', '.join(names)}, first in {hours:,.1f} hours. Replace its files."
        yield create_problem("certificate_expiring", message)
    if errors := sorted((item.node.name, item.reload_error) for item in reports if item.reload_error):
        yield create_problem(
            "secrets_invalid",
            f"A file of secrets or certificates is invalid on {', '.join(name for name, _ in errors)}, so the previous"
            f" content stays in use, and a restart would fail. On {errors[0][0]}: {errors[0][1]}",
        )


def _describe_kept_records(reports: list[PollSweep], holder_names: list[str]) -> Iterator[str]:
    if names := sorted({*holder_names, *(report.node.name for report in reports if report.has_unread_data)}):
        yield (
            f"Purges wait for records on {', '.join(names)} that a rollback or a restore has left unread. Merge them"
            " with `expunge restore --from-disks`, or add --discard-unread."
        )
    if names := [report.node.name for report in reports if report.awaits_manifests]:
        yield (
            f"Purges wait for older records on {', '.join(names)}, because some shard's manifest has been unreadable"
            " since the start. Start the nodes that are down. If the disks were rolled back or lost, run"
            " `expunge restore --from-disks`."
        )


def _describe_previous_directory(directory_id: str, previous: MemberRecord, current: MemberRecord | None) -> str:
    node, command = previous.node, f"`expunge remove-node {directory_id}`"
    if not previous.directory or (
        current and (current.node.host, current.directory) == (node.host, previous.directory)
    ):
        return (
            f"Purges wait for the disk that {node.name} had at the same path, with disk_id {previous.disk_id}. If it is"
            " only unmounted, stop the node, empty the mount point, and mount it. If it is a directory below the mount"
            f" point, empty that. Once its files are destroyed, run {command}."
        )
    return (
        f"Purges wait for {previous.directory} on {node.host}, which {node.name} no longer uses. If this cluster is a"
        " copy, that directory belongs to its original, and must stay. Otherwise delete it. If this problem remains,"
        f" then run {command}."
    )


def _list_leader_problems(machine: ControlMachine) -> Iterator[Problem]:
    """Yield the problems that no field of the status implies."""
    yield from _list_serving_problems(machine)
    yield from list_ensemble_problems(machine)
    yield from _list_upgrade_problems(machine)
    if recovery := machine.recovery.get_unseen_report():
        yield create_problem(
            "recovery_unaccepted",
            f"The cluster has recovered at {recovery.recovered_at:%Y-%m-%d %H:%M:%S} UTC."
            f" {' '.join(describe_findings(recovery))} Then run `expunge accept-recovery`.",
        )
    if (retention := machine.retention.create_status(machine.unix_time)) and retention.unconfirmed_cutoff:
        yield create_problem(
            "retention_unconfirmed",
            "Retention is paused, because max_age_days is new or lower, the date has jumped, or the cluster was down."
            f" To remove every record dated before {retention.unconfirmed_cutoff}, run"
            " `expunge confirm-retention DAYS`.",
        )
    reports = [member.report for member in machine.membership.members.values() if member.report]
    yield from _list_certificate_problems(reports, machine.unix_time)
    if names := sorted(machine.trainers.slow_node_names):
        yield create_problem("node_slow", f"Jobs take far longer on {', '.join(names)} than on the other nodes.")
    if names := list_slow_disks(reports):
        yield create_problem("disk_slow", f"The disk is far slower on {', '.join(names)} than on the other nodes.")
    reported_keys = {key for report in reports for key in report.lost_keys}
    lost_keys = sorted(key for key in reported_keys if not get_object_kind(key).is_training_output)
    if lost_keys and not machine.membership.has_recent_drain(machine.now):
        message = f"{len(lost_keys)} object(s) have no valid copy, such as {lost_keys[0]}."
        note = " A draining node may still have one, so keep its disk." if machine.membership.draining_stores else ""
        yield create_problem("objects_lost", message + note)
    if errors := [f"On {report.node.name}, {report.model_error}." for report in reports if report.model_error]:
        yield create_problem("model_nonconforming", errors[0])
    if errors := [f"{report.node.name}: {report.bucket_error}" for report in reports if report.bucket_error]:
        yield create_problem(
            "bucket_failing", f"Ingest, retraining and purges need the bucket, which fails on {errors[0]}"
        )
    for name in machine.membership.members:
        if conflict := machine.membership.describe_name_conflict(name, machine.now):
            yield create_problem("duplicate_node", f"{conflict}.")
    if messages := list(_describe_kept_records(reports, machine.unread_disks.list_holder_names())):
        yield create_problem("unread_data", " ".join(messages))
    archive_lag_seconds = machine.archive.get_lag_seconds(machine.now)
    if machine.archive.error or machine.archive.is_lagging(machine.now):
        cause = f"fails ({machine.archive.error})" if machine.archive.error else "is slow or is being back-filled"
        yield create_problem(
            "archive_lagging",
            f"The ledger archive {cause}, and is {archive_lag_seconds:.0f} s behind. Erasures are enforced, but"
            " acknowledgments and purges wait for it. While it is unreachable, a power loss or a restart of every"
            " member stops predictions until it is back. If it is lost, set another ledger_archive and restart the"
            " nodes one at a time, with --skip-archive-check.",
        )
    for directory_id, record in machine.membership.previous_directories.items():
        member = machine.membership.members.get(record.node.name)
        if member and not member.record.disk_id:
            continue  # The node has not started yet, and may still have that directory.
        message = _describe_previous_directory(directory_id, record, member.record if member else None)
        yield create_problem("unswept_directory", message)
    for member in machine.membership.draining_stores.values():
        yield create_problem("node_draining", f"{member.record.node.name} was removed, and still holds objects.")
    for volume in machine.replaced_volumes.list_returned_volumes(machine.unix_time - RETURNED_VOLUME_NOTICE_SECONDS):
        yield create_problem(
            "volume_returned",
            f"The replaced volume of {volume.node_name} with disk_id {volume.disk_id} has returned at"
            f" {convert_time(volume.returned_at):%Y-%m-%d %H:%M:%S} UTC, although replaced_volumes_are_destroyed is"
            " set. Until its sweep, it may have held records of erasures that were reported as purged.",
        )
    missed_at = machine.erasures.last_deadline_miss_at
    if missed_at is not None and (elapsed_seconds := machine.unix_time - missed_at) < DEADLINE_MISS_NOTICE_SECONDS:
        yield create_problem(
            "deadline_missed" if elapsed_seconds < DEADLINE_MISS_PROBLEM_SECONDS else "earlier_deadline_miss",
            f"An erasure missed its deadline, and was acknowledged at {convert_time(missed_at):%Y-%m-%d %H:%M:%S} UTC."
            " `expunge report` lists each miss.",
        )


def _estimate_ensemble_work(machine: ControlMachine, ensemble_id: int, rows: ShardRows) -> RecoveryWork:
    samples = machine.erasures.wave.list_job_samples(ensemble_id)
    return estimate_recovery_work(rows.select_shards("needs_job"), samples, machine.now)


def _estimate_wave_seconds(
    machine: ControlMachine, promoted_work: RecoveryWork, rows: dict[int, ShardRows]
) -> float | None:
    """An erasure is retrained once every built ensemble is, and the promoted one has the slots first."""
    catalog = machine.shards.catalog
    work = RecoveryWork(promoted_work.running_seconds.copy(), promoted_work.queued_seconds.copy())
    for ensemble in catalog.ensembles:
        if ensemble.is_ready and ensemble.id != catalog.promoted_id:
            ensemble_work = _estimate_ensemble_work(machine, ensemble.id, rows[ensemble.id])
            work.running_seconds.extend(ensemble_work.running_seconds)
            work.queued_seconds.extend(ensemble_work.queued_seconds)
    return estimate_recovery_seconds(work, len(machine.trainers.trainers))


def _create_wave_progress(wave: WaveCounters) -> WaveProgress | None:
    if not wave.unretrained_erasure_count:
        return None
    return WaveProgress(wave.id_count, wave.acknowledged_id_count, round(wave.retrained_id_count))


def _count_processes(machine: ControlMachine) -> tuple[Counter[str], Counter[str]]:
    """Return the live trainers and the live predictors, by the name of their node or worker."""
    trainer_counts = Counter(trainer.node_name for trainer in machine.trainers.trainers.values())
    predictor_counts = Counter(predictor.poll.node_name for predictor in machine.predictors.list_serving())
    return trainer_counts, predictor_counts


def _list_workers(machine: ControlMachine) -> list[WorkerStatus]:
    trainer_counts, predictor_counts = _count_processes(machine)
    busy_counts = Counter(trainer.node_name for trainer in machine.trainers.trainers.values() if trainer.slots)
    names = sorted(filter(is_worker_name, trainer_counts | predictor_counts))
    return [WorkerStatus(name, trainer_counts[name], busy_counts[name], predictor_counts[name]) for name in names]


def _find_live_store_names(machine: ControlMachine) -> set[str]:
    """A live store polls the leader, and is not unreachable for most of the other stores that do."""
    # A store's timeout starts no earlier than this leader's term.
    members = [
        member
        for member in machine.membership.members.values()
        if machine.now - max(member.contact_time, machine.start_time) < CONTACT_TIMEOUT_SECONDS
    ]
    failure_counts = Counter(node for member in members if member.report for node in member.report.unreachable_nodes)
    return {member.record.node.name for member in members if 2 * failure_counts[member.record.node] < len(members)}


def _find_uncounted_names(machine: ControlMachine, live_names: set[str]) -> set[str]:
    """Return the members whose copies are not known to exist, on them or on the nodes that substitute for them."""
    if machine.config.cluster.s3:
        return set()
    members = machine.membership.members
    down_names = members.keys() - live_names
    uncounted_names = set() if len(live_names) >= REPLICA_COUNT else set(down_names)
    for name in live_names:
        counted_names = report.counted_node_names if (report := members[name].report) else frozenset[str]()
        if counted_names and counted_names <= members.keys():
            uncounted_names |= down_names & counted_names
        elif counted_names is not None:
            uncounted_names |= down_names | {name}
    return uncounted_names


def _list_nodes(machine: ControlMachine) -> list[NodeStatus]:
    trainer_counts, predictor_counts = _count_processes(machine)
    live_names = _find_live_store_names(machine)
    uncounted_names = _find_uncounted_names(machine, live_names)
    live_nodes = {machine.membership.members[name].record.node for name in live_names}
    nodes = []
    for name, member in sorted(machine.membership.members.items()):
        is_store_up = name in live_names
        node = NodeStatus(name, is_store_up, trainer_counts[name], predictor_counts[name], 0, 0, has_reported=False)
        node = replace(node, zone=member.record.node.zone, disk_id=member.record.disk_id)
        if report := member.report:
            node = replace(
                node,
                missing_copy_count=report.missing_copy_count,
                in_flight_copy_count=report.in_flight_copy_count,
                free_bytes=report.free_bytes,
                is_disk_full=report.is_disk_full,
                is_disk_failing=report.is_disk_failing,
                oldest_unwritten_seconds=report.oldest_unwritten_seconds,
                has_reported=True,
                release=report.release,
            )
        if report and is_store_up:
            peer_names = tuple(peer.name for peer in report.unreachable_nodes if peer in live_nodes)
            node = replace(node, unreachable_nodes=peer_names, is_gateway_down=member.is_gateway_down(machine.now))
        if name in uncounted_names:
            node = replace(node, missing_copy_count=max(1, node.missing_copy_count), in_flight_copy_count=0)
        if report and is_store_up and machine.now - machine.start_time >= CONTACT_TIMEOUT_SECONDS:
            node = replace(
                node,
                missing_trainer_count=max(0, report.trainer_count - node.trainer_count),
                missing_predictor_count=max(0, report.predictor_count - node.predictor_count),
            )
        nodes.append(node)
    return nodes


def _list_warnings(machine: ControlMachine, promoted: ShardRows) -> list[str]:
    config, warnings = machine.config, []
    if config.cluster.metadata == "sqlite":
        warnings.append("The metadata store is SQLite, which does not survive the loss of its machine.")
    if len(machine.membership.members) < 3:
        warnings.append(
            f"The cluster has {len(machine.membership.members)} node(s); it needs 3 to survive the loss of one."
        )
    retrain_seconds = float(promoted.columns["full_training_seconds"].max())
    max_retrain_seconds = get_max_retrain_seconds(config.erasure.deadline_seconds)
    if retrain_seconds > max_retrain_seconds:
        warnings.append(
            f"A shard takes {retrain_seconds:.0f} s to retrain from nothing, and deadline_seconds"
            f" ({config.erasure.deadline_seconds:g}) allows {max_retrain_seconds:.3g} s."
            " A wave can empty the vote; use more shards."
        )
    return warnings
