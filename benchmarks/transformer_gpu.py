"""Measure the `transformer` model's training on one GPU, without a cluster. Needs PyTorch's CUDA build.

For each step size it trains one slice twice, from texts to weights, and then times the steps alone, whose tokens are
ready. Operations are those of the matrix products of real tokens; attention and padding do not count. Exits 1 if two
runs differ, or if the gradient differs from the CPU's.
"""

import argparse
import sys
import time
from pathlib import Path

import numpy as np
import torch

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness.output import print_result
from benchmarks.harness.real_text import read_dataset, split_dataset
from expunge.config import ModelConfig, TrainingSpecification
from expunge.models.base import Array, Texts, pack_texts, select_inputs
from expunge.models.context import ModelContext
from expunge.models.transformer.batches import list_steps
from expunge.models.transformer.model import TransformerModel
from expunge.models.weights import compute_weights_digest

# The CPU's gradient has the error of int8.
MAX_GRADIENT_ERROR = 0.25


def create_model(base_directory: Path, device: str, **options: float) -> TransformerModel:
    specification = TrainingSpecification(model=ModelConfig("transformer", options))
    return TransformerModel(specification, ModelContext(base_directory, device))


def measure_gradient_error(base_directory: Path, texts: Texts, labels: Array) -> float:
    gradients = []
    for device in ("cpu", "cuda"):
        model = create_model(base_directory, device, learning_rate=1e-9)
        model.train_slice(state := model.create_state(), select_inputs(texts, 0, 64), labels[:64])
        gradients.append(state["means"])
    return round(float(np.linalg.norm(gradients[1] - gradients[0]) / np.linalg.norm(gradients[0])), 4)


def measure_training(model: TransformerModel, texts: Texts, labels: Array, peak_teraflops: float) -> dict:
    trainer, digests, rates = model._trainer, set(), []
    for _ in range(2):
        state, start_time = model.create_state(), time.perf_counter()
        model.train_slice(state, texts, labels)
        rates.append(round(len(labels) / (time.perf_counter() - start_time)))
        digests.add(compute_weights_digest(state))
    batch = model._create_batch(texts, labels)
    steps = [(step, 1e-4) for step in list_steps([batch], model._options.step_token_count, 1, 0)]
    start_time = time.perf_counter()
    trainer.train_steps(model.create_state(), steps)
    seconds = time.perf_counter() - start_time
    # Each matrix is applied forward and, except the first, backward. Its adapter's gradient is a third product.
    shapes = model._encoder.config.list_matrix_shapes()
    product_count = sum((2 * depth + model._options.rank) * width for depth, width in shapes) - np.prod(shapes[0])
    teraflops = float(2 * product_count * len(batch.token_ids) / seconds / 1e12)
    return {
        "has_identical_bits": len(digests) == 1,
        "records_per_second": rates,
        "tokenized_records_per_second": round(len(labels) / seconds),
        "teraflops": round(teraflops),
        "share_of_peak": round(teraflops / peak_teraflops, 3),
    }


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data_directory", type=Path, help="as for real_accuracy.py")
    parser.add_argument("base_directory", type=Path)
    parser.add_argument("--step-token-counts", type=int, nargs="+", default=[1024, 4096, 8192, 16384])
    parser.add_argument("--peak-teraflops", type=float, default=989, help="the default is an H200's, in dense bfloat16")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--json", action="store_true", help="print the result as JSON")
    arguments = parser.parse_args()
    table = split_dataset(read_dataset("jigsaw", arguments.data_directory), arguments.seed).training
    texts, labels = pack_texts(table["text"].to_pylist()), table["label"].to_numpy()
    error, results = measure_gradient_error(arguments.base_directory, texts, labels), {}
    for count in arguments.step_token_counts:
        model = create_model(arguments.base_directory, "cuda", step_token_count=count)
        results[str(count)] = measure_training(model, texts, labels, arguments.peak_teraflops)
    print_result({"gpu": torch.cuda.get_device_name(), "gradient_error": error, "steps": results}, arguments.json)
    sys.exit(not (error <= MAX_GRADIENT_ERROR and all(result["has_identical_bits"] for result in results.values())))


if __name__ == "__main__":
    run_benchmark()
