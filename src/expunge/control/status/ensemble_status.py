"""What operators see of each ensemble."""

from collections.abc import Iterator

from expunge.api import EnsembleStatus, Problem
from expunge.catalog import EnsembleDefinition, is_plug_in
from expunge.control.erasure.blocked_purges import has_promoted_loss
from expunge.control.machine import ControlMachine
from expunge.control.status.build_progress import estimate_build_progress
from expunge.control.status.health import create_problem, format_index_ranges
from expunge.control.status.shard_rows import ShardRows


def create_ensemble_status(machine: ControlMachine, ensemble: EnsembleDefinition, rows: ShardRows) -> EnsembleStatus:
    shards = rows.shards
    is_loading = bool(machine.ensembles.list_loading_nodes(ensemble)) or _awaits_first_predictor(machine)
    model_error = _find_model_error(machine, ensemble)
    return EnsembleStatus(
        name=ensemble.name,
        id=ensemble.id,
        state=(
            "promoted"
            if shards[0].is_promoted
            else "building"
            if not ensemble.is_ready
            else "loading"
            if is_loading
            else "ready"
        ),
        build_progress=1 if ensemble.is_ready else estimate_build_progress(machine, ensemble),
        voting_shards=rows.sum_column("is_voting") if ensemble.is_ready else 0,
        total_shards=len(shards),
        record_count=rows.sum_column("record_count"),
        specification=ensemble.specification,
        error=next((shard.error for shard in rows.select_shards("has_error")), model_error),
        has_pending_checks=is_plug_in(ensemble.specification) and ensemble.has_pending_checks,
        thresholds=ensemble.get_thresholds(machine.config.serving.threshold),
    )


def _awaits_first_predictor(machine: ControlMachine) -> bool:
    """After a start, no predictor lacks an ensemble only because none serves yet."""
    reports = (member.report for member in machine.membership.members.values())
    return not machine.predictors.serving_count and any(not report or report.predictor_count for report in reports)


def _find_model_error(machine: ControlMachine, ensemble: EnsembleDefinition) -> str | None:
    errors = {
        predictor.poll.node_name: error
        for predictor in machine.predictors.list_predictors()
        for ensemble_id, error in predictor.poll.model_errors
        if ensemble_id == ensemble.id
    }
    if not errors:
        return None
    return f"Predictors on {', '.join(sorted(errors))} cannot load ensemble {ensemble.name}: {errors[min(errors)]}"


def _describe_missing_base(machine: ControlMachine, ensemble: EnsembleDefinition, has_loss: bool) -> str | None:
    if not (digest := ensemble.specification.model.base_digest):
        return None
    names = sorted(
        name
        for name, member in machine.membership.members.items()
        if member.report
        and digest in member.report.missing_base_digests
        and not machine.membership.has_timed_out(member, machine.now)
    )
    if not names:
        return None
    other_remedies = "or restore a backup" if has_loss else "restore a backup, or delete that ensemble"
    return (
        f"The base of ensemble {ensemble.name} is missing on {', '.join(names)}. If all nodes have lost it, repeat"
        f" the `expunge ensemble create` that named it, {other_remedies}."
    )


def create_refusal_problem(machine: ControlMachine, message: str) -> Problem:
    """Some predictors refuse requests. As with those that do not report, the cluster is down only if none serves."""
    promoted_id = machine.shards.catalog.promoted_id
    polls = (predictor.poll for predictor in machine.predictors.list_serving())
    is_serving = any(not poll.stop_reason and promoted_id not in dict(poll.model_errors) for poll in polls)
    return create_problem("predictors_down" if is_serving else "predictions_stopped", message)


def list_ensemble_problems(machine: ControlMachine) -> Iterator[Problem]:
    """Yield the models that cannot be loaded, and the problems of the unpromoted ensembles."""
    has_loss = has_promoted_loss(machine.membership, machine.shards)
    for ensemble in machine.shards.catalog.ensembles:
        shards = machine.shards.by_ensemble[ensemble.id]
        if error := _find_model_error(machine, ensemble):
            if shards[0].is_promoted:
                yield create_refusal_problem(machine, f"{error}.")
            else:
                yield create_problem("ensemble_failing", f"{error}.")
        if ensemble.check_error:
            note = " The checks are being repeated." if ensemble.are_checks_repeated else ""
            yield create_problem("model_nonconforming", f"In ensemble {ensemble.name}, {ensemble.check_error}.{note}")
        if message := _describe_missing_base(machine, ensemble, has_loss):
            yield create_problem("copies_missing", message)
        if shards[0].is_promoted:
            continue
        if indexes := [index for index, shard in enumerate(shards) if shard.record.has_failed_audit]:
            ranges = format_index_ranges(indexes)
            yield create_problem("audit_failed", f"The last audit failed for shard(s) {ranges} of {ensemble.name}.")
        if indexes := [index for index, shard in enumerate(shards) if shard.error is not None]:
            advice = (
                f"Keep ensemble {ensemble.name}: it may have the only copy of records that the promoted one cannot read"
                if has_loss
                else f"Repair or delete ensemble {ensemble.name}"
            )
            ranges, error = format_index_ranges(indexes), shards[indexes[0]].error
            yield create_problem("ensemble_failing", f"{advice}. The last job failed for shard(s) {ranges}: {error}")
