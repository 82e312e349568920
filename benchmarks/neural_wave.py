"""Build a fine-tuned model with two labels beside `subword` on real text, promote it, and erase waves of users.

One wave has a killed node and a killed worker. The others are timed against the same training in a plain process pool,
and with --peft-epoch-counts against Hugging Face with PEFT in that pool.
Exits 1 if a prediction fails, a promise breaks, or the weights differ from those of the pool or of a new cluster.
"""

import argparse
import contextlib
import functools
import json
import multiprocessing
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.csv

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness import checks
from benchmarks.harness.output import print_progress, print_result
from benchmarks.harness.real_text import read_dataset
from benchmarks.harness.sdk_load import SdkLoad
from expunge import Client
from expunge.cluster.launcher import THREAD_COUNT_VARIABLES
from expunge.cluster.role_process import TRAINER_NICENESS
from expunge.cluster.temporary import EXPUNGE_COMMAND, TemporaryCluster
from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.data.records.placement import compute_shard_indexes, compute_slice_indexes, group_rows
from expunge.data.records.schema import validate_records
from expunge.models.base import UNKNOWN_LABEL, Weights, fold_weights, pack_texts
from expunge.models.bases import find_base_directory
from expunge.models.ensemble import create_ensemble
from expunge.models.metrics import compute_metrics
from expunge.models.registry import load_model
from expunge.models.weights import compute_weights_digest
from expunge.services.process_group import ProcessGroup
from expunge.training.audit import train_records

LABEL_NAMES = ("hate", "offensive")
ENSEMBLE_NAME = "neural"
NODE_COUNT = 3
TIMEOUT_SECONDS = 1800
# After a pause, a leader is elected and the leases are granted again.
RESUMPTION_SECONDS = 10
# Of the records, this share has no value for the second label.
UNKNOWN_SHARE = 0.2
COST_BLOCK_TEXT_COUNT = 256
PEFT_RECIPE = {"learning_rate": 2e-3, "lora_rank": 16}


def read_records(directory: Path, seed: int, adds_jigsaw: bool) -> list[dict[str, Any]]:
    """Return Davidson's tweets in random order, each from its own user. Jigsaw's comments have no label `hate`."""
    options = pyarrow.csv.ParseOptions(newlines_in_values=True)
    rows = pyarrow.csv.read_csv(directory / "labeled_data.csv", parse_options=options).to_pylist()
    generator = np.random.default_rng(seed)
    items = [
        (row["tweet"], int(row["class"] == 0), None if generator.random() < UNKNOWN_SHARE else int(row["class"] <= 1))
        for row in rows
    ]
    if adds_jigsaw:
        items += [(row["text"], None, row["label"]) for row in read_dataset("jigsaw", directory).to_pylist()]
    return [
        {
            "user_id": f"u{index}",
            "text": items[index][0],
            "labels": dict(zip(LABEL_NAMES, items[index][1:], strict=True)),
        }
        for index in generator.permutation(len(items)).tolist()
    ]


def list_labels(records: list[dict[str, Any]]) -> np.ndarray:
    """Return one column for each of LABEL_NAMES."""
    labels = np.array([[record["labels"][name] for name in LABEL_NAMES] for record in records], float)
    return np.nan_to_num(labels, nan=UNKNOWN_LABEL).astype(np.int8)


def compute_precisions(records: list[dict[str, Any]], scores: np.ndarray) -> dict[str, float]:
    return {
        name: round(compute_metrics(labels[labels >= 0], column[labels >= 0]).average_precision, 3)
        for name, labels, column in zip(LABEL_NAMES, list_labels(records).T, scores.T, strict=True)
    }


def split_texts(texts: list[str], size: int) -> list[list[str]]:
    return [texts[start : start + size] for start in range(0, len(texts), size)]


def create_table(records: list[dict[str, Any]], ensemble: EnsembleConfig) -> pa.Table:
    return validate_records(pa.Table.from_pylist(records), ensemble)


def select_wave(records: list[dict[str, Any]], ensemble: EnsembleConfig, user_count: int) -> list[str]:
    """Include a user of each shard's first slice, so that the cluster repeats all the training that the pool does."""
    table = create_table(records, ensemble)
    slice_indexes = compute_slice_indexes(table, ensemble)
    groups = group_rows(compute_shard_indexes(table["user_id"], ensemble))
    first_rows = {int(rows[slice_indexes[rows].argmin()]) for _, rows in groups}
    return [records[row]["user_id"] for row in sorted(first_rows | {*range(user_count)})]


