"""Measure the price of sharding, and recall on a campaign from adjacent accounts. No cluster is involved.

The models are trained by the code that audits use, so their weights are those that a cluster would serve. "Recall" is
at 1% false positives. The exit status is 1 if a ratio of the means over the seeds misses its target.
`subword` is measured only under `hash`, because it does not support `id_block`.
"""

import argparse
import dataclasses
import sys
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness.output import print_progress, print_result
from expunge.cli.comparisons import measure_dropout, score_ensembles, tune_unsharded_model
from expunge.cli.local_training import train_voters
from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.files.synthetic import SyntheticData
from expunge.models.ensemble import create_ensemble
from expunge.models.metrics import compute_metrics


@dataclasses.dataclass(frozen=True)
class Profile:
    scale: float
    shard_count: int
    campaign_account_count: int
    id_block_size: int
    held_out_count: int
    min_unsharded_ratio: float
    min_campaign_ratio: float = 0.95
    model_name: str = "logistic"


# With these block sizes, the campaign is in about 4 shards, or 7 at medium.
PROFILES = {
    "tiny": Profile(0.0001, 8, 300, 100, 5000, min_unsharded_ratio=0.5, min_campaign_ratio=0.5),
    "small": Profile(0.001, 16, 1500, 400, 100_000, min_unsharded_ratio=0.9),
    "medium": Profile(0.1, 128, 50_000, 8192, 100_000, min_unsharded_ratio=0.97),
}


def measure_seed(profile: Profile, seed: int) -> dict[str, float]:
    data = SyntheticData(profile.scale, seed)
    held_out = [data.generate_held_out(profile.held_out_count)]
    campaign = data.generate_campaign(profile.campaign_account_count, held_out_count=10_000)
    hashed = TrainingSpecification(EnsembleConfig(profile.shard_count, seed))
    blocked = TrainingSpecification(
        EnsembleConfig(profile.shard_count, seed, placement="id_block", id_block_size=profile.id_block_size)
    )
    specifications = [hashed, blocked]
    if profile.model_name == "subword":
        ensemble = EnsembleConfig(profile.shard_count, seed, aggregation="count_weighted")
        specifications = [TrainingSpecification(ensemble, ModelConfig("subword", version=2))]
    unsharded = tune_unsharded_model(data.iterate_chunks(), held_out, specifications[0])
    result = {"unsharded_recall": unsharded.metrics.recall_at_1_percent_fpr}
    for specification in specifications:
        placement = specification.ensemble.placement
        voters = train_voters(data.iterate_chunks(), specification)
        settled, reduced = measure_dropout(voters, held_out, specification, voting_shares=[0.2]).results
        result[f"{placement}_recall"] = settled.recall_at_1_percent_fpr
        result[f"{placement}_recall_with_20_percent_voting"] = reduced.recall_at_1_percent_fpr
        result[f"{placement}_fixed_threshold_recall_with_20_percent_voting"] = reduced.recall_at_threshold

        voters = train_voters(chain(data.iterate_chunks(), [campaign.records]), specification)
        ensembles = [create_ensemble(specification).replace_voters(voters)]
        labels, (scores,) = score_ensembles(ensembles, held_out)
        threshold = compute_metrics(labels, scores).threshold_at_1_percent_fpr
        labels, (scores,) = score_ensembles(ensembles, [campaign.held_out])
        result[f"{placement}_campaign_recall"] = float(np.mean(scores[labels == 1] >= threshold))
    return result


def measure_accuracy(profile: Profile, seeds: range) -> dict[str, Any]:
    results = []
    for seed in seeds:
        results.append(measure_seed(profile, seed))
        print_progress(f"{seed=}: " + " ".join(f"{name}={value:.4f}" for name, value in results[-1].items()))
    means = {name: float(np.mean([result[name] for result in results])) for name in results[0]}
    ratios_and_targets = {
        f"{placement}_to_unsharded": (recall / means["unsharded_recall"], profile.min_unsharded_ratio)
        for placement in ("hash", "id_block")
        if (recall := means.get(f"{placement}_recall")) is not None
    }
    if "id_block_campaign_recall" in means:
        campaign_ratio = means["id_block_campaign_recall"] / means["hash_campaign_recall"]
        ratios_and_targets["campaign_id_block_to_hash"] = (campaign_ratio, profile.min_campaign_ratio)
    return {
        **{name: round(mean, 4) for name, mean in means.items()},
        **{name: round(ratio, 4) for name, (ratio, _) in ratios_and_targets.items()},
        "violations": [
            f"{name} is {ratio:.3f}: {target=}"
            for name, (ratio, target) in ratios_and_targets.items()
            if ratio < target
        ],
    }


def run_benchmark() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--profile", choices=PROFILES, default="small", help="medium needs 5 GB in TMPDIR")
    parser.add_argument("--seed", type=int, default=0, help="the first seed")
    parser.add_argument("--seed-count", type=int, default=5, help="the number of consecutive seeds")
    parser.add_argument("--shard-count", type=int, help="replaces the profile's shard count")
    parser.add_argument("--model", choices=["logistic", "subword"], default="logistic")
    parser.add_argument("--json", action="store_true", help="print the result as JSON")
    arguments = parser.parse_args()
    profile = PROFILES[arguments.profile]
    profile = dataclasses.replace(
        profile, shard_count=arguments.shard_count or profile.shard_count, model_name=arguments.model
    )
    result = measure_accuracy(profile, range(arguments.seed, arguments.seed + arguments.seed_count))
    print_result(result, arguments.json)
    return 1 if result["violations"] else 0


if __name__ == "__main__":
    sys.exit(run_benchmark())
