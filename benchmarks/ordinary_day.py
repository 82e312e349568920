"""Measure a day of individual erasures: the share of the remaining records behind the vote, and each acknowledgment.

The erasures arrive as a Poisson process. `--compression` divides the day and the profile's `min_slice_seconds` alike;
predictions and live ingest keep their rates in real time. The exit status is 1 if a promise or a gate is broken.
"""

import asyncio
import dataclasses
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np
import uvloop

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness import checks, verification
from benchmarks.harness.clusters import Endpoints, open_loaded_cluster
from benchmarks.harness.dataset import Dataset
from benchmarks.harness.gateway import ErasureTrace, GatewayClient, encode_erasure
from benchmarks.harness.load import summarize_requests
from benchmarks.harness.output import print_progress, print_result
from benchmarks.harness.profiles import Profile, create_parser, create_profile
from benchmarks.harness.report import summarize_erasures
from benchmarks.harness.wave import STATUS_INTERVAL_SECONDS, create_prediction_load, repeat_at_rate

SECONDS_PER_DAY = 86_400


async def measure_day(
    profile: Profile, dataset: Dataset, endpoints: Endpoints, erasure_count: int, day_seconds: float
) -> dict[str, Any]:
    send_times = np.sort(np.random.default_rng(profile.seed).uniform(0, day_seconds, erasure_count))
    voting_shares: list[float] = []
    stop = asyncio.Event()
    async with GatewayClient(endpoints) as gateway:

        async def sample_voting_share() -> None:
            shards = (await gateway.get_status()).shards
            voting_count = sum(shard.record_count for shard in shards if shard.state == "voting")
            voting_shares.append(voting_count / sum(shard.record_count for shard in shards))

        async def ingest_record() -> None:
            await gateway.request("POST", "/v1/records", dataset.create_live_body(1))

        async def erase_user(user_id: str, send_time: float) -> ErasureTrace:
            await asyncio.sleep(started_at + send_time - time.monotonic())
            return await gateway.erase(encode_erasure([user_id]), "purged")

        predictor_urls = await gateway.list_predictor_urls()
        initial_scores = await verification.fetch_scores(gateway, predictor_urls[0], dataset.messages)
        max_seconds = day_seconds + profile.timeout_seconds
        with create_prediction_load(profile, predictor_urls, endpoints.token, dataset.messages, max_seconds) as load:
            async with asyncio.timeout(max_seconds), asyncio.TaskGroup() as tasks:
                started_at = time.monotonic()
                tasks.create_task(repeat_at_rate(sample_voting_share, 1 / STATUS_INTERVAL_SECONDS, stop))
                tasks.create_task(repeat_at_rate(ingest_record, profile.ingest_rate, stop))
                traces = await asyncio.gather(*map(erase_user, dataset.individual_user_ids, send_times.tolist()))
                stop.set()
            predictions = load.stop()
        final_scores = await verification.fetch_scores(gateway, predictor_urls[0], dataset.messages)
        status = await gateway.get_status()

    acknowledgments = [
        checks.Acknowledgment(trace.sent_at, trace.reached_at["acknowledged"], trace.info.first_clean_version)
        for trace in traces
    ]
    threshold = checks.compute_threshold(dataset.labels, initial_scores)
    ratios = checks.compute_recall_ratios(predictions, dataset.labels, final_scores, threshold)
    violations = checks.check_predictions(predictions) + checks.check_clean_versions(predictions, acknowledgments)
    violations += checks.check_deadline(acknowledgments, status.deadline_seconds)
    return {
        "mean_record_share_voting": round(float(np.mean(voting_shares)), 5),
        "lowest_record_share_voting": round(min(voting_shares), 5),
        "erasures": summarize_erasures(traces),
        "median_commit_ms": round(status.median_commit_seconds * 1000, 3),
        "predictions": summarize_requests(predictions),
        "lowest_recall_ratio": ratios._asdict(),
        "violations": violations + checks.check_recall(ratios, profile.min_recall_ratio),
    }


def main() -> int:
    parser = create_parser(__doc__)
    parser.add_argument("--erasure-count", type=int, default=3000, help="erasures in the day")
    parser.add_argument("--compression", type=float, default=60, help="run this many times faster than real time")
    arguments = parser.parse_args()
    profile = create_profile(arguments)
    paced_seconds = profile.min_slice_seconds / arguments.compression
    profile = dataclasses.replace(profile, shapes=(), min_slice_seconds=paced_seconds)
    dataset = Dataset(profile)
    print_progress("starting the cluster and importing")
    with open_loaded_cluster(profile, dataset.iterate_initial_records()) as (endpoints, _):
        day_seconds = SECONDS_PER_DAY / arguments.compression
        print_progress(f"sending {arguments.erasure_count:,} erasures over {day_seconds:g} s")
        result = uvloop.run(measure_day(profile, dataset, endpoints, arguments.erasure_count, day_seconds))
    print_result(
        {"profile": dataclasses.asdict(profile), "compression": arguments.compression} | result, arguments.json
    )
    return 1 if result["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
