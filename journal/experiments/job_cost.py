"""Print the least and the median CPU time of each kind of job on one shard of `medium`, and the digest of the wave.

Objects are files, verified as in a trainer. Durable writes are hashed and then dropped, because stores perform them.
Commit 64742d8f has the variants of journal/decisions/job-data-path.md.
Run it from the repository root: python -m journal.experiments.job_cost wave --processes 24 --profile
"""

import argparse
import cProfile
import ctypes
import multiprocessing
import pstats
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from benchmarks.several_labels import RECORDS_PER_SHARD, WAVE_USERS_PER_SHARD, iterate_records
from expunge.config import EnsembleConfig, ModelConfig, NodeConfig, TrainingSpecification
from expunge.data.objects.batches import list_ranges
from expunge.data.records.schema import validate_records
from expunge.files.synthetic import FULL_RECORD_COUNT, SyntheticData
from expunge.formats import ByteRange, ObjectReference
from expunge.models.registry import load_model
from expunge.services import object_access
from expunge.storage.objects.local_objects import LocalObjects
from expunge.storage.objects.partial_copies import encode_partial_copy, get_partial_copy_key
from expunge.training.jobs import run_job
from expunge.training.objects import create_completed_future
from expunge.training.slice_training import train_table
from tests.support.in_memory_shard import InMemoryShard


class FileAccess(object_access.LocalObjectAccess):
    def __init__(self, directory: str) -> None:
        super().__init__(None, None, LocalObjects(None, NodeConfig("node", "127.0.0.1"), directory), None, True)
        self.directory, self.pack_bytes = Path(directory, "objects"), 0

    def start_put_group(self, *arguments):
        return create_completed_future(None)

    start_put_model = start_put_group

    async def put_buffer(self, key, buffer):
        self.pack_bytes += buffer.mapping.tell()
        return ObjectReference(key, buffer.mapping.tell(), b"", "node")

    def start_operation(self, coroutine):
        self._local_objects.put_buffer = self.put_buffer
        try:
            coroutine.send(None)
        except StopIteration as end:
            return create_completed_future(end.value)


def create_jobs() -> tuple[InMemoryShard, pa.Table, dict]:
    synthetic = SyntheticData(RECORDS_PER_SHARD / FULL_RECORD_COUNT, 0, ensemble.label_names)
    table = pa.concat_tables(iterate_records(synthetic, ensemble.label_names))
    table, shard = validate_records(table, ensemble).combine_chunks(), InMemoryShard(specification)
    newest_rows = np.argsort(table["created_at"].to_numpy())[-2 * arguments.new_records :]
    shard.ingest(table.take(np.setdiff1d(np.arange(len(table)), newest_rows)))
    jobs = {"import": shard.create_job("train")}
    for rows in np.array_split(newest_rows, 2):
        shard.train()
        for batch_rows in np.array_split(rows, arguments.batches):
            shard.ingest(table.take(batch_rows))
    jobs["ingest"] = shard.create_job("train")
    user_ids = np.random.default_rng(0).choice(synthetic.user_count, WAVE_USERS_PER_SHARD)
    for number, part in enumerate(np.array_split(user_ids, 3)):
        shard.erase(**{f"e{number}": list(map(str, part))})
    jobs["wave"] = shard.create_job("train")
    shard.train()
    return shard, table, jobs | {"rewrite": shard.create_job("rewrite")}


def measure_cases(process_index: int) -> list[list[float]]:
    with tempfile.TemporaryDirectory(prefix="job-cost-") as directory:
        access, durations, profile = FileAccess(directory), {case: [] for case in arguments.cases}, cProfile.Profile()
        for key, data in shard.objects.data.items():
            if key.startswith("batches/") and len(data) < 10**6:  # As on a node that does not own the batch.
                index_range = ByteRange(0, int.from_bytes(data[16:24], "little"), b"")
                ranges = [index_range, *list_ranges(data[: index_range.size]).values()]
                key, data = get_partial_copy_key(key), encode_partial_copy(memoryview(data), ranges)
            (access.directory / key).parent.mkdir(parents=True, exist_ok=True)
            (access.directory / key).write_bytes(data)
        barrier.wait()
        time.sleep(0.15 * process_index / arguments.processes)  # The jobs of a wave are not in step.
        for case in arguments.cases * arguments.repeats:
            if case != "kernel":
                context = shard.create_context(replace(jobs[case], attempt_id=10**6), model=model)
                object.__setattr__(context, "objects", access)
            if arguments.profile and process_index == 0:
                profile.enable()
            start_time = time.thread_time()
            report = train_table(model, model.create_state(), table, ensemble) if case == "kernel" else run_job(context)
            durations[case].append(1000 * (time.thread_time() - start_time))
            profile.disable()
            if case == "wave" and process_index == 0 and len(durations[case]) == 1:
                print(f"digest {report.model.weights_digest.hex()[:6]}, {access.pack_bytes / 1e6:.0f} MB;", end=" ")
        if arguments.profile and process_index == 0:
            rows = sorted(pstats.Stats(profile).stats.items(), key=lambda item: -item[1][2])[:45]
            print(*(f"{name[-26:]} {1000 * row[2] / arguments.repeats:.1f};" for (*_, name), row in rows))
        print(end="", flush=True)
        return [[min(values), statistics.median(values)] for values in durations.values()]


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("cases", nargs="*", default=["kernel", "wave", "ingest", "rewrite", "import"])
parser.add_argument("--labels", type=int, default=0)
parser.add_argument("--new-records", type=int, default=240, help="the live records that a job compacts")
parser.add_argument("--batches", type=int, default=8, help="the number of batches that hold them")
parser.add_argument("--processes", type=int, default=1)
parser.add_argument("--repeats", type=int, default=11)
parser.add_argument("--profile", action="store_true", help="print the milliseconds of each function by itself")
arguments = parser.parse_args()
for parameter, value in ((-3, 8 * 1024**2), (-1, 160 * 1024**2)):  # As in `role_process.py`.
    ctypes.CDLL(None).mallopt(parameter, value)
label_names = tuple(f"category-{index}" for index in range(arguments.labels))
ensemble = EnsembleConfig(shard_count=1, aggregation="count_weighted", label_names=label_names)
specification = TrainingSpecification(ensemble, ModelConfig("subword", version=2))
model, (shard, table, jobs) = load_model(specification), create_jobs()
barrier = multiprocessing.Barrier(arguments.processes)
with multiprocessing.get_context("fork").Pool(arguments.processes) as pool:
    results = pool.map(measure_cases, range(arguments.processes), 1) if arguments.processes > 1 else [measure_cases(0)]
means = zip(arguments.cases, np.mean(results, 0), strict=True)
print("; ".join(f"{case} {least:.1f}/{median:.1f}" for case, (least, median) in means), "ms")
