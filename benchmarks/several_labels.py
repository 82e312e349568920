"""The cost of `subword` with several labels over one, in uniform waves and in predictions, on temporary clusters.

python -m benchmarks.several_labels [--label-counts 0 8] [--index-bits 18] [--shard-count 8] [--repeat-count 3]

A label count of 0 is the ensemble without `label_names`. The clusters take turns, and each ends with an audit.
"""

import json
import statistics
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

import cyclopts
import numpy as np
import psutil
import pyarrow as pa

from benchmarks.harness.clusters import Endpoints, import_tables
from benchmarks.harness.load import LoadGenerator, LoadOptions, create_predict_bodies
from expunge.cluster.temporary import TemporaryCluster
from expunge.files.synthetic import FULL_RECORD_COUNT, SyntheticData

Integers = Annotated[tuple[int, ...], cyclopts.Parameter(consume_multiple=True)]
# Those of the profile `medium`.
RECORDS_PER_SHARD = 234_000
WAVE_USERS_PER_SHARD = 390
PREDICTION_SECONDS = 3
TIMEOUT_SECONDS = 600


def read_cpu_seconds(cluster: TemporaryCluster) -> Counter[str]:
    seconds = Counter[str]()
    for process in cluster.read_description().processes:
        seconds[process.role] += sum(psutil.Process(process.pid).cpu_times()[:2])
    return seconds


def iterate_records(data: SyntheticData, names: tuple[str, ...]) -> Iterator[pa.Table]:
    for table in data.iterate_chunks():
        columns = [f"labels.{name}" for name in names]
        labels = pa.StructArray.from_arrays([table[name].combine_chunks() for name in columns], names)
        yield table.drop_columns(columns).append_column("labels", labels) if names else table


def start_loaded_cluster(
    stack: ExitStack, label_count: int, index_bits: int, shard_count: int, seed: int
) -> TemporaryCluster:
    names = tuple(f"category-{index}" for index in range(label_count))
    config_text = f"[training]\nslots_per_node = 1\n[ensemble]\nshard_count = {shard_count}\n"
    if names:
        config_text += (
            f'label_names = {json.dumps(names)}\n[model]\nname = "subword"\noptions.index_bits = {index_bits}\n'
        )
    directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="expunge-benchmark-"))
    cluster = stack.enter_context(TemporaryCluster(Path(directory), config_text))
    description, data = (
        cluster.read_description(),
        SyntheticData(shard_count * RECORDS_PER_SHARD / FULL_RECORD_COUNT, seed, names),
    )
    import_tables(Endpoints(description.gateway_urls, description.token), iterate_records(data, names), TIMEOUT_SECONDS)
    return cluster


def measure_wave(cluster: TemporaryCluster, user_ids: list[str]) -> dict[str, float]:
    """The CPU time ends with the recovery, so it leaves out most of the purge."""
    with cluster.create_client() as client:
        start_seconds, started_at = read_cpu_seconds(cluster), time.monotonic()
        erasure = client.erase(user_ids, wait="retrained")
        wave_seconds, cpu_seconds = time.monotonic() - started_at, read_cpu_seconds(cluster) - start_seconds
        erasure.wait_until("purged", TIMEOUT_SECONDS)
    by_role = {f"wave_{role}_cpu_seconds": cpu_seconds[role] for role in ("trainer", "store", "predictor")}
    return {"wave_seconds": wave_seconds, "wave_cpu_seconds": cpu_seconds.total(), **by_role}


def measure_predictions(cluster: TemporaryCluster, bodies: list[bytes], rate: float) -> float:
    """Return the predictors' CPU microseconds for each request."""
    description, start_seconds = cluster.read_description(), read_cpu_seconds(cluster)
    options = LoadOptions(rate=rate, max_seconds=PREDICTION_SECONDS)
    with LoadGenerator(description.predictor_urls[:1], description.token, bodies, options) as load:
        records = load.wait()
    if failed_count := np.count_nonzero(records["status"] != 200):
        raise SystemExit(f"{failed_count} predictions failed")
    return 1e6 * (read_cpu_seconds(cluster) - start_seconds)["predictor"] / len(records)


def run_benchmark(
    *,
    label_counts: Integers = (0, 8),
    index_bits: Integers = (18,),
    shard_count: int = 8,
    repeat_count: int = 3,
    rate: float = 13_000,
    texts_per_request: int = 1,
    seed: int = 0,
) -> None:
    """Print one line of JSON for each run, and then the ratios of the medians to those of the first cluster."""
    data = SyntheticData(shard_count * RECORDS_PER_SHARD / FULL_RECORD_COUNT, seed)
    user_ids = data.select_wave("uniform", (repeat_count + 1) * shard_count * WAVE_USERS_PER_SHARD)
    bodies = create_predict_bodies(data.generate_held_out(50_000)["text"].to_pylist(), texts_per_request)
    cases = [(count, bits) for count in label_counts for bits in (index_bits if count else (18,))]
    results: dict[tuple[int, int], list[dict[str, float]]] = {case: [] for case in cases}
    with ExitStack() as stack:
        clusters = {case: start_loaded_cluster(stack, *case, shard_count, seed) for case in cases}
        # The first round warms the clusters up.
        for index in range(repeat_count + 1):
            for case, cluster in clusters.items():
                result = measure_wave(cluster, user_ids[index :: repeat_count + 1])
                result["prediction_microseconds"] = measure_predictions(cluster, bodies, rate)
                if index:
                    results[case].append(result)
                    print(
                        json.dumps({"case": case} | {name: round(value, 2) for name, value in result.items()}),
                        flush=True,
                    )
        for case, cluster in clusters.items():
            with cluster.create_client() as client:
                if not client.audit_shard(0).is_match:
                    raise SystemExit(f"the audit of {case=} failed")
    for case in cases[1:]:
        ratios = {
            name: round(
                statistics.median(run[name] for run in results[case])
                / statistics.median(run[name] for run in results[cases[0]]),
                2,
            )
            for name in ("wave_seconds", "wave_cpu_seconds", "prediction_microseconds")
        }
        print(json.dumps({"case": case, "ratios": ratios}))


if __name__ == "__main__":
    cyclopts.run(run_benchmark)
