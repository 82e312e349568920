"""Print the CPU time of each kind of job on one shard, with each variant of the data path by itself.

Objects are files, verified as in a trainer. Durable writes are hashed and then dropped, because stores perform them.
Run it from the repository root: python -m journal.experiments.job_cost --records 236000 --processes 32
"""

import argparse
import contextlib
import multiprocessing
import os
import random
import statistics
import tempfile
import time
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
import pyarrow as pa
from expunge.services.trainer.segment_patches import SegmentPatcher

from expunge.config import ModelConfig, NodeConfig, TrainingSpecification
from expunge.data.records.schema import validate_records
from expunge.files.synthetic import SyntheticData
from expunge.formats import ObjectReference
from expunge.models.registry import load_model
from expunge.services import object_access
from expunge.storage.objects.interface import compute_digest
from expunge.storage.objects.local_objects import LocalObjects
from expunge.training.jobs import run_job
from expunge.training.objects import create_completed_future
from expunge.training.slice_training import train_table
from journal.experiments.job_variants import VARIANTS
from tests.support.in_memory_shard import ONE_SHARD, InMemoryShard


class FileAccess(object_access.LocalObjectAccess):
    def __init__(self, directory: str) -> None:
        super().__init__(None, None, LocalObjects(None, NodeConfig("node", "127.0.0.1"), directory), None, True)
        self.rewritten_sizes = np.zeros(2)
        self.directory = Path(directory, "objects")

    def start_put(self, key, data, *, is_durable=True):
        (self.directory / key).write_bytes(data)
        return create_completed_future(ObjectReference(key, len(data), compute_digest(data), "node"))

    def start_put_group(self, objects):
        for reference, data in objects if self._patcher else ():
            self.rewritten_sizes += [
                len(data),
                len(msgspec.msgpack.encode(self._patcher.create_patch(reference, data))),
            ]
        return create_completed_future(None)

    def start_put_model(self, reference, data):
        return create_completed_future(None)

    def open_pack(self, key, is_droppable=False):
        def finish_pack(buffer):
            reference = ObjectReference(key, buffer.mapping.tell(), b"", "node")
            self._local_objects.release_buffer(buffer)
            return create_completed_future(reference)

        return object_access._SharedPackWriter(self._local_objects.take_buffer(), finish_pack)


def create_jobs(record_count: int) -> tuple[InMemoryShard, pa.Table, dict]:
    synthetic, shard = SyntheticData(record_count / 3e8, 0), InMemoryShard(specification)
    table = validate_records(pa.concat_tables(synthetic.iterate_chunks()), ONE_SHARD.ensemble).combine_chunks()
    shard.ingest(table)
    jobs = {"import": shard.create_job("train")}
    for round_number in range(2):
        shard.train()
        for number in range(8):
            shard.ingest(synthetic.generate_live(2, 8 * round_number + number))
    jobs["ingest"] = shard.create_job("train")
    shard.train()
    jobs["audit"] = shard.create_job("audit")
    user_ids = np.random.default_rng(0).choice(synthetic.user_count, min(390, synthetic.user_count // 18))
    for number, part in enumerate(np.array_split(user_ids, 3)):
        shard.erase(**{f"e{number}": list(map(str, part))})
    jobs["wave"] = shard.create_job("train")
    shard.train()
    return shard, table, jobs | {"rewrite": shard.create_job("rewrite")}


def measure_cases(_: int) -> list[float]:
    with tempfile.TemporaryDirectory(prefix="job-cost-") as directory:
        access, durations = FileAccess(directory), {case: [] for case in arguments.cases}
        for key, data in shard.objects.data.items():
            (access.directory / key).parent.mkdir(parents=True, exist_ok=True)
            (access.directory / key).write_bytes(data)
        # In a fixed order, the position of a case changed its time by a tenth.
        cases = arguments.cases * arguments.repeats
        for case in random.Random(0).sample(cases, len(cases)):
            kind, _, variant = case.partition(":")
            with contextlib.ExitStack() as patches:
                for target, value in VARIANTS[variant].items():
                    patches.enter_context(mock.patch(f"expunge.{target}", value))
                if kind != "kernel":
                    job = type(jobs[kind])(10**6, jobs[kind].kind, jobs[kind].snapshot)
                    access._patcher = SegmentPatcher() if job.kind == "rewrite" else None
                    context = shard.create_context(job, model=model)
                    object.__setattr__(context, "objects", access)
                barrier.wait()
                start_time = time.thread_time()
                train_table(model, model.create_state(), table) if kind == "kernel" else run_job(context)
                durations[case].append(time.thread_time() - start_time)
                barrier.wait()
            for path in access.directory.glob(f"*/{10**6}-*"):
                os.unlink(path)
        if arguments.cases == ["rewrite"]:
            print(f"patches / objects: {access.rewritten_sizes[1] / access.rewritten_sizes[0]:.3f}")
        return [statistics.median(values) for values in durations.values()]


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("cases", nargs="*", default=["kernel", "wave", "ingest", "rewrite", "audit", "import"])
parser.add_argument("--model", default="logistic")
parser.add_argument("--records", type=int, default=236_000)
parser.add_argument("--processes", type=int, default=1)
parser.add_argument("--repeats", type=int, default=7)
arguments = parser.parse_args()
specification = TrainingSpecification(
    ONE_SHARD.ensemble, ModelConfig(arguments.model, version=2 if arguments.model == "subword" else 1)
)
model, (shard, table, jobs) = load_model(specification), create_jobs(arguments.records)
barrier = multiprocessing.Barrier(arguments.processes)
with multiprocessing.get_context("fork").Pool(arguments.processes) as pool:
    results = pool.map(measure_cases, range(arguments.processes), 1) if arguments.processes > 1 else [measure_cases(0)]
print(
    "; ".join(f"{case} {1000 * mean:.1f}" for case, mean in zip(arguments.cases, np.mean(results, 0), strict=True)),
    "ms",
)
