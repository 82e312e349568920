"""An interrupted restore serves nothing, and the same command then finishes it."""

import contextlib
import shutil
import subprocess
import sys

import pytest

from expunge.cluster.backup.free_space import check_free_space
from expunge.config import Config, NodeConfig
from expunge.control.replicas import get_layout
from expunge.errors import DiskFullError, ExpungeError
from expunge.formats import EPOCH_SHIFT
from expunge.storage.objects.protocol import DiskDescription
from tests.cluster.test_restore import CRASHING_COMMAND
from tests.support.commands import get_json_output
from tests.support.restores import (
    OBJECT_PATTERN,
    RECORDS,
    check_cluster,
    get_archive_directory,
    run_backup,
    run_nodes,
    start_with_backup,
    write_cluster_config,
)
from tests.support.waiting import WAIT_SECONDS, wait_until

COMMIT_POINT = "expunge.storage.metadata.commit_log:CommitLog.replace_state"


def interrupt_restore(crash_point, arguments):
    assert subprocess.run([sys.executable, "-c", CRASHING_COMMAND, crash_point, *map(str, arguments)]).returncode == 9


def list_objects(cluster, epoch):
    paths = cluster.data_directory.glob(OBJECT_PATTERN)
    return [path for path in paths if path.name[0].isdigit() and int(path.name.split("-")[0]) >> EPOCH_SHIFT == epoch]


def test_new_directory_founds_no_cluster_until_its_restore_has_finished(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "first-backup", node_count=1)
    with cluster.create_client() as client:
        client.erase(["u0"], wait="purged")
    run_backup(cluster, tmp_path / "backup")
    cluster.stop()
    for path in cluster.data_directory.iterdir():
        if path.name != "secrets.json":
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    get_archive_directory(cluster).mkdir()
    arguments = ["restore", "--backup", tmp_path / "backup", "--allow-lost-ledger", "--replace", "--skip-archive-check"]
    arguments += ["--original-stopped", "--nodes", 1]
    arguments += ["--data-directory", cluster.data_directory, "--base-port", cluster.base_port]

    interrupt_restore("expunge.cluster.backup.directory:Backup._verify_references", arguments)
    with pytest.raises(ExpungeError, match="no restore into"):
        cluster.start()
    interrupt_restore("expunge.recovery.ledger_copies:LedgerCopies.write_chain", arguments)
    cluster.start()
    (log_path,) = cluster.data_directory.rglob("controller*.log")
    wait_until(lambda: any(text in log_path.read_text() for text in ('"leading"', "no restore into")))
    assert '"leading"' not in log_path.read_text()
    cluster.stop()

    get_json_output(*arguments)
    cluster.start()
    with cluster.create_client() as client:
        check_cluster(client, RECORDS, ["u0"])
    assert not (cluster.data_directory / "awaits-restore").exists()


def test_restore_on_a_new_machine_is_repeated_with_the_specification_of_the_backup(tmp_path):
    names, config_path = ["a"], tmp_path / "cluster.toml"
    arguments = [
        "restore",
        "--config",
        config_path,
        "--data-directory",
        tmp_path / "a",
        "--allow-lost-ledger",
        "--replace",
    ]
    with contextlib.ExitStack() as resources:
        write_cluster_config(tmp_path, names, resources)
        get_json_output("init-secrets", "--output", tmp_path / "secrets.json")
        # Like an upgraded cluster, this one has a value that its file omits, and that is not the default.
        config_text = config_path.read_text()
        config_path.write_text(config_text.replace("[ensemble]\n", '[ensemble]\naggregation = "majority_vote"\n'))
        with run_nodes(tmp_path, names) as client:
            client.ingest(RECORDS)
            expected_specification = client.list_ensembles()[0].specification
            get_json_output("backup", "--data-directory", tmp_path / "a", "--output", tmp_path / "backup")
        config_path.write_text(config_text)
        shutil.rmtree(tmp_path / "a")
        with run_nodes(tmp_path, names, "--restore"):
            interrupt_restore(COMMIT_POINT, [*arguments, "--backup", tmp_path / "backup"])
            assert "interrupted" in get_json_output(*arguments, "--from-disks", expected_status=1)["error"]
            interrupt_restore(COMMIT_POINT, [*arguments, "--backup", tmp_path / "backup"])
            # This is the refusal's advice for a lost backup.
            assert get_json_output(*arguments, "--from-disks", "--discard-unread")["record_count"] == len(RECORDS)
            assert get_json_output(*arguments, "--backup", tmp_path / "backup")["record_count"] == len(RECORDS)
        with run_nodes(tmp_path, names) as client:
            client.wait_until_settled(WAIT_SECONDS)
            (ensemble,) = client.list_ensembles()
    assert (ensemble.specification, ensemble.record_count) == (expected_specification, len(RECORDS))


def test_repeated_restore_deletes_the_objects_of_the_interrupted_one_unless_a_source_is_lost(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "backup", node_count=1)
    cluster.stop()
    arguments = ["restore", "--from-disks", "--data-directory", cluster.data_directory]
    interrupt_restore(COMMIT_POINT, arguments)
    assert list_objects(cluster, epoch=1)
    interrupt_restore(COMMIT_POINT, arguments)
    assert list_objects(cluster, epoch=2) and not list_objects(cluster, epoch=1)
    for path in list_objects(cluster, epoch=0):
        path.unlink()
    assert get_json_output(*arguments)["record_count"] == len(RECORDS)


@pytest.mark.parametrize(
    ("free_bytes", "device_ids", "has_room"),
    [
        ([100, 100, 0], [1, 2, 3], True),
        ([100, 99, 99], [1, 2, 3], False),
        ([300, 300, 300], [1, 1, 1], True),
        ([299, 299, 299], [1, 1, 1], False),
    ],
)
def test_restore_needs_room_on_enough_nodes_to_confirm_a_write(free_bytes, device_ids, has_room):
    specification = Config().get_specification()
    disks = {
        NodeConfig(name): DiskDescription(name, specification, [], free_bytes=size, device_id=device_id)
        for name, size, device_id in zip("abc", free_bytes, device_ids, strict=True)
    }
    with contextlib.nullcontext() if has_room else pytest.raises(DiskFullError, match="no room"):
        check_free_space(disks, get_layout(disks), {0: 60, 1: 40})