def start_pool_process(specification: TrainingSpecification, table: pa.Table) -> None:
    """Load the model once, and warm it up, as a slot does before its first job. It gets a slot's priority too."""
    global pool_model
    os.setpriority(os.PRIO_PROCESS, 0, TRAINER_NICENESS)
    pool_model = load_model(specification)
    train_records(table, specification, pool_model)


def train_shard(specification: TrainingSpecification, table: pa.Table) -> tuple[dict[int, Weights], float]:
    start_seconds = time.process_time()
    return train_records(table, specification, pool_model), time.process_time() - start_seconds


def start_peft_process(specification: TrainingSpecification, barrier: Any) -> None:
    """Each process loads the base before the clock starts."""
    from benchmarks.peers.hugging_face import Classifier, Recipe

    global pool_model
    base_directory, recipe = find_base_directory(specification.model), Recipe(**PEFT_RECIPE)
    pool_model = Classifier(base_directory, recipe, specification.ensemble.seed, len(LABEL_NAMES))
    os.setpriority(os.PRIO_PROCESS, 0, TRAINER_NICENESS)
    barrier.wait()


def train_peft_shard(epoch_count: int, records: list[dict[str, Any]]) -> dict[str, np.ndarray]:
    from benchmarks.peers.hugging_face import Recipe, train_adapters

    texts, recipe = [record["text"] for record in records], Recipe(**PEFT_RECIPE, epoch_count=epoch_count)
    return train_adapters(pool_model, texts, list_labels(records), recipe, 0)


def score_peft_shards(shards: list[dict[str, np.ndarray]], texts: list[str]) -> np.ndarray:
    from benchmarks.peers.hugging_face import Recipe, compute_logits, merge_shards

    return compute_logits(merge_shards(pool_model, Recipe(**PEFT_RECIPE), shards), texts)


def measure_cpu_seconds(cluster: TemporaryCluster) -> Counter[str]:
    """Return the CPU time of each role. The children of a trainer count as `plug-in`."""
    seconds: Counter[str] = Counter()
    description = cluster.read_description()
    for entry in (*description.processes, *description.grantors):
        with contextlib.suppress(psutil.Error):
            process = psutil.Process(entry.pid)
            times = process.cpu_times()
            seconds[entry.role] += times.user + times.system
            child_seconds = sum(sum(child.cpu_times()[:2]) for child in process.children(recursive=True))
            seconds["plug-in"] += times.children_user + times.children_system + child_seconds
    return seconds


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError
        time.sleep(0.05)


@contextlib.contextmanager
def run_worker(cluster: TemporaryCluster, directory: Path) -> Iterator[ProcessGroup]:
    """The worker has no hub and an empty cache, so only the nodes can supply its base."""
    description = cluster.read_description()
    variables = {
        "EXPUNGE_GATEWAY_URLS": ",".join(description.gateway_urls),
        "EXPUNGE_TOKEN": description.worker_token,
        "HF_HUB_OFFLINE": "1",
        "HF_HOME": str(directory / "empty-cache"),
        "TMPDIR": str(directory),
    }
    group, command = ProcessGroup(), [*EXPUNGE_COMMAND, "worker", "--slots=1"]
    with subprocess.Popen(
        command, env=os.environ | variables, stdout=subprocess.PIPE, process_group=group.id
    ) as worker:
        try:
            if not worker.stdout.readline():
                raise RuntimeError("the worker did not start")
            yield group
        finally:
            group.kill_members()


