import csv
import json
import subprocess
import sys

import pytest

from tests.benchmarks.test_benchmarks import BENCHMARK_DIRECTORY
from tests.support.tiny_encoders import create_texts, write_tiny_encoder


def test_transformer_is_promoted_and_survives_a_wave_with_a_killed_node_and_a_killed_worker(tmp_path):
    pytest.importorskip("transformers")
    write_tiny_encoder(tmp_path / "base")
    with (tmp_path / "labeled_data.csv").open("w", newline="") as file:
        rows = [
            (0 if label else 1 + index % 2, text)
            for index, (text, label) in enumerate(zip(*create_texts(440), strict=True))
        ]
        csv.writer(file).writerows([("class", "tweet"), *rows])
    options = {
        "base": tmp_path / "base",
        "held-out": 40,
        "shards": 8,
        "wave-size": 10,
        "repeats": 0,
        "rate": 20,
        "metadata": "sqlite",
        "new-cluster-nodes": 1,
        # The jobs then last until the faults, and the latency is the benchmark's concern.
        "min-slice-seconds": 0.25,
        "fault-delay-seconds": 0.5,
        "max-latency-seconds": 60,
    }
    arguments = [f"--{name}={value}" for name, value in options.items()]
    command = [sys.executable, BENCHMARK_DIRECTORY / "neural_wave.py", tmp_path, "--json", *arguments]
    process = subprocess.run(command, stdout=subprocess.PIPE)
    result = json.loads(process.stdout)
    assert (process.returncode, result["violations"]) == (0, [])
    assert result["predictions"]["failed_count"] == 0 and result["predictions"]["version_count"] > 2
