"""Measure a cluster under erasures that never pause: their acknowledgments and purges, and the share of shards voting.

Single erasures arrive as a Poisson process, beside predictions and live ingest. The run ends when all are purged, with
the checks of `wave_recovery.py`. The exit status is 1 if a promise or a gate is broken.
"""

import asyncio
import dataclasses
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import uvloop

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness import checks, verification
from benchmarks.harness.clusters import Endpoints, open_loaded_cluster
from benchmarks.harness.dataset import Dataset
from benchmarks.harness.drivers import DriverGroup
from benchmarks.harness.gateway import ErasureTrace, GatewayClient, encode_erasure
from benchmarks.harness.load import summarize_requests, summarize_seconds
from benchmarks.harness.machine_usage import scrape_gateways, summarize_usage
from benchmarks.harness.output import print_progress, print_result
from benchmarks.harness.profiles import Profile, create_parser, create_profile
from benchmarks.harness.stages import summarize_stages
from benchmarks.harness.wave import (
    INGEST_REQUESTS_PER_SECOND,
    SETTLED_LOAD_SECONDS,
    STATUS_INTERVAL_SECONDS,
    create_prediction_load,
    repeat_at_rate,
)
from benchmarks.wave_recovery import MAX_REGENERATED_RECORDS
from expunge.config import TrainingSpecification
from expunge.data.records.placement import compute_shard_indexes

LOOKUP_CONCURRENCY = 64


async def select_users(gateway: GatewayClient, dataset: Dataset, count: int, zipf_exponent: float) -> list[str]:
    """Return `count` distinct users. Shard i gets a share in proportion to (i + 1) ** -`zipf_exponent`."""
    ensemble, synthetic = (await gateway.get("/v1/specification", TrainingSpecification)).ensemble, dataset.synthetic
    candidates = synthetic.select_wave("uniform", max(count, min(20 * count, synthetic.user_count)))
    weights = (compute_shard_indexes(pa.array(candidates, pa.large_string()), ensemble) + 1.0) ** -zipf_exponent
    indexes = np.random.default_rng(0).choice(len(candidates), count, replace=False, p=weights / weights.sum())
    return [candidates[index] for index in indexes]


async def send_erasures(gateway: GatewayClient, user_ids: list[str], send_seconds: np.ndarray) -> list[ErasureTrace]:
    """Send each erasure at its time, whether or not the earlier ones have a reply, and wait for its acknowledgment."""
    start_time, erasures = time.monotonic(), []
    async with asyncio.TaskGroup() as tasks:
        for user_id, seconds in zip(user_ids, send_seconds.tolist(), strict=True):
            await asyncio.sleep(start_time + seconds - time.monotonic())
            erasures.append(tasks.create_task(gateway.erase(encode_erasure([user_id]), "acknowledged")))
    return [erasure.result() for erasure in erasures]


async def summarize_states(gateway: GatewayClient, traces: list[ErasureTrace]) -> dict[str, dict[str, float]]:
    """A long poll for each purge would outweigh the erasures, so the later states have the cluster's timestamps."""
    await verification.map_concurrently(lambda trace: gateway.wait_until(trace, "purged"), traces, LOOKUP_CONCURRENCY)
    state_times = [gateway.convert_state_times(trace.info) for trace in traces]
    return {"acknowledged": summarize_seconds([trace.get_seconds("acknowledged") for trace in traces])} | {
        state: summarize_seconds(
            [(times[state] - trace.sent_at) / 1e9 for trace, times in zip(traces, state_times, strict=True)]
        )
        for state in ("retrained", "purged")
    }