class NeuralRun:
    def __init__(self, arguments: argparse.Namespace, cluster: TemporaryCluster, client: Client) -> None:
        records = read_records(arguments.directory, arguments.seed, arguments.adds_jigsaw)
        self.held_out, self.records = records[: arguments.held_out], records[arguments.held_out :][: arguments.records]
        self.texts = [record["text"] for record in self.held_out]
        self.arguments, self.cluster, self.client = arguments, cluster, client
        self.load = SdkLoad(client, self.texts, arguments.rate, arguments.seed)
        self.acknowledgments: list[checks.Acknowledgment] = []
        self.violations: list[str] = []
        self.voters: dict[int, Weights] = {}

    def build_ensemble(self) -> dict[str, Any]:
        arguments, client = self.arguments, self.client
        client.ingest(self.records)
        client.wait_until_settled(TIMEOUT_SECONDS)
        model = {"name": arguments.model, "options": {"base": arguments.base, **arguments.options}}
        with self.load:
            start_time = time.monotonic()
            client.create_ensemble(ENSEMBLE_NAME, {"ensemble": {"aggregation": "mean_weights"}, "model": model})
            creation_seconds = time.monotonic() - start_time
            self.specification = client.wait_until_built(ENSEMBLE_NAME, TIMEOUT_SECONDS).specification
            build_seconds = time.monotonic() - start_time
            client.promote_ensemble(ENSEMBLE_NAME)
            wait_until(lambda: not client.get_ensemble(ENSEMBLE_NAME).has_pending_checks)
        return {"creation_seconds": round(creation_seconds, 1), "seconds": round(build_seconds, 1)}

    def measure_precision(self) -> dict[str, dict[str, float]]:
        results: dict[str, dict[str, float]] = {}
        for ensemble_name in ("default", ENSEMBLE_NAME):
            predictions = [self.client.predict(batch, ensemble=ensemble_name) for batch in split_texts(self.texts, 50)]
            scores = [np.concatenate([item.outputs[name].scores for item in predictions]) for name in LABEL_NAMES]
            results[ensemble_name] = compute_precisions(self.held_out, np.transpose(scores))
        return results

    def erase_wave(self, inject_faults: Callable[[], None] = lambda: None) -> dict[str, Any]:
        user_ids = select_wave(self.records, self.specification.ensemble, self.arguments.wave_size)
        self.records = [record for record in self.records if record["user_id"] not in set(user_ids)]
        with self.load:
            initial_cpu_seconds, sent_at = measure_cpu_seconds(self.cluster), time.monotonic_ns()
            erasure = self.client.erase(user_ids, wait="queued")
            inject_faults()
            erasure.wait_until("acknowledged", TIMEOUT_SECONDS)
            self.acknowledgments.append(
                checks.Acknowledgment(sent_at, time.monotonic_ns(), erasure.first_clean_version)
            )
            erasure.wait_until("retrained", TIMEOUT_SECONDS)
            seconds = (time.monotonic_ns() - sent_at) / 1e9
            cpu_seconds = measure_cpu_seconds(self.cluster) - initial_cpu_seconds
            erasure.wait_until("purged", TIMEOUT_SECONDS)
        if erasure.matched_records != len(user_ids):
            self.violations.append(f"a wave of {len(user_ids)} users matched {erasure.matched_records} records")
        return {
            "seconds": round(seconds, 2),
            "cpu_seconds": {role: round(item, 1) for role, item in cpu_seconds.items()},
        }

    def erase_wave_with_faults(self, directory: Path) -> float:
        with run_worker(self.cluster, directory) as worker:
            wait_until(lambda: self.client.get_status().workers)

            def kill_machines() -> None:
                """The node is the leader's, and its supervisor starts it again after a second."""
                leader_node = self.client.get_status().leader_node
                wait_until(lambda: any(item.busy_trainer_count for item in self.client.get_status().workers))
                time.sleep(self.arguments.fault_delay_seconds)
                self.cluster.signal_processes(signal.SIGKILL, node=leader_node)
                worker.kill_members()

            return self.erase_wave(kill_machines)["seconds"]

    @contextlib.contextmanager
    def pause_cluster(self) -> Iterator[None]:
        self.cluster.signal_processes(signal.SIGSTOP)
        try:
            yield
        finally:
            self.cluster.signal_processes(signal.SIGCONT)
        time.sleep(RESUMPTION_SECONDS)

    def train_in_pool(self, pool: ProcessPoolExecutor, is_timed: bool = True) -> dict[str, float]:
        """The cluster is paused meanwhile, so the pool has all of the CPUs. Their weights are then compared."""
        table = create_table(self.records, ensemble := self.specification.ensemble)
        tables = [table.take(rows) for _, rows in group_rows(compute_shard_indexes(table["user_id"], ensemble))]
        with self.pause_cluster() if is_timed else contextlib.nullcontext():
            start_time = time.monotonic()
            results = list(pool.map(functools.partial(train_shard, self.specification), tables))
            seconds = time.monotonic() - start_time
        self.voters = {index: weights for voters, _ in results for index, weights in voters.items()}
        self.check_digests(self.client, "the cluster")
        return {"seconds": round(seconds, 2), "cpu_seconds": round(sum(item for _, item in results), 1)}

    def train_with_peft(self, process_count: int, epoch_count: int) -> dict[str, Any]:
        """Time the retrain of the same shards, without merging them, while the cluster is paused."""
        ensemble, context = self.specification.ensemble, multiprocessing.get_context("spawn")
        groups = group_rows(compute_shard_indexes(create_table(self.records, ensemble)["user_id"], ensemble))
        shards = [[self.records[row] for row in rows] for _, rows in groups]
        barrier = context.Barrier(process_count + 1, timeout=TIMEOUT_SECONDS)
        with context.Pool(process_count, start_peft_process, (self.specification, barrier)) as pool:
            barrier.wait()
            with self.pause_cluster():
                start_time = time.monotonic()
                results = pool.map(functools.partial(train_peft_shard, epoch_count), shards, 1)
                seconds = time.monotonic() - start_time
            precisions = compute_precisions(self.held_out, pool.apply(score_peft_shards, (results, self.texts)))
        return {"seconds": round(seconds, 1), "average_precision": precisions}

    def check_digests(self, client: Client, description: str) -> None:
        shards = client.wait_until_settled(TIMEOUT_SECONDS).shards
        expected = {index: compute_weights_digest(weights).hex() for index, weights in self.voters.items()}
        if {shard.index: shard.model_digest for shard in shards if shard.model_digest} != expected:
            self.violations.append(f"P5: the digests of {description} differ from those of the process pool")

    def check_settled_cluster(self) -> None:
        texts = self.texts[:40]
        expected = create_ensemble(self.specification).replace_voters(self.voters).compute_scores(pack_texts(texts))
        for size in (1, 7, len(texts)):
            replies = list(map(self.client.predict, split_texts(texts, size)))
            scores = [[score for reply in replies for score in reply.outputs[name].scores] for name in LABEL_NAMES]
            if scores != expected.T.tolist():
                self.violations.append(f"P3: in batches of {size}, the scores differ from those of the pool's weights")
        if not self.client.audit_shard(min(self.voters)).is_match:
            self.violations.append("P5: an audit failed")
        if problems := self.client.get_status().problems:
            self.violations.append(f"the cluster is not healthy: {[problem.message for problem in problems]}")

    def measure_prediction_cost(self, batch_size: int, caller_count: int) -> dict[str, Any]:
        """Compare one predictor's CPU time, HTTP and leases included, with that of one shard's model in this process.

        That model gets the texts of all callers in one batch. The two alternate in blocks, since a shared machine's
        speed drifts. The predictor's idle time between them counts too.
        """
        description, texts = self.cluster.read_description(), self.texts
        (predictor,) = (item for item in description.processes if (item.node, item.role) == ("node-0", "predictor"))
        process, step = psutil.Process(predictor.pid), batch_size * caller_count
        members = (process, *process.children())  # The model scores in a child.

        def sum_cpu_seconds() -> float:
            return float(sum(sum(member.cpu_times()[:2]) for member in members))

        compute_logits = fold_weights(load_model(self.specification, "serving"), self.voters[min(self.voters)])
        ratios = []
        client = Client(description.gateway_urls, description.token, predictor_urls=description.predictor_urls[0])
        with client, ThreadPoolExecutor(caller_count) as callers:
            for _ in range(self.arguments.repeats):
                single_seconds, start_seconds = 0.0, sum_cpu_seconds()
                for block in split_texts(texts, COST_BLOCK_TEXT_COUNT):
                    single_seconds -= time.thread_time()
                    for batch in split_texts(block, step):
                        compute_logits(pack_texts(batch))
                    single_seconds += time.thread_time()
                    list(callers.map(client.predict, split_texts(block, batch_size)))
                ratios.append(round((sum_cpu_seconds() - start_seconds) / single_seconds, 2))
        return {"single_model_ms": round(1000 * single_seconds / len(texts), 2), "ratios": ratios}

    def check_history(self) -> dict[str, Any]:
        records = self.load.get_records()
        self.violations += [
            *checks.check_no_failures(records),
            *checks.check_latency(records, self.arguments.max_latency_seconds, max_attempt_count=None),
            *checks.check_monotonic_versions(records),
            *checks.check_consistent_scores(records),
            *checks.check_clean_versions(records, self.acknowledgments),
        ]
        _, rows = np.unique(records["scheduled_at"], return_index=True)
        milliseconds = (records["replied_at"] - records["scheduled_at"])[rows] / 1e6
        return {
            "count": len(rows),
            "failed_count": int(np.count_nonzero(records["status"][rows] != 200)),
            "version_count": len(np.unique(records["version"])),
            "median_ms": round(statistics.median(milliseconds)),
            "max_ms": round(milliseconds.max()),
        }


