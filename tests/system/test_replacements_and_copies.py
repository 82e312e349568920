"""`restore --replace`, `restore --copy` and `up --moved`, beside the original, on real processes."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from expunge import Client
from expunge.cluster.temporary import TemporaryCluster
from expunge.errors import ClusterReplacedError, ExpungeError
from tests.support.commands import get_json_output, run_expunge
from tests.support.disks import create_canary, declare_disks_destroyed, read_files, replace_directory
from tests.support.garage import format_s3_config
from tests.support.restores import run_backup
from tests.support.system import send_request
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_cluster_identity import count_suppressed_records
from tests.system.test_ledger_archive_checks import purge_user_without_records
from tests.system.test_ledger_archive_recovery import (
    TEXTS,
    check_erased_users,
    create_archive_config,
    ingest_records,
    list_problem_codes,
    purge_user,
)


@pytest.fixture
def create_cluster(tmp_path):
    """Return a function that creates a stopped cluster of one node. All have one location for their archives."""
    clusters = []

    def create_stopped_cluster(name):
        clusters.append(TemporaryCluster(tmp_path / name, create_archive_config(tmp_path / "archive"), node_count=1))
        return clusters[-1]

    yield create_stopped_cluster
    for cluster in clusters:
        cluster.close()


def restore_backup(original, cluster, *flags):
    """Restore the backup of `original` into the emptied directory of `cluster`."""
    shutil.rmtree(cluster.data_directory, ignore_errors=True)
    cluster.data_directory.mkdir()
    shutil.copy(original.data_directory / "secrets.json", cluster.data_directory)
    return run_expunge(
        *("restore", "--backup", cluster.data_directory.with_name("backup"), "--allow-lost-ledger", "--nodes", 1),
        *("--data-directory", cluster.data_directory, "--config", original.data_directory / "config.toml"),
        *("--base-port", cluster.base_port, *flags),
    )


def create_client(cluster, timeout_seconds):
    """The SDK repeats a request that gets 503 until its timeout."""
    description = cluster.read_description()
    return Client(description.gateway_urls, description.token, timeout_seconds=timeout_seconds)


def get_prediction_status(cluster):
    description = cluster.read_description()
    return send_request(
        description.predictor_urls[0], "POST", "/v1/predict", description.token, {"texts": TEXTS}
    ).status


def test_replacement_fences_its_running_original(create_cluster, tmp_path):
    original, replacement = create_cluster("original"), create_cluster("replacement")
    original.start()
    ingest_records(original)
    run_backup(original, tmp_path / "backup")
    purge_user(original, "u0")
    refusal = restore_backup(original, replacement)
    assert refusal.returncode == 1 and "--replace" in refusal.stderr and "--copy" in refusal.stderr
    assert get_prediction_status(original) == 200

    restore_backup(original, replacement, "--replace").check_returncode()
    assert get_prediction_status(original) == 503
    assert list_problem_codes(original) == ["cluster_replaced"]
    with create_client(original, timeout_seconds=3) as client:
        for write in (lambda: client.erase(["u2"]), lambda: client.ingest([create_canary("u3")])):
            with pytest.raises(ClusterReplacedError):
                write()
    replacement.start()
    _, version = purge_user(replacement, "u1")
    check_erased_users(replacement, ["u0", "u1"])

    with pytest.raises(ExpungeError, match="was replaced by incarnation 2"):
        original.start()
    # The ledger has recorded the replacement, so no flag starts these disks without its erasures.
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    original.start("--moved", "--skip-archive-check")
    wait_until(lambda: list_problem_codes(original) == ["cluster_replaced"])
    original.stop()
    (tmp_path / "unmounted").rename(tmp_path / "archive")

    arguments = ["restore", "--from-disks", "--data-directory", original.data_directory]
    assert "--replace" in run_expunge(*arguments).stderr
    get_json_output(*arguments, "--replace")
    assert get_prediction_status(replacement) == 503
    original.start()
    wait_until(lambda: get_prediction_status(original) == 200)
    # Purges wait for the disk of the replacement, which has records too.
    with original.create_client() as client:
        declare_disks_destroyed(client)
    check_erased_users(original, ["u0", "u1"], version)


def test_paused_original_answers_nothing_after_its_replacement(create_cluster, tmp_path):
    original = create_cluster("original")
    original.start()
    ingest_records(original)
    run_backup(original, tmp_path / "backup")
    assert get_prediction_status(original) == 200
    original.signal_processes(signal.SIGSTOP)
    try:
        restore_backup(original, create_cluster("replacement"), "--replace", "--original-stopped").check_returncode()
    finally:
        original.signal_processes(signal.SIGCONT)
    statuses = set()

    def has_seen_replacement():
        statuses.add(get_prediction_status(original))
        return list_problem_codes(original) == ["cluster_replaced"]

    wait_until(has_seen_replacement)
    assert statuses | {get_prediction_status(original)} == {503}


def test_replacement_is_refused_while_the_original_has_no_running_controller(create_cluster, tmp_path):
    original, replacement = create_cluster("original"), create_cluster("replacement")
    original.start()
    ingest_records(original)
    run_backup(original, tmp_path / "backup")
    children = psutil.Process(original.supervisor.pid).children(recursive=True)
    (controller,) = (process for process in children if "node-0/controller" in " ".join(process.cmdline()))
    controller.suspend()
    try:
        refusal = restore_backup(original, replacement, "--replace")
    finally:
        controller.resume()
    assert refusal.returncode == 1 and "has not confirmed its stop" in refusal.stderr
    wait_until(lambda: list_problem_codes(original) == ["cluster_replaced"])


def test_replacement_has_what_its_original_acknowledged_in_the_bucket(create_cluster, mock_s3, tmp_path):
    original, replacement = create_cluster("original"), create_cluster("replacement")
    original.config_text += format_s3_config(mock_s3.config).removeprefix("[cluster]\n")
    replacement.config_text = original.config_text
    original.start()
    run_backup(original, tmp_path / "backup")
    user_ids, erased_ids = [], []
    with ThreadPoolExecutor(1) as executor, create_client(original, timeout_seconds=12) as client:
        restore = executor.submit(restore_backup, original, replacement, "--replace")
        with pytest.raises(ClusterReplacedError):
            while not restore.done():
                client.ingest([create_canary(f"kept{len(user_ids)}")])
                user_ids.append(f"kept{len(user_ids)}")
                client.erase([f"erased{len(erased_ids)}"])
                erased_ids.append(f"erased{len(erased_ids)}")
        restore.result().check_returncode()
    replacement.start()
    with replacement.create_client() as client:
        assert client.ingest(list(map(create_canary, erased_ids))).suppressed == len(erased_ids) > 0
        # An ingest that was not acknowledged may have been stored.
        assert client.wait_until_settled(WAIT_SECONDS).record_count in (len(user_ids), len(user_ids) + 1)


def test_original_and_its_replacement_ignore_a_copy(create_cluster, tmp_path):
    original, copy = create_cluster("original"), create_cluster("copy")
    original.start()
    run_backup(original, tmp_path / "backup")
    purge_user_without_records(original, "u0")
    original.stop()
    shutil.copytree(original.data_directory, tmp_path / "snapshot")
    expected_files = read_files(tmp_path / "archive", "*/primary/*/*")
    restore_backup(original, copy, "--copy").check_returncode()
    copy.start()
    purge_user_without_records(copy, "u1")
    assert count_suppressed_records(copy, "u0") == 1
    assert read_files(tmp_path / "archive", "*/primary/*/*") == expected_files != {}

    original.start()
    purge_user_without_records(original, "u2")
    original.stop()
    purge_user_without_records(copy, "u3")
    replace_directory(original.data_directory, tmp_path / "snapshot")
    original.start()
    assert [count_suppressed_records(original, user_id) for user_id in ("u1", "u2", "u3")] == [0, 1, 0]

    # The replacement has the copy's path.
    copy.stop()
    restore_backup(original, copy, "--replace").check_returncode()
    copy.start()
    assert [count_suppressed_records(copy, user_id) for user_id in ("u1", "u2", "u3")] == [0, 1, 0]


def test_raw_copy_writes_nothing_until_it_is_declared(create_cluster, tmp_path):
    original, copy, moved = map(create_cluster, ("original", "copy", "moved"))
    original.start()
    ingest_records(original)
    original.stop()
    for cluster in (copy, moved):
        shutil.copytree(original.data_directory, cluster.data_directory)
    expected_files = read_files(tmp_path / "archive", "*/*/*/*")
    with pytest.raises(ExpungeError, match=r"last ran at .*/original\..*--moved"):
        copy.start()
    assert "--copy" in run_expunge("restore", "--from-disks", "--data-directory", copy.data_directory).stderr
    assert read_files(tmp_path / "archive", "*/*/*/*") == expected_files
    original.start()
    purge_user(original, "u0")

    arguments = ["--data-directory", copy.data_directory, "--base-port", copy.base_port]
    get_json_output("restore", "--from-disks", "--copy", *arguments)
    copy.start()
    purge_user_without_records(copy, "u1")
    assert count_suppressed_records(copy, "u0") == 1
    copy.stop()
    _, version = purge_user(original, "u2")

    moved.start("--moved")
    purge_user_without_records(moved, "u3")
    assert get_prediction_status(original) == 503
    wait_until(lambda: get_prediction_status(moved) == 200)
    check_erased_users(moved, ["u0", "u2", "u3"], version)


def test_restore_without_a_mode_leaves_a_pointer_in_the_archive_of_its_backup(create_cluster, tmp_path):
    """The disks were founded again with another archive, so only the backup names the first one."""
    cluster = create_cluster("original")
    cluster.start()
    ingest_records(cluster)
    run_backup(cluster, tmp_path / "backup")
    cluster.stop()
    secrets_path = shutil.copy(cluster.data_directory / "secrets.json", tmp_path)
    shutil.rmtree(cluster.data_directory)
    cluster.data_directory.mkdir()
    shutil.copy(secrets_path, cluster.data_directory)
    cluster.config_text = create_archive_config(tmp_path / "new-archive")
    cluster.start()
    cluster.stop()
    arguments = ["restore", "--backup", tmp_path / "backup", "--allow-lost-ledger"]
    get_json_output(*arguments, "--data-directory", cluster.data_directory)
    cluster.start()
    with cluster.create_client() as client:
        erasure_id = client.erase(["u0"]).id
        wait_until(lambda: client.get_erasure(erasure_id).state != "queued")
    pointers = [path.read_text() for path in tmp_path.glob("archive/*/*/settings/successor")]
    assert len(pointers) == 1 and str(tmp_path / "new-archive") in pointers[0]
