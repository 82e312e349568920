"""Compare the built-in text models with unsharded TF-IDF and fastText on public data. No cluster is involved.

docs/reference/accuracy.md says which files DATA_DIRECTORY needs.
Every figure is a mean over the seeds, on held-out records.
A seed changes the training and validation records, their order and their shards. The peers need uv on PATH.
"""

import argparse
import json
import random
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness.output import print_result
from benchmarks.harness.real_text import READERS, Split, read_dataset, split_dataset
from benchmarks.peers.environments import install_environment
from expunge.cli.comparisons import measure_dropout
from expunge.config import Aggregation, EnsembleConfig, ModelConfig, TrainingSpecification
from expunge.data.records.schema import validate_records
from expunge.models.base import pack_texts
from expunge.models.ensemble import create_ensemble
from expunge.models.metrics import compute_decision_metrics, compute_metrics
from expunge.training.audit import train_records

MODELS: dict[str, tuple[ModelConfig, Aggregation]] = {
    "subword": (ModelConfig("subword", version=2), "count_weighted"),
    "subword_v1": (ModelConfig("subword", version=1), "count_weighted"),
    "logistic": (ModelConfig("logistic"), "mean_logit"),
}
PEERS = ("tfidf", "fasttext")
SMALL_RECORD_COUNT = 2000
OBFUSCATIONS = {
    "digits": lambda word, generator: word.translate(str.maketrans("aeiost", "431057")),
    "spaces": lambda word, generator: " ".join(word),
    # No normalization undoes this one, so it shows what the 5-grams contribute.
    "repeated_letter": lambda word, generator: word[: (index := generator.randrange(len(word))) + 1] + word[index:],
}


def obfuscate_texts(texts: list[str], name: str, seed: int) -> list[str]:
    """Apply the obfuscation `name` to a random half of the words with four letters or more."""
    generator = random.Random(seed)

    def replace_word(match: re.Match[str]) -> str:
        return OBFUSCATIONS[name](match[0], generator) if generator.random() < 0.5 else match[0]

    return [re.sub("[A-Za-z]{4,}", replace_word, text) for text in texts]


def measure_model(name: str, split: Split, seed: int) -> dict[str, float]:
    labels, texts = split.held_out["label"].to_numpy(), split.held_out["text"].to_pylist()
    (model, aggregation), result = MODELS[name], {}
    cases: dict[str, tuple[pa.Table, int]] = {f"{count}_shards": (split.training, count) for count in (1, 16, 128)}
    cases[f"{SMALL_RECORD_COUNT}_records"] = (split.training.slice(0, SMALL_RECORD_COUNT), 16)
    for case, (training, shard_count) in cases.items():
        config = EnsembleConfig(shard_count, seed, aggregation=aggregation)
        specification = TrainingSpecification(config, model)
        voters = train_records(validate_records(training, config), specification)
        ensemble = create_ensemble(specification).replace_voters(voters)
        scores = ensemble.compute_scores(pack_texts(texts))
        result[f"{case}_average_precision"] = compute_metrics(labels, scores).average_precision
        result[f"{case}_f1"] = compute_decision_metrics(labels, scores >= 0.5).f1
        if case != "16_shards":
            continue
        for obfuscation in OBFUSCATIONS:
            scores = ensemble.compute_scores(pack_texts(obfuscate_texts(texts, obfuscation, seed)))
            result[f"{obfuscation}_average_precision"] = compute_metrics(labels, scores).average_precision
        held_out = [validate_records(split.held_out, config)]
        for dropout in measure_dropout(voters, held_out, specification, 0.5, (0.75, 0.2)).results:
            result[f"{dropout.voter_count}_voters_recall"] = dropout.recall_at_threshold
            result[f"{dropout.voter_count}_voters_false_positive_rate"] = dropout.false_positive_rate_at_threshold
    return result


def measure_peer(name: str, split: Split, seed: int, environment: Path) -> dict[str, float]:
    with tempfile.TemporaryDirectory(prefix="expunge-accuracy-") as directory:
        split_path, scores_path = Path(directory, "split.json"), Path(directory, "scores.npy")
        split_path.write_text(json.dumps([table.to_pydict() for table in split]))
        worker = Path(__file__).parent / "peers/accuracy_worker.py"
        subprocess.run([environment / "bin/python", worker, name, str(seed), split_path, scores_path], check=True)
        labels, scores = split.held_out["label"].to_numpy(), np.load(scores_path)
    return {
        "average_precision": compute_metrics(labels, scores).average_precision,
        "f1": compute_decision_metrics(labels, scores >= 0.5).f1,
    }


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--datasets", nargs="+", choices=READERS, default=["jigsaw", "davidson", "spam_assassin"])
    parser.add_argument("--systems", nargs="+", choices=[*MODELS, *PEERS], default=[*MODELS, *PEERS])
    parser.add_argument("--seed", type=int, default=0, help="the first seed")
    parser.add_argument("--seed-count", type=int, default=3, help="the number of consecutive seeds, run in parallel")
    parser.add_argument("--json", action="store_true", help="print the result as JSON")
    arguments = parser.parse_args()
    seeds = range(arguments.seed, arguments.seed + arguments.seed_count)
    environment = install_environment("accuracy") if set(PEERS) & set(arguments.systems) else Path()

    def measure_system(name: str, table: pa.Table) -> dict[str, float]:
        def measure_seed(seed: int) -> dict[str, float]:
            split = split_dataset(table, seed)
            return measure_peer(name, split, seed, environment) if name in PEERS else measure_model(name, split, seed)

        with ThreadPoolExecutor() as executor:
            results = list(executor.map(measure_seed, seeds))
        return {key: round(float(np.mean([result[key] for result in results])), 4) for key in results[0]}

    tables = {dataset: read_dataset(dataset, arguments.data_directory) for dataset in arguments.datasets}
    report = {key: {name: measure_system(name, table) for name in arguments.systems} for key, table in tables.items()}
    print_result(report, arguments.json)


if __name__ == "__main__":
    run_benchmark()
