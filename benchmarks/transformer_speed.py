"""Compare the `transformer` model with Hugging Face, PEFT and ONNX Runtime on one core, without a cluster.

Needs the extra `torch`, and for --onnx-file the packages onnx and onnxruntime. Run it under `taskset` with one CPU.
Figures are texts for each CPU second, tokenizing included, one for each round. The systems alternate. A peer's batches
are sorted by length, which a server could not do. Exits 1 if a check fails or a target is missed.
"""

import argparse
import os
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
import torch
import transformers

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness.output import print_result
from benchmarks.harness.real_text import READERS, read_dataset, split_dataset
from benchmarks.peers import hugging_face
from expunge.config import ModelConfig, TrainingSpecification
from expunge.models.base import pack_texts
from expunge.models.context import ModelContext
from expunge.models.transformer.model import TransformerModel

BATCH_SIZES = (1, 8, 32)
MIN_PREDICTION_RATIO = 2
# Of the logits of the untrained model with those of Hugging Face's float32 encoder under the same head.
MIN_CORRELATION = 0.99
Scorer = Callable[[list[str]], np.ndarray]


def measure_rates(runs: dict[str, Callable[[], object]], text_count: int, round_count: int) -> dict[str, list[int]]:
    rates: dict[str, list[int]] = {name: [] for name in runs}
    for _ in range(round_count):
        for name, run in runs.items():
            start_time = time.process_time()
            run()
            rates[name].append(round(text_count / (time.process_time() - start_time)))
    return rates


def score_batches(score_texts: Scorer, texts: list[str], order: np.ndarray, batch_size: int) -> np.ndarray:
    scores = np.zeros(len(texts))
    for batch in np.split(order, range(batch_size, len(order), batch_size)):
        scores[batch] = score_texts([texts[index] for index in batch])
    return scores


def measure_predictions(arguments: argparse.Namespace, model: TransformerModel, texts: list[str]) -> dict:
    base_directory, recipe = arguments.base_directory, hugging_face.Recipe(0)
    reference = hugging_face.Classifier(base_directory, recipe, arguments.seed)
    head = model._layout.initial_head[0, : reference.head.in_features]
    reference.head.weight.data[0] = torch.tensor(head)
    pipeline = transformers.pipeline("text-classification", str(base_directory), device="cpu")
    options = {"truncation": True, "max_length": hugging_face.MAX_TOKEN_COUNT}
    compute_logits = model.fold_weights(model.export_weights(model.create_state()))
    scorers: dict[str, Scorer] = {
        "expunge": lambda batch: compute_logits(pack_texts(batch)),
        "pipeline": lambda batch: np.array([row["score"] for row in pipeline(batch, batch_size=len(batch), **options)]),
    }
    if arguments.onnx_file:
        from benchmarks.peers.onnx_encoder import load_onnx_encoder

        for name, is_quantized in {"onnx_float32": False, "onnx_int8": True}.items():
            with tempfile.TemporaryDirectory(prefix="expunge-onnx-") as directory:
                encode = load_onnx_encoder(arguments.onnx_file, base_directory, is_quantized, Path(directory))
            scorers[name] = lambda batch, encode=encode: (encode(batch) * head).sum(1)
    by_length = np.argsort(reference.tokenizer(texts, return_length=True, **options).length)
    runs = {
        f"{name}_{size}": partial(
            score_batches, scorer, texts, np.arange(len(texts)) if name == "expunge" else by_length, size
        )
        for name, scorer in scorers.items()
        for size in BATCH_SIZES
    }
    expected_logits = hugging_face.compute_logits(reference, texts)
    scores = {name: (runs[f"{name}_1"](), runs[f"{name}_{BATCH_SIZES[-1]}"]()) for name in scorers}
    return {
        "rates": measure_rates(runs, len(texts), arguments.round_count),
        "scores_changed_by_batch": {name: int(np.count_nonzero(one != many)) for name, (one, many) in scores.items()},
        # The pipeline has a head of its own.
        "correlation": {
            name: round(float(np.corrcoef(one, expected_logits)[0, 1]), 4)
            for name, (one, _) in scores.items()
            if name != "pipeline"
        },
    }


def measure_training(
    arguments: argparse.Namespace, model: TransformerModel, texts: list[str], labels: np.ndarray
) -> dict:
    """Each system makes one pass. `transformer_accuracy.py` shows how many passes give equal accuracy."""
    runs = {"expunge": lambda: model.train_slice(model.create_state(), pack_texts(texts), labels)}
    plain = hugging_face.Recipe(1e-3, lora_rank=16)
    for name, recipe in {"peft": plain, "peft_tuned": plain._replace(groups_by_length=True, has_dropout=False)}.items():
        peer = hugging_face.Classifier(arguments.base_directory, recipe, arguments.seed)
        runs[name] = partial(hugging_face.train_classifier, peer, texts, labels, recipe, arguments.seed)
    return measure_rates(runs, len(texts), arguments.round_count)


def list_failures(predictions: dict) -> list[str]:
    medians = {name: statistics.median(rates) for name, rates in predictions["rates"].items()}
    slowest = min(medians[f"expunge_{size}"] for size in BATCH_SIZES)
    ratio = slowest / max(medians[f"pipeline_{size}"] for size in BATCH_SIZES)
    checks = {
        f"predictions are only {ratio:.2f} times as fast as the pipeline's": ratio >= MIN_PREDICTION_RATIO,
        "a score depends on its batch": not predictions["scores_changed_by_batch"]["expunge"],
        "the logits differ from Hugging Face's": predictions["correlation"]["expunge"] >= MIN_CORRELATION,
    }
    return [failure for failure, is_passed in checks.items() if not is_passed]


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data_directory", type=Path, help="as for real_accuracy.py")
    parser.add_argument("base_directory", type=Path)
    parser.add_argument("--onnx-file", type=Path, help="the base, exported to ONNX")
    parser.add_argument("--dataset", choices=READERS, default="jigsaw")
    parser.add_argument("--text-count", type=int, default=512)
    parser.add_argument("--round-count", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--json", action="store_true", help="print the result as JSON")
    arguments = parser.parse_args()
    os.environ["TOKENIZERS_PARALLELISM"] = "false"
    torch.set_num_threads(1)
    table = split_dataset(read_dataset(arguments.dataset, arguments.data_directory), arguments.seed).training
    texts, labels = table["text"][: arguments.text_count].to_pylist(), table["label"][: arguments.text_count].to_numpy()
    specification = TrainingSpecification(model=ModelConfig("transformer", options={"pass_count": 1}))
    model = TransformerModel(specification, ModelContext(arguments.base_directory))
    predictions = measure_predictions(arguments, model, texts)
    result = {"predictions": predictions, "training": measure_training(arguments, model, texts, labels)}
    failures = list_failures(predictions)
    print_result(result | {"failures": failures}, arguments.json)
    sys.exit(bool(failures))


if __name__ == "__main__":
    run_benchmark()
