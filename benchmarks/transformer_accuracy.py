"""Compare the `transformer` model in shards with `subword`, one unsharded fine-tune, and PEFT in shards. No cluster.

Needs the extra `torch`. docs/reference/accuracy.md says which files DATA_DIRECTORY needs. Figures are average
precisions on held-out records, one for each seed. Each peer uses the recipe that is best on the seed's validation
records. Exits 1 if `transformer` is not above `subword`, or below 0.97 of the fine-tune.
"""

import argparse
import itertools
import json
import multiprocessing
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness.output import print_progress, print_result
from benchmarks.harness.real_text import READERS, Split, read_dataset, split_dataset
from expunge.config import EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.data.records.schema import validate_records
from expunge.models.base import pack_texts
from expunge.models.ensemble import create_ensemble
from expunge.models.metrics import compute_metrics
from expunge.training.audit import train_records

SYSTEMS = ("transformer", "subword", "fine_tune", "peft")
MIN_FINE_TUNE_RATIO = 0.97
LEARNING_RATES = {"fine_tune": (5e-5, 1.5e-4), "peft": (1e-3, 2e-3)}


def measure_model(system: str, split: Split, seed: int, arguments: argparse.Namespace) -> float:
    if system == "subword":
        model, aggregation = ModelConfig("subword", version=2), "count_weighted"
    else:
        options = arguments.options | {"base": str(arguments.base_directory)}
        model, aggregation = ModelConfig("transformer", options, thread_count=arguments.thread_count), "mean_weights"
    config = EnsembleConfig(arguments.shard_count, seed, aggregation=aggregation)
    specification = TrainingSpecification(config, model)
    voters = train_records(validate_records(split.training, config), specification)
    ensemble = create_ensemble(specification).replace_voters(voters)
    scores = ensemble.compute_scores(pack_texts(split.held_out["text"].to_pylist()))
    return compute_metrics(split.held_out["label"].to_numpy(), scores).average_precision


def measure_peer(system: str, split: Split, seed: int, arguments: argparse.Namespace) -> float:
    """PEFT's shards start from the same weights, and the mean of their merged weights is scored."""
    import torch

    from benchmarks.peers.hugging_face import Classifier, Recipe, compute_logits, merge_shards, train_adapters

    torch.set_num_threads(1)
    texts, labels = split.training["text"].to_pylist(), split.training["label"].to_numpy()
    shard_count, results = arguments.shard_count if system == "peft" else 1, []
    for learning_rate in arguments.learning_rates or LEARNING_RATES[system]:
        recipe = Recipe(learning_rate, arguments.epoch_count, 16 if system == "peft" else 0, groups_by_length=True)
        initial_model = Classifier(arguments.base_directory, recipe, seed).to(arguments.device)
        shards = [
            train_adapters(initial_model, texts[index::shard_count], labels[index::shard_count], recipe, seed)
            for index in range(shard_count)
        ]
        model = merge_shards(initial_model, recipe, shards)
        scored = [(table["label"].to_numpy(), compute_logits(model, table["text"].to_pylist())) for table in split[1:]]
        results.append([compute_metrics(*pair).average_precision for pair in scored])
    return max(results)[1]


def measure_case(dataset: str, system: str, seed: int, split: Split, arguments: argparse.Namespace) -> float:
    result = round((measure_peer if system in LEARNING_RATES else measure_model)(system, split, seed, arguments), 4)
    print_progress(f"{dataset} {system} {seed=}: {result}")
    return result


def list_failures(report: dict[str, dict[str, list[float]]]) -> list[str]:
    failures = []
    for dataset, results in report.items():
        means = {system: np.mean(values) for system, values in results.items()}
        for system, factor in {"subword": 1, "fine_tune": MIN_FINE_TUNE_RATIO}.items():
            if {system, "transformer"} <= set(means) and means["transformer"] <= factor * means[system]:
                failures.append(f"{dataset}: transformer has {means['transformer'] / means[system]:.3f} of {system}")
    return failures


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("base_directory", type=Path)
    parser.add_argument("--datasets", nargs="+", choices=READERS, default=list(READERS))
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--options", type=json.loads, default={}, help="[model.options] of transformer, in JSON")
    parser.add_argument("--epoch-count", type=int, default=2, help="of the peers")
    parser.add_argument("--learning-rates", type=float, nargs="+", help="that the peers try")
    parser.add_argument("--thread-count", type=int, default=1, help="of transformer")
    parser.add_argument("--shard-count", type=int, default=16)
    parser.add_argument("--device", choices=("cpu", "cuda"), default="cpu", help="where the peers train")
    parser.add_argument("--process-count", type=int, help="by default, one for each CPU")
    parser.add_argument("--seed", type=int, default=0, help="the first seed")
    parser.add_argument("--seed-count", type=int, default=3)
    parser.add_argument("--json", action="store_true", help="print the result as JSON")
    arguments = parser.parse_args()
    tables = {dataset: read_dataset(dataset, arguments.data_directory) for dataset in arguments.datasets}
    seeds = range(arguments.seed, arguments.seed + arguments.seed_count)
    report: dict[str, dict[str, list[float]]] = {dataset: {} for dataset in tables}
    with ProcessPoolExecutor(arguments.process_count, multiprocessing.get_context("spawn")) as executor:
        futures = {
            (name, system, seed): executor.submit(
                measure_case, name, system, seed, split_dataset(tables[name], seed), arguments
            )
            for name, system, seed in itertools.product(tables, arguments.systems, seeds)
        }
        for (name, system, _), future in futures.items():
            report[name].setdefault(system, []).append(future.result())
    failures = list_failures(report)
    print_result(report | {"failures": failures}, arguments.json)
    sys.exit(bool(failures))


if __name__ == "__main__":
    run_benchmark()
