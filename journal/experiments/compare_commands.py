"""Time commands alternately from two source trees: python compare_commands.py MODE SCALE SHARD_COUNT TREE TREE.

MODE `export` times `export` and `audit --records`, then one backup and one restore from the first tree. MODE `import`
times a JSON Lines file's import into a new cluster. Each TREE is a directory that holds the package `expunge`.
"""

import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import msgspec

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from benchmarks.harness.clusters import Endpoints, import_tables
from expunge.cluster.temporary import EXPUNGE_COMMAND, TemporaryCluster
from expunge.files.synthetic import SyntheticData

ROUND_COUNT = 3


def time_command(tree, cluster, *arguments):
    command = [*EXPUNGE_COMMAND, *map(str, arguments), "--data-directory", str(cluster.data_directory)]
    start_time = time.monotonic()
    subprocess.run(command, check=True, capture_output=True, env=os.environ | {"PYTHONPATH": str(tree)})
    return round(time.monotonic() - start_time, 2)


def measure_exports(data, config_text, trees, directory, results):
    with TemporaryCluster(directory / "cluster", config_text) as cluster:
        description = cluster.read_description()
        import_tables(Endpoints(description.gateway_urls, description.token), data.iterate_chunks(), 600)
        paths = [directory / f"{tree.name}.parquet" for tree in trees]
        for _ in range(ROUND_COUNT):
            for tree, path in zip(trees, paths, strict=True):
                path.unlink(missing_ok=True)
                os.sync()
                results["export", tree.name].append(time_command(tree, cluster, "export", "--output", path))
                results["export MB", tree.name] = path.stat().st_size // 10**6
            for tree in trees:  # Both read the first tree's file.
                results["audit", tree.name].append(time_command(tree, cluster, "audit", "--records", paths[0]))
        backup, tree = directory / "backup", trees[0]
        results["backup", tree.name].append(time_command(tree, cluster, "backup", "--output", backup))
        results["backup MB", tree.name] = sum(path.stat().st_size for path in backup.iterdir()) // 10**6
        cluster.stop()
        results["restore", tree.name].append(time_command(tree, cluster, "restore", "--backup", backup))


def measure_imports(data, config_text, trees, directory, results):
    path = directory / "records.jsonl"
    with path.open("wb") as file:
        for table in data.iterate_chunks():
            file.write(msgspec.json.Encoder().encode_lines(table.to_pylist()))
    results["file MB", "both"] = path.stat().st_size // 10**6
    for round_index in range(ROUND_COUNT):
        for tree in trees:
            with TemporaryCluster(directory / f"{tree.name}-{round_index}", config_text) as cluster:
                for flag in ("--dry-run", "--wait"):
                    results[flag, tree.name].append(time_command(tree, cluster, "import", path, flag))


def main():
    mode, scale, shard_count, *trees = sys.argv[1:]
    measure = {"export": measure_exports, "import": measure_imports}[mode]
    data, config_text = SyntheticData(float(scale), 0), f"[ensemble]\nshard_count = {shard_count}"
    results = defaultdict(list)
    with tempfile.TemporaryDirectory(prefix="expunge-commands-") as directory:
        try:
            measure(data, config_text, [Path(tree).resolve() for tree in trees], Path(directory), results)
        finally:
            for (name, tree_name), values in sorted(results.items()):
                print(scale, name, tree_name, values, flush=True)


if __name__ == "__main__":
    main()