def format_config(arguments: argparse.Namespace, extra_lines: str) -> str:
    return f"""
        training.slots_per_node = {arguments.slots_per_node}
        ensemble.shard_count = {arguments.shards}
        ensemble.seed = {arguments.seed}
        ensemble.label_names = {json.dumps(LABEL_NAMES)}
        {extra_lines}
    """


def check_new_cluster(run: NeuralRun, directory: Path) -> None:
    """Found a cluster with the model as its default, on the remaining records."""
    model = run.specification.model
    lines = ['ensemble.aggregation = "mean_weights"', f'model.name = "{model.name}"']
    lines += [f"model.options.{name} = {json.dumps(value)}" for name, value in model.options.items()]
    config_text = format_config(run.arguments, "\n".join(lines))
    with (
        TemporaryCluster(directory, config_text, run.arguments.new_cluster_nodes) as cluster,
        cluster.create_client() as client,
    ):
        client.ingest(run.records)
        run.check_digests(client, "a new cluster")


def run_benchmark(arguments: argparse.Namespace, directory: Path) -> dict[str, Any]:
    result: dict[str, Any] = {}

    def record_result(name: str, value: object) -> None:
        print_progress(f"{name}: {value}")
        result[name] = value

    config_text = format_config(arguments, f"training.min_slice_seconds = {arguments.min_slice_seconds}")
    with (
        TemporaryCluster(directory / "cluster", config_text, NODE_COUNT, arguments.metadata) as cluster,
        cluster.create_client() as client,
    ):
        run = NeuralRun(arguments, cluster, client)
        record_result("build", run.build_ensemble())
        record_result("average_precision", run.measure_precision())
        process_count, context = NODE_COUNT * arguments.slots_per_node, multiprocessing.get_context("spawn")
        warm_up = (run.specification, create_table(run.records[:2], run.specification.ensemble))
        with ProcessPoolExecutor(process_count, context, start_pool_process, warm_up) as pool:
            list(pool.map(time.sleep, [1] * 2 * process_count))
            for index in range(arguments.repeats):
                wave, plain = run.erase_wave(), run.train_in_pool(pool)
                ratio = round(wave["seconds"] / plain["seconds"], 2)
                record_result(f"wave_{index}", {"cluster": wave, "pool": plain, "ratio": ratio})
            for epoch_count in arguments.peft_epoch_counts:
                record_result(f"peft_with_{epoch_count=}", run.train_with_peft(process_count, epoch_count))
            if not arguments.only_timings:
                record_result("wave_with_faults_seconds", run.erase_wave_with_faults(directory))
                run.train_in_pool(pool, is_timed=False)
        client.wait_until_built(ENSEMBLE_NAME, TIMEOUT_SECONDS)  # The killed node's predictor has loaded it again.
        run.check_settled_cluster()
        for batch_size, caller_count in ((1, 1), (1, 32), (32, 1)) if arguments.repeats else ():
            cost = run.measure_prediction_cost(batch_size, caller_count)
            record_result(f"prediction_cost_with_{batch_size=}_{caller_count=}", cost)
        record_result("predictions", run.check_history())
    if not arguments.only_timings:
        check_new_cluster(run, directory / "new-cluster")
    return result | {"violations": run.violations}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has labeled_data.csv of Davidson et al.")
    parser.add_argument("--adds-jigsaw", action="store_true", help="from the file that real_accuracy.py reads")
    parser.add_argument("--peft-epoch-counts", type=int, nargs="*", default=[])
    parser.add_argument("--only-timings", action="store_true", help="omit the faults and the new cluster")
    parser.add_argument("--model", default="transformer")
    parser.add_argument("--base", default="sentence-transformers/all-MiniLM-L6-v2")
    parser.add_argument("--options", type=json.loads, default={}, help="further [model.options], as JSON")
    parser.add_argument("--records", type=int, default=22_000)
    parser.add_argument("--held-out", type=int, default=2000)
    parser.add_argument("--shards", type=int, default=12)
    parser.add_argument("--slots-per-node", type=int, default=1)
    parser.add_argument("--min-slice-seconds", type=float, default=0)
    parser.add_argument("--wave-size", type=int, default=100)
    parser.add_argument("--fault-delay-seconds", type=float, default=5, help="from the start of the worker's job")
    parser.add_argument("--repeats", type=int, default=3, help="of each timing")
    parser.add_argument("--rate", type=float, default=5, help="prediction requests a second")
    parser.add_argument("--max-latency-seconds", type=float, default=1)
    parser.add_argument("--metadata", choices=["etcd", "sqlite"], default="etcd")
    parser.add_argument("--new-cluster-nodes", type=int, default=NODE_COUNT)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    os.environ |= dict.fromkeys(THREAD_COUNT_VARIABLES, "1")
    with tempfile.TemporaryDirectory() as directory:
        result = run_benchmark(arguments, Path(directory))
    print_result(result, arguments.json)
    return 1 if result["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
