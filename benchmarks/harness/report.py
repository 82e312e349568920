"""Reduce a wave's history to figures and a timeline."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from benchmarks.harness.checks import select_answered
from benchmarks.harness.driver_stalls import describe_slow_periods
from benchmarks.harness.gateway import ErasureTrace, list_state_times
from benchmarks.harness.load import summarize_requests, summarize_seconds
from benchmarks.harness.machine_usage import FIGURES, summarize_usage
from benchmarks.harness.stages import summarize_stages
from benchmarks.harness.wave import WARM_UP_SECONDS, WaveHistory, find_write_time
from expunge.formats import ERASURE_STATES

MAX_TIMELINE_POINTS = 2000
MIN_TIMELINE_STEP_NS = 20_000_000


def summarize_erasures(traces: Sequence[ErasureTrace]) -> dict[str, dict[str, float]]:
    """Return the percentiles of the time from the send to each state."""
    return {state: summarize_seconds([trace.get_seconds(state) for trace in traces]) for state in ERASURE_STATES[1:]}


def summarize_ingest_to_vote(history: WaveHistory, sent_before: float = math.inf) -> dict[str, float]:
    """Return the percentiles of the time from the send of records to the first status that has them in the vote."""
    sample_times, batch_numbers = np.array(history.trained_batch_samples).T
    trained_numbers = np.maximum.accumulate(batch_numbers)
    return summarize_seconds(
        [
            (sample_times[np.searchsorted(trained_numbers, batch_number)] - sent_at) / 1e9
            for sent_at, batch_number in history.ingested_batches
            if sent_at < sent_before
        ]
    )


def summarize_slots(history: WaveHistory, started_at: int, recovered_at: int) -> dict[str, float]:
    times, desired_counts, busy_counts, worker_counts = np.array(history.slot_samples).T
    interval_seconds = np.diff(times.clip(started_at, recovered_at)) / 1e9
    return {
        "max_desired": int(desired_counts.max()),
        "max_of_workers": int(worker_counts.max()),
        "busy_slot_seconds": round(float(interval_seconds @ busy_counts[:-1]), 1),
    }


def summarize_wave(history: WaveHistory) -> dict[str, Any]:
    started_at = min(trace.sent_at for trace in history.wave)
    reached_at = {state: max(trace.reached_at[state] for trace in history.wave) for state in ERASURE_STATES}
    recovered_at = reached_at["retrained"]
    cluster_times = [list_state_times(trace.info) for trace in history.wave]
    cluster_recovery_ns = max(max(times["acknowledged"], times["retrained"]) for times in cluster_times) - min(
        times["queued"] for times in cluster_times
    )
    predictions = history.predictions
    scheduled_at = predictions["scheduled_at"]
    quiet = predictions[(scheduled_at >= scheduled_at[0] + WARM_UP_SECONDS * 10**9) & (scheduled_at < started_at)]
    during_wave = predictions[(scheduled_at >= started_at) & (scheduled_at <= recovered_at)]
    status, written_at = history.settled_status, find_write_time(history)
    summary = {
        "start_unix_time": round(min(times["queued"] for times in cluster_times) / 1e9, 3),
        "recovery_seconds": round((recovered_at - started_at) / 1e9, 3),
        "recovery_seconds_on_cluster_clock": round(cluster_recovery_ns / 1e9, 3),
        "last_send_seconds": round((max(trace.sent_at for trace in history.wave) - started_at) / 1e9, 3),
        "last_acknowledgment_seconds": round((reached_at["acknowledged"] - started_at) / 1e9, 3),
        "purge_seconds": round((reached_at["purged"] - started_at) / 1e9, 3),
        "write_seconds": written_at and round((written_at - started_at) / 1e9, 3),
        "matched_records": sum(trace.info.matched_records or 0 for trace in history.wave),
        "lowest_voter_count": int(select_answered(predictions)["voter_count"].min(initial=status.total_shards)),
        "settled_voter_count": status.voting_shards,
        "median_commit_ms": round(status.median_commit_seconds * 1000, 3),
        "harness_cpu_share": round(history.harness_cpu_share, 3),
        "predictions": {"quiet": summarize_requests(quiet), "during_wave": summarize_requests(during_wave)},
        "slow_periods": describe_slow_periods(predictions, history.driver_samples),
        "slots": summarize_slots(history, started_at, recovered_at),
        "wave_erasures": summarize_erasures(history.wave),
        "lone_erasures_quiet": summarize_erasures(
            [trace for trace in history.individual if trace.sent_at < started_at]
        ),
        "lone_erasures_during_wave": summarize_erasures(
            [trace for trace in history.individual if started_at <= trace.sent_at <= recovered_at]
        ),
        "ingest_requests": summarize_seconds(history.ingest_seconds),
        "ingest_to_vote": summarize_ingest_to_vote(history),
        "machines": {period: summarize_usage(*scrapes) for period, scrapes in history.scrapes.items()},
        "stages": {period: summarize_stages(*scrapes) for period, scrapes in history.scrapes.items()},
    }
    if history.day_ended_at:
        summary["ordinary_day_ingest_to_vote"] = summarize_ingest_to_vote(history, history.day_ended_at)
    if history.single_requests is not None:
        summary["single_requests"] = summarize_requests(history.single_requests)
    if history.cpu_sampler is not None:
        summary["cores"] = {
            "quiet": history.cpu_sampler.compute_core_counts(int(scheduled_at[0]), started_at),
            "during_wave": history.cpu_sampler.compute_core_counts(started_at, recovered_at),
            "during_purge": history.cpu_sampler.compute_core_counts(recovered_at, reached_at["purged"]),
        }
    return summary


def select_main_figures(summary: dict[str, Any]) -> dict[str, float | None]:
    """Return the figures of `summarize_wave` that have a target. One without samples is None."""
    quiet_erasures = summary["lone_erasures_quiet"]
    return {
        "recovery_s": summary["recovery_seconds"],
        "after_last_send_s": round(summary["recovery_seconds"] - summary["last_send_seconds"], 3),
        "purge_s": summary["purge_seconds"],
        "written_s": summary["write_seconds"],
        "lowest_voters": summary["lowest_voter_count"],
        "quiet_p99_ms": summary["predictions"]["quiet"].get("p99_ms"),
        "wave_p99_ms": summary["predictions"]["during_wave"].get("p99_ms"),
        "commit_ms": summary["median_commit_ms"],
        "quiet_acknowledged_ms": quiet_erasures["acknowledged"].get("p50_ms"),
        "wave_acknowledged_ms": summary["lone_erasures_during_wave"]["acknowledged"].get("p50_ms"),
        "quiet_purged_ms": quiet_erasures["purged"].get("p50_ms"),
        "ingest_to_vote_p99_ms": summary["ingest_to_vote"].get("p99_ms"),
        "ordinary_day_ingest_to_vote_p99_ms": summary.get("ordinary_day_ingest_to_vote", {}).get("p99_ms"),
    } | {
        f"{period}_max_{name}": usage[name]["max"]
        for period, usage in summary["machines"].items()
        for name in FIGURES
        if name in usage
    }


def create_timeline(history: WaveHistory) -> dict[str, list[Any]]:
    """Return columns with one row for each time step. `seconds` is the step's start, from the wave's first request."""
    predictions = history.predictions
    scheduled_at = predictions["scheduled_at"]
    step_ns = max(int(np.ptp(scheduled_at)) // MAX_TIMELINE_POINTS, MIN_TIMELINE_STEP_NS)
    starts = np.arange(scheduled_at[0], scheduled_at[-1], step_ns)
    steps = np.split(predictions, np.searchsorted(scheduled_at, starts[1:]))
    sample_times, queue_lengths = np.array([(0, 0), *history.queue_samples]).T
    slot_samples = np.array([(0, 0, 0, 0), *history.slot_samples])
    _, *slot_columns = slot_samples[np.searchsorted(slot_samples[:, 0], starts) - 1].T.tolist()
    return {
        "seconds": ((starts - min(trace.sent_at for trace in history.wave)) / 1e9).round(3).tolist(),
        # A failed prediction has no voters.
        "voters": [int(step["voter_count"].min()) if len(step) else None for step in steps],
        "prediction_p99_ms": [
            summarize_seconds((step["replied_at"] - step["scheduled_at"]) / 1e9).get("p99_ms") for step in steps
        ],
        **dict(zip(("desired_slots", "busy_slots", "worker_slots"), slot_columns, strict=True)),
        "queued_erasures": queue_lengths[np.searchsorted(sample_times, starts) - 1].tolist(),
        **{
            f"{state}_requests": np.searchsorted(
                sorted(trace.reached_at[state] for trace in history.wave if state in trace.reached_at), starts
            ).tolist()
            for state in ERASURE_STATES[1:]
        },
    }
