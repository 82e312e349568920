"""Run one wave only until its last acknowledgment, which for a slow model is hours before its recovery.

It checks the deadline, the predictions, and recall against the ensemble from before the wave. Individual erasures
are sent and not followed. The exit status is 1 if a check fails.
"""

import dataclasses
import json
import sys
from pathlib import Path
from typing import Any

import uvloop

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness import checks, verification
from benchmarks.harness.clusters import Endpoints, open_loaded_cluster
from benchmarks.harness.dataset import Dataset
from benchmarks.harness.gateway import GatewayClient
from benchmarks.harness.load import summarize_requests, summarize_seconds
from benchmarks.harness.output import print_progress, print_result
from benchmarks.harness.profiles import Profile, create_parser, create_profile
from benchmarks.harness.report import create_timeline
from benchmarks.harness.wave import WaveRun
from benchmarks.wave_recovery import check_history


async def measure_wave(profile: Profile, dataset: Dataset, endpoints: Endpoints, shape: str) -> dict[str, Any]:
    async with GatewayClient(endpoints) as gateway:
        predictor_urls = await gateway.list_predictor_urls()
        initial_scores = await verification.fetch_scores(gateway, predictor_urls[0], dataset.messages)
        history = await WaveRun(profile, dataset, gateway, dataset.waves[shape], "acknowledged").run(predictor_urls)
    history.individual.clear()
    threshold = checks.compute_threshold(dataset.labels, initial_scores)
    ratios = checks.compute_recall_ratios(history.predictions, dataset.labels, initial_scores, threshold)
    return {
        "acknowledgments": summarize_seconds([trace.get_seconds("acknowledged") for trace in history.wave]),
        "lowest_voter_count": int(checks.select_answered(history.predictions)["voter_count"].min()),
        "predictions": summarize_requests(history.predictions),
        "lowest_recall_ratio": ratios._asdict(),
        "violations": check_history(history) + checks.check_recall(ratios, profile.min_recall_ratio),
        "timeline": create_timeline(history),
    }


def main() -> int:
    parser = create_parser(__doc__)
    parser.add_argument("--timeline", type=Path, help="write the wave's timeline to this JSON file")
    arguments = parser.parse_args()
    profile = create_profile(arguments)
    if len(profile.shapes) != 1:
        parser.error(f"--shapes must name one shape, since the cluster does not recover: {profile.shapes=}")
    (shape,) = profile.shapes
    dataset = Dataset(profile)
    print_progress("starting the cluster and importing")
    with open_loaded_cluster(profile, dataset.iterate_initial_records()) as (endpoints, _):
        result = uvloop.run(measure_wave(profile, dataset, endpoints, shape))
    timeline = result.pop("timeline")
    if arguments.timeline:
        arguments.timeline.write_text(json.dumps({shape: timeline}))
    print_result({"profile": dataclasses.asdict(profile)} | result, arguments.json)
    return 1 if result["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
