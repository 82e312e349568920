"""Two operators restore one cluster at once. Whatever the order, a restore that has succeeded stays valid."""

import contextlib
import json
import shutil
import subprocess
import sys

from expunge.cluster.temporary import EXPUNGE_COMMAND
from tests.support.commands import get_json_output
from tests.support.restores import RECORDS, check_cluster, run_nodes, write_cluster_config

# Runs another command to its end before the first call of an asynchronous method.
INTERLEAVING_COMMAND = """
import json, pkgutil, subprocess, sys
from expunge.cli.main import run_command
class_path, name = sys.argv[1].rsplit(".", 1)
owner = pkgutil.resolve_name(class_path)
method = getattr(owner, name)
async def run_other_command_first(*arguments):
    setattr(owner, name, method)
    subprocess.run(json.loads(sys.argv[2]), check=True, stdout=sys.stderr)
    return await method(*arguments)
setattr(owner, name, run_other_command_first)
sys.exit(run_command(sys.argv[3:]))
"""
INTERLEAVING_POINTS = (
    "expunge.cluster.backup.restoration:Restoration.restore_cluster",
    "expunge.recovery.execution:PlanExecutor.execute_restore",
)


def test_restore_that_another_one_overtakes_changes_nothing(tmp_path):
    names, node_directory = ["a"], tmp_path / "a"
    arguments = ["restore", "--config", str(tmp_path / "cluster.toml"), "--data-directory", str(node_directory)]
    other_command = [*EXPUNGE_COMMAND, *arguments, "--backup", str(tmp_path / "backup")]
    with contextlib.ExitStack() as resources:
        write_cluster_config(tmp_path, names, resources)
        get_json_output("init-secrets", "--output", tmp_path / "secrets.json")
        with run_nodes(tmp_path, names) as client:
            client.ingest(RECORDS)
            get_json_output("backup", "--data-directory", node_directory, "--output", tmp_path / "backup")
        for point in INTERLEAVING_POINTS:
            # Only the other restore has the records, in objects that it writes after this one has listed the disk.
            shutil.rmtree(node_directory / "a" / "objects")
            with run_nodes(tmp_path, names, "--restore"):
                command = [sys.executable, "-c", INTERLEAVING_COMMAND, point, json.dumps(other_command)]
                result = subprocess.run([*command, *arguments, "--from-disks"], capture_output=True, text=True)
            with run_nodes(tmp_path, names) as client:
                check_cluster(client, RECORDS, [])
            assert result.returncode == 1 and "another restore" in result.stderr, result.stderr
