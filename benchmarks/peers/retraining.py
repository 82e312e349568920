"""Time the offline retraining of every shard after a uniform wave, with Expunge's kernels alone and with its peers.

All learners get the same remaining records in the same order, from files in the page cache, and the same cores. Each
fits logistic regression on 2^18 hashed unigrams and bigrams in one pass. The accuracy of the mean logit shows that the
models are equivalent. Selecting, sorting and writing the records is not timed.

With --model subword, the peers read the 5-grams from their files, so computing those is not timed for them. The files
then need about 20 GB at the medium size.
"""

import os
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from benchmarks.harness.dataset import match_users
from benchmarks.harness.output import print_progress, print_result
from benchmarks.harness.profiles import Profile, create_parser, create_profile
from benchmarks.peers import retraining_worker
from benchmarks.peers.environments import install_environment
from expunge.config import EnsembleConfig
from expunge.data.records import placement
from expunge.files.synthetic import SyntheticData
from expunge.models.arrow_inputs import get_inputs
from expunge.models.metrics import compute_metrics

HELD_OUT_COUNT = 50_000


def format_ngrams(texts: pa.StringArray) -> pa.StringArray:
    """Return the 5-grams of each ASCII text, each followed by a space. An underscore replaces a space within them."""
    padded = pc.utf8_rpad(pc.binary_join_element_wise("_", pc.replace_substring(texts, " ", "_"), "_", ""), 5, "_")
    offsets = np.frombuffer(padded.buffers()[1], np.int32, len(texts) + 1)
    data = np.frombuffer(padded.buffers()[2], np.uint8, offsets[-1])
    is_start = np.ones(len(data), bool)
    is_start[offsets[1:, None] - np.arange(1, 5)] = False
    ngrams = np.full((is_start.sum(), 6), ord(" "), np.uint8)
    for column in range(5):
        ngrams[:, column] = data[column:][is_start[: len(data) - column]]
    ngram_offsets = 6 * (offsets - 4 * np.arange(len(offsets), dtype=np.int32))
    return pa.StringArray.from_buffers(len(texts), pa.py_buffer(ngram_offsets), pa.py_buffer(ngrams))


def write_records(table: pa.Table, path: Path, model_name: str) -> None:
    """Write `table` as packed arrays and as Vowpal Wabbit's text format, to files whose names start with `path`."""
    labels = table["label"].to_numpy()
    for name, array in {**get_inputs(table)._asdict(), "labels": labels}.items():
        np.save(f"{path}.{name}.npy", array)
    texts = table["text"].cast(pa.string()).combine_chunks()
    if model_name == "subword":
        texts = pc.binary_join_element_wise(texts, format_ngrams(texts), " |c:0.5 ")
    lines = pc.binary_join_element_wise(pc.if_else(labels == 1, "1 |w ", "-1 |w "), texts, "\n", "")
    Path(f"{path}.txt").write_bytes(lines.buffers()[2][: pc.sum(pc.binary_length(lines)).as_py()])


def write_shards(profile: Profile, synthetic: SyntheticData, directory: Path) -> int:
    """Write each shard's remaining records in training order, and return their count."""
    ensemble = EnsembleConfig(shard_count=profile.shards)
    erased_user_ids = synthetic.select_wave("uniform", profile.wave_size)
    parts: dict[int, list[pa.Table]] = defaultdict(list)
    for chunk in synthetic.iterate_chunks():
        table = chunk.filter(pc.invert(match_users(chunk, erased_user_ids)))
        for index, rows in placement.group_rows(placement.compute_shard_indexes(table["user_id"], ensemble)):
            parts[index].append(table.take(rows))

    def write_shard(index: int) -> int:
        table = pa.concat_tables(parts.pop(index)).combine_chunks()
        slices = placement.split_into_slices(
            placement.compute_slice_indexes(table, ensemble), placement.compute_record_hashes(table, ensemble)
        )
        write_records(
            table.take(np.concatenate([rows for _, rows in slices])), directory / f"shard-{index}", profile.model
        )
        return table.num_rows

    with ThreadPoolExecutor(8) as executor:
        return sum(executor.map(write_shard, range(profile.shards)))


def time_learner(name: str, directory: Path, profile: Profile, core_count: int) -> float:
    python = sys.executable if name == "kernels" else install_environment("retraining") / "bin/python"
    cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[:core_count]))
    command = ["taskset", "-c", cpus, python, retraining_worker.__file__]
    command += [name, directory, profile.shards, core_count, profile.model]
    environment = os.environ | {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
    return float(subprocess.check_output(list(map(str, command)), env=environment))


def main() -> None:
    parser = create_parser(__doc__, ("seed", "scale", "shards", "wave_size"))
    parser.add_argument("--model", choices=["logistic", "subword"], default="logistic")
    parser.add_argument("--cores", type=int, help="default: the profile's trainer slots")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each learner, in alternation")
    parser.add_argument("--learners", nargs="+", choices=retraining_worker.LEARNERS, default=retraining_worker.LEARNERS)
    arguments = parser.parse_args()
    profile = create_profile(arguments)
    core_count = min(arguments.cores or profile.nodes * profile.slots_per_node, len(os.sched_getaffinity(0)))
    synthetic = SyntheticData(profile.scale, profile.seed)
    held_out = synthetic.generate_held_out(HELD_OUT_COUNT)
    learners: dict[str, dict[str, Any]] = {name: {"seconds": []} for name in arguments.learners}
    with tempfile.TemporaryDirectory(prefix="expunge-retraining-") as directory_name:
        directory = Path(directory_name)
        record_count = write_shards(profile, synthetic, directory)
        write_records(held_out, directory / "held-out", profile.model)
        for name in list(learners) * arguments.repeats:
            seconds = time_learner(name, directory, profile, core_count)
            print_progress(f"{name}: {seconds:.3f} s")
            metrics = compute_metrics(held_out["label"].to_numpy(), np.load(directory / "mean-logits.npy"))
            learners[name]["seconds"].append(round(seconds, 3))
            learners[name] |= {
                "records_per_core_second": round(
                    record_count / core_count / statistics.median(learners[name]["seconds"])
                ),
                "auc": round(metrics.auc, 4),
                "recall_at_1_percent_fpr": round(metrics.recall_at_1_percent_fpr, 4),
            }
    print_result({"record_count": record_count, "core_count": core_count, "learners": learners}, arguments.json)


if __name__ == "__main__":
    main()
