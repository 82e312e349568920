"""The result of `expunge plan`, and its text."""

import math

from msgspec import Struct

from expunge.cli.output import format_table
from expunge.planning.prediction import OrdinaryPrediction, RetrainingLoad, WavePrediction
from expunge.planning.workload import Layout, WaveShape, Workload

SHAPE_DESCRIPTIONS = {"new": "New accounts", "adjacent": "Old accounts, adjacent ids", "uniform": "Uniform accounts"}


class ServingPlan(Struct, frozen=True):
    predictions_per_second: float
    # The models that one prediction evaluates. Fused voters count as one.
    evaluated_model_count: int
    model_seconds_per_prediction: float
    core_count: int
    shared_bytes_per_machine: int
    bytes_per_process: int


class ResourcePlan(Struct, frozen=True):
    """Totals over all nodes, without the predictors."""

    # Of a settled cluster. A fast model's checkpoints have one copy, and everything else three.
    disk_bytes: int
    # By a wave that hits every shard, and by its purge.
    wave_written_bytes: int
    disk_bytes_per_second: int
    link_bytes_per_second: int
    memory_bytes: int


class Plan(Struct, frozen=True):
    workload: Workload
    layout: Layout
    slice_days: int
    longest_retrain_seconds: float
    disk_bytes_per_copy: int
    waves: dict[WaveShape, WavePrediction]
    ordinary_day: OrdinaryPrediction
    warnings: list[str]
    # Empty if the layout keeps the promises.
    problems: list[str]
    serving: ServingPlan
    resources: ResourcePlan
    retraining: RetrainingLoad


def format_seconds(seconds: float | None) -> str:
    if seconds is None:
        return "never"
    return "under 1 s" if seconds < 1 else f"{seconds:,.{0 if seconds >= 10 else 1}f} s"


def format_plan(plan: Plan) -> str:
    layout, day, serving, resources = plan.layout, plan.ordinary_day, plan.serving, plan.resources
    max_worker_count = layout.workers.max_slot_count
    settings = [
        ("shard_count", f"{layout.shard_count}"),
        ("slice_days", f"{plan.slice_days} ({layout.slice_count} slices)"),
        ("placement", layout.placement),
        *([("id_block_size", f"{layout.id_block_size}")] if layout.placement == "id_block" else []),
        ("Trainer slots", f"{layout.slot_count} in all, on {layout.node_count} nodes"),
        ("Longest retrain", format_seconds(plan.longest_retrain_seconds)),
        (
            "Daily retraining",
            f"{plan.retraining.daily_slot_seconds / 3600:,.1f} slot-hours, or"
            f" {plan.retraining.daily_full_retrains:,.2f} trainings on all records",
        ),
        (
            "Slot speed",
            f"{plan.retraining.slot_records_per_second:,.0f} records a second; the deadline needs"
            f" {math.ceil(plan.retraining.required_records_per_second):,}",
        ),
        ("Disk", f"{resources.disk_bytes / 1e9:,.2f} GB in all"),
        (
            "Disk bandwidth",
            f"{resources.disk_bytes_per_second / 1e6:,.1f} MB/s in all, to write"
            f" {resources.wave_written_bytes / 1e9:,.2f} GB in a uniform wave and its purge",
        ),
        ("Link bandwidth", f"{resources.link_bytes_per_second * 8 / 1e6:,.1f} Mbit/s in all, each way"),
        ("Memory", f"{resources.memory_bytes / 1e9:,.1f} GB in all, without serving"),
        (
            "Serving cores",
            f"{serving.core_count:,} for {serving.predictions_per_second:,.0f} predictions a second, each of which"
            f" evaluates {serving.evaluated_model_count:,} model(s)",
        ),
        (
            "Serving memory",
            f"{serving.bytes_per_process / 1e9:.1f} GB for each core, and {serving.shared_bytes_per_machine / 1e9:,.1f}"
            " GB of voters for each machine",
        ),
    ]
    waves = [
        (
            f"Wave of {plan.workload.wave_size:,}",
            "Longest acknowledgment",
            "99% retrained",
            "Recovery",
            "Lowest vote",
            "Worker slots",
        )
    ]
    waves += [
        (
            SHAPE_DESCRIPTIONS[shape],
            format_seconds(wave.longest_acknowledgment_seconds),
            format_seconds(wave.recovery_p99_seconds),
            format_seconds(wave.recovery_seconds),
            f"{wave.lowest_voting_share:.1%}",
            f"{min(wave.desired_worker_slots, max_worker_count):,} of {wave.desired_worker_slots:,} desired",
        )
        for shape, wave in plan.waves.items()
    ]
    notes = [
        f"On an ordinary day {day.mean_voting_share:.1%} of the shards vote on average,"
        f" and the longest acknowledgment takes {format_seconds(day.longest_acknowledgment_seconds)}.",
        *(f"Warning: {warning}" for warning in plan.warnings),
        *(f"Problem: {problem}" for problem in plan.problems),
        f"This configuration {'CANNOT keep' if plan.problems else 'keeps'} the promise.",
    ]
    return "\n\n".join([format_table(settings), format_table(waves), "\n".join(notes)])