async def measure_erasures(
    profile: Profile,
    dataset: Dataset,
    endpoints: Endpoints,
    initial_record_count: int,
    send_seconds: np.ndarray,
    zipf_exponent: float,
) -> dict[str, Any]:
    voter_counts: list[int] = []
    stop, batch_size = asyncio.Event(), max(round(profile.ingest_rate / INGEST_REQUESTS_PER_SECOND), 1)
    async with GatewayClient(endpoints) as gateway:

        async def sample_voter_count() -> None:
            voter_counts.append((await gateway.get_status()).voting_shards)

        async def ingest_records() -> None:
            await gateway.request("POST", "/v1/records", dataset.create_live_body(batch_size))

        user_ids = await select_users(gateway, dataset, len(send_seconds), zipf_exponent)
        dataset.erased_user_ids.update(user_ids)
        predictor_urls = await gateway.list_predictor_urls()
        initial_scores = await verification.fetch_scores(gateway, predictor_urls[0], dataset.messages)
        max_seconds = send_seconds[-1] + profile.timeout_seconds
        with create_prediction_load(profile, predictor_urls, endpoints.token, dataset.messages, max_seconds) as load:
            async with asyncio.timeout(max_seconds):
                first_scrapes = await scrape_gateways(gateway)
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(repeat_at_rate(sample_voter_count, 1 / STATUS_INTERVAL_SECONDS, stop))
                    tasks.create_task(repeat_at_rate(ingest_records, profile.ingest_rate / batch_size, stop))
                    traces = await send_erasures(gateway, user_ids, send_seconds)
                    stop.set()
                last_scrapes = await scrape_gateways(gateway)
                while not (status := await gateway.get_status()).is_settled or status.unpurged_erasures:
                    await asyncio.sleep(STATUS_INTERVAL_SECONDS)
            await asyncio.sleep(SETTLED_LOAD_SECONDS)
            predictions = load.stop()
        result = {
            "erasures": await summarize_states(gateway, traces),
            "mean_share_voting": round(float(np.mean(voter_counts)) / status.voting_shards, 4),
            "lowest_share_voting": round(min(voter_counts) / status.voting_shards, 4),
            "predictions": summarize_requests(predictions),
            "stages": summarize_stages(first_scrapes, last_scrapes),
            "machines": summarize_usage(first_scrapes, last_scrapes),
            "gateway_retry_count": gateway.retry_count,
        }
        print_progress(f"{result['erasures']}, {result['mean_share_voting']} voting; verifying the cluster")

        acknowledgments = [
            checks.Acknowledgment(trace.sent_at, trace.reached_at["acknowledged"], trace.info.first_clean_version)
            for trace in traces
        ]
        violations = checks.check_predictions(predictions) + checks.check_clean_versions(predictions, acknowledgments)
        violations += checks.check_deadline(acknowledgments, status.deadline_seconds)
        if profile.max_prediction_seconds:
            violations += checks.check_latency(predictions, profile.max_prediction_seconds)
        settled_scores = await verification.fetch_scores(gateway, predictor_urls[0], dataset.messages)
        threshold = checks.compute_threshold(dataset.labels, initial_scores)
        ratios = checks.compute_recall_ratios(predictions, dataset.labels, settled_scores, threshold, initial_scores)
        violations += checks.check_recall(ratios, profile.min_recall_ratio)
        expected_count = dataset.count_remaining_records(initial_record_count)
        violations += verification.check_record_count(status.record_count, expected_count)
        is_from_export = expected_count > MAX_REGENERATED_RECORDS
        scores = await verification.recompute_scores(gateway, dataset, DriverGroup(profile), "steady", is_from_export)
        violations += checks.check_recomputed_scores(predictions, status.version, scores)
        violations += verification.check_audit(await verification.audit_shards(gateway, status.total_shards))
    return result | {"lowest_recall_ratio": ratios._asdict(), "violations": violations}


def main() -> int:
    parser = create_parser(__doc__)
    parser.add_argument("--erasure-rate", type=float, default=100, help="single erasures a second")
    parser.add_argument("--seconds", type=float, default=900, help="duration of the erasures")
    parser.add_argument("--shard-skew", type=float, default=0, help="Zipf exponent of the erased users' shards")
    arguments = parser.parse_args()
    profile = dataclasses.replace(create_profile(arguments), shapes=())
    dataset, erasure_count = Dataset(profile), round(arguments.erasure_rate * arguments.seconds)
    send_seconds = np.sort(np.random.default_rng(profile.seed).uniform(0, arguments.seconds, erasure_count))
    print_progress("starting the cluster and importing")
    with open_loaded_cluster(profile, dataset.iterate_initial_records()) as (endpoints, imported):
        print_progress(f"sending {erasure_count:,} erasures over {arguments.seconds:g} s")
        result = uvloop.run(
            measure_erasures(profile, dataset, endpoints, imported.record_count, send_seconds, arguments.shard_skew)
        )
    options = {name: getattr(arguments, name) for name in ("erasure_rate", "seconds", "shard_skew")}
    print_result({"profile": dataclasses.asdict(profile)} | options | result, arguments.json)
    return 1 if result["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
