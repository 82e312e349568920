"""Measure wave recovery time: from a wave's first request until all of it is acknowledged and retrained.

Each wave shape runs under predictions, live ingest and individual erasures, and the result is the worst of them.
The exit status is 1 if the clients' history breaks a promise or a gate.

With EXPUNGE_GATEWAY_URLS and EXPUNGE_TOKEN set, the benchmark loads and erases synthetic users in that cluster, which
must hold no other data. The flags that configure a cluster then have no effect. With TLS, also set EXPUNGE_CA_FILE.
"""

import asyncio
import dataclasses
import json
import sys
import time
from pathlib import Path
from typing import Any

import uvloop

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness import checks, verification
from benchmarks.harness.clusters import Endpoints, copy_logs, open_loaded_cluster
from benchmarks.harness.dataset import Dataset
from benchmarks.harness.drivers import DriverGroup
from benchmarks.harness.gateway import GatewayClient
from benchmarks.harness.output import print_progress, print_result
from benchmarks.harness.profiles import Profile, create_parser, create_profile
from benchmarks.harness.report import create_timeline, select_main_figures, summarize_wave
from benchmarks.harness.resources import count_object_bytes
from benchmarks.harness.shared_load import start_shared_load, stop_shared_load
from benchmarks.harness.wave import WaveHistory, WaveRun

# Above this count, the independent training reads the cluster's export instead of holding all records in memory.
MAX_REGENERATED_RECORDS = 1_000_000


def list_acknowledgments(history: WaveHistory) -> list[checks.Acknowledgment]:
    return [
        checks.Acknowledgment(trace.sent_at, trace.reached_at["acknowledged"], trace.info.first_clean_version)
        for trace in history.wave + history.individual
    ]


def check_history(history: WaveHistory) -> list[str]:
    acknowledgments = list_acknowledgments(history)
    violations = checks.check_predictions(history.predictions)
    violations += checks.check_clean_versions(history.predictions, acknowledgments)
    violations += checks.check_deadline(acknowledgments, history.settled_status.deadline_seconds)
    if history.single_requests is not None:
        violations += checks.check_no_failures(history.single_requests, "erasure requests")
    return violations


async def measure_wave(
    profile: Profile,
    dataset: Dataset,
    endpoints: Endpoints,
    drivers: DriverGroup,
    shape: str,
    initial_record_count: int,
) -> dict[str, Any]:
    """Run the wave of `shape`, and return its figures, its violations and its timeline."""
    async with GatewayClient(endpoints) as gateway:
        predictor_urls = await gateway.list_predictor_urls()
        initial_scores = await verification.fetch_scores(gateway, predictor_urls[0], dataset.messages)
        fixed_threshold = checks.compute_threshold(dataset.labels, initial_scores)
        day_seconds = profile.day_seconds if shape == profile.shapes[0] else 0
        wave_run = WaveRun(profile, dataset, gateway, dataset.waves[shape], day_seconds=day_seconds)
        start_shared_load(drivers, shape, predictor_urls)
        history = await wave_run.run(predictor_urls)
        reports = await asyncio.to_thread(stop_shared_load, drivers, shape, list_acknowledgments(history))
        result = summarize_wave(history) | {"gateway_retry_count": gateway.retry_count}
        result["predictions"]["other_drivers"] = [report.predictions for report in reports]
        result["slow_periods"] += [
            {"driver_index": index} | period
            for index, report in enumerate(reports, 1)
            for period in report.slow_periods
        ]
        print_progress(
            f"{shape}: start_unix_time={result['start_unix_time']} {json.dumps(select_main_figures(result))}"
        )
        print_progress(f"{shape}: {json.dumps(result['stages'])}")

        status = history.settled_status
        settled_scores = await verification.fetch_scores(gateway, predictor_urls[0], dataset.messages)
        ratios = checks.compute_recall_ratios(
            history.predictions, dataset.labels, settled_scores, fixed_threshold, initial_scores
        )
        result["lowest_recall_ratio"] = ratios._asdict()
        violations = check_history(history) + checks.check_recall(ratios, profile.min_recall_ratio)
        if profile.max_prediction_seconds:
            violations += checks.check_latency(history.predictions, profile.max_prediction_seconds)
        violations += [violation for report in reports for violation in report.violations]
        print_progress(f"{shape}: {violations=}; verifying the cluster")
        expected_count = dataset.count_remaining_records(initial_record_count)
        violations += verification.check_record_count(status.record_count, expected_count)
        if profile.is_verified_after(shape):
            is_from_export = expected_count > MAX_REGENERATED_RECORDS or drivers.count > 1
            scores = await verification.recompute_scores(gateway, dataset, drivers, shape, is_from_export)
            violations += checks.check_recomputed_scores(history.predictions, status.version, scores)
            started_at = time.monotonic()
            violations += verification.check_audit(await verification.audit_shards(gateway, status.total_shards))
            result["audit_seconds"] = round(time.monotonic() - started_at, 2)
        return result | {"violations": violations, "timeline": create_timeline(history)}


def main() -> int:
    parser = create_parser(__doc__)
    parser.add_argument("--timeline", type=Path, help="write each wave's timeline to this JSON file")
    arguments = parser.parse_args()
    profile = create_profile(arguments)
    dataset, drivers = Dataset(profile), DriverGroup(profile)
    tables = dataset.iterate_initial_records(drivers.index, drivers.count)
    print_progress("starting the cluster and importing")
    with open_loaded_cluster(profile, tables, drivers) as (endpoints, imported):
        print_progress(f"imported and trained {imported.record_count:,} records in {imported.trained_seconds} s")
        if profile.stage == "import":
            return 0
        object_bytes = count_object_bytes(endpoints.temporary_cluster) if endpoints.temporary_cluster else None
        waves = {
            shape: uvloop.run(measure_wave(profile, dataset, endpoints, drivers, shape, imported.record_count))
            for shape in profile.shapes
        }
        violations = [f"{shape}: {violation}" for shape, wave in waves.items() for violation in wave.pop("violations")]
        if violations and endpoints.temporary_cluster and not profile.log_directory:
            copy_logs(endpoints.temporary_cluster, "")
    timelines = {shape: wave.pop("timeline") for shape, wave in waves.items()}
    if arguments.timeline:
        arguments.timeline.write_text(json.dumps(timelines))
    result = {
        "profile": dataclasses.asdict(profile),
        "import": dataclasses.asdict(imported) | {"object_bytes": object_bytes},
        "waves": waves,
        "main_figures": {shape: select_main_figures(wave) for shape, wave in waves.items()},
        "violations": violations,
        "wave_recovery_seconds": max(wave["recovery_seconds"] for wave in waves.values()),
    }
    print_result(result, arguments.json)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
