"""Time a profile's model on every shard in a plain process pool, and measure recall for each `voters_per_prediction`.

The pool trains the slices that a cluster would after a uniform wave, from memory, and stores no checkpoint. Generating
and sorting the records is not timed. Recall is at 1% false positives.
"""

import multiprocessing
import os
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from benchmarks.harness.dataset import match_users
from benchmarks.harness.output import print_result
from benchmarks.harness.profiles import create_parser, create_profile
from expunge.cli.comparisons import score_ensembles
from expunge.config import Config
from expunge.data.records import placement
from expunge.files.synthetic import SyntheticData
from expunge.models.arrow_inputs import get_inputs
from expunge.models.conformance import train_slices
from expunge.models.ensemble import create_ensemble
from expunge.models.metrics import compute_metrics
from expunge.models.registry import load_model
from expunge.models.weights import decode_weights, encode_weights


def split_shard(tables: list[pa.Table]) -> list:
    table, ensemble = pa.concat_tables(tables).combine_chunks(), specification.ensemble
    slices = placement.split_into_slices(
        placement.compute_slice_indexes(table, ensemble), placement.compute_record_hashes(table, ensemble)
    )
    parts = [table.select(["text", "label"]).take(rows).combine_chunks() for _, rows in slices]
    return [(get_inputs(part), part["label"].to_numpy()) for part in parts]


def train_shard(index: int) -> None:
    Path(directory, str(index)).write_bytes(encode_weights(model.export_weights(train_slices(model, shards[index]))))


if __name__ == "__main__":
    parser = create_parser(__doc__, ("seed", "scale", "shards", "wave_size", "model", "message_count"))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--voter-counts", type=int, nargs="*", default=[], help="0 is all voters")
    arguments = parser.parse_args()
    profile = create_profile(arguments)
    specification = msgspec.toml.decode(profile.format_config(), type=Config).get_specification()
    model, synthetic = load_model(specification), SyntheticData(profile.scale, profile.seed)
    erased_user_ids, parts = synthetic.select_wave("uniform", profile.wave_size), defaultdict(list)
    for chunk in synthetic.iterate_chunks():
        chunk = chunk.filter(pc.invert(match_users(chunk, erased_user_ids)))
        shard_indexes = placement.compute_shard_indexes(chunk["user_id"], specification.ensemble)
        for index, rows in placement.group_rows(shard_indexes):
            parts[index].append(chunk.take(rows))
    shards = {index: split_shard(parts.pop(index)) for index in list(parts)}
    train_slices(model, next(iter(shards.values()))[:1])  # The workers inherit the code that this loads.
    result = {"core_count": len(os.sched_getaffinity(0)), "seconds": [], "recall": {}}
    with tempfile.TemporaryDirectory() as directory:
        with multiprocessing.get_context("fork").Pool(result["core_count"]) as pool:
            for _ in range(arguments.repeats):
                started_at = time.monotonic()
                pool.map(train_shard, shards, 1)
                result["seconds"].append(round(time.monotonic() - started_at, 2))
        voters = {index: decode_weights(Path(directory, str(index)).read_bytes()) for index in shards}
    for count in arguments.voter_counts:
        selecting = replace(specification, ensemble=replace(specification.ensemble, voters_per_prediction=count))
        ensemble = create_ensemble(selecting).replace_voters(voters)
        labels, (scores,) = score_ensembles([ensemble], [synthetic.generate_held_out(profile.message_count)])
        result["recall"][count] = round(compute_metrics(labels, scores).recall_at_1_percent_fpr, 4)
    print_result(result, arguments.json)
