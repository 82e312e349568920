"""A node that was absent during a rollback starts again, with the quorum of the abandoned history."""

import re
import shutil
from contextlib import ExitStack

import pytest

from expunge.errors import ExpungeError
from expunge.storage.quorum_view import QUORUM_FILE_NAME, read_quorum_file
from tests.support.commands import get_json_output
from tests.support.disks import replace_directory
from tests.support.restores import start_etcd
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet, count_suppressed_records


@pytest.fixture
def nodes(tmp_path):
    with ExitStack() as resources:
        yield NodeSet(tmp_path, resources)


def read_member_names(nodes, name):
    content = read_quorum_file(nodes.directory / name / QUORUM_FILE_NAME)
    return "".join(sorted(node.name for node in content.quorum.members))


def erase_user(nodes, user_id):
    with nodes.create_client() as client:
        client.erase([user_id])


def change_quorum(nodes, action, name):
    with nodes.create_client() as client:
        wait_until(lambda: name in [node.name for node in client.get_status().nodes])
    nodes.run_command("quorum", action, name)


def take_snapshots(nodes, running_names, names):
    erase_user(nodes, "u0")
    nodes.stop_nodes(running_names)
    for name in names:
        shutil.copytree(nodes.directory / name, nodes.directory / f"snapshot-{name}")


def roll_back_nodes(nodes, running_names, names):
    erase_user(nodes, "u1")
    nodes.stop_nodes(running_names)
    for name in names:
        replace_directory(nodes.directory / name, nodes.directory / f"snapshot-{name}")


def abandon_changes(nodes, added_names, removed_names):
    """Leave a, b and c stopped at a snapshot from before the changes."""
    all_names = "abc" + added_names
    nodes.start_nodes("abc", "abc")
    take_snapshots(nodes, "abc", "abc")
    nodes.start_nodes(all_names, all_names)
    for action, names in (("add", added_names), ("remove", removed_names)):
        for name in names:
            change_quorum(nodes, action, name)
    roll_back_nodes(nodes, all_names, "abc")


def wait_for_controller_log(nodes, pattern):
    log_paths = [nodes.directory / name / name / "logs" / "controller.log" for name in "abc"]
    return wait_until(lambda: re.search(pattern, "".join(path.read_text() for path in log_paths))).group()


def check_returning_nodes(nodes, names, listed_names, expected_names, *flags):
    nodes.launch_nodes(names, listed_names, *flags)
    wait_until(lambda: len({read_member_names(nodes, name) for name in listed_names}) == 1)
    assert read_member_names(nodes, "c") == expected_names, "c has adopted the record of the abandoned history"
    wait_until(lambda: all(map(nodes.is_listening, names)))


@pytest.mark.parametrize(("added_names", "removed_names"), [("d", ""), ("de", "ab")])
def test_member_that_was_added_after_the_snapshot_leaves_the_recovered_quorum_intact(nodes, added_names, removed_names):
    abandon_changes(nodes, added_names, removed_names)
    all_names = "abc" + added_names
    nodes.start_nodes("abc", all_names)
    if removed_names:  # Most of the last members are absent, and could still run the cluster.
        wait_for_controller_log(nodes, "which may still run it")
        nodes.stop_nodes("abc")
        nodes.start_nodes("abc", all_names, "--moved")
        wait_for_controller_log(nodes, "has recovered in epoch")
    erase_user(nodes, "u2")
    check_returning_nodes(nodes, added_names, all_names, "abc")
    change_quorum(nodes, "add", "d")
    nodes.stop_nodes("a")
    assert [count_suppressed_records(nodes, user_id) for user_id in ("u1", "u2")] == [1, 1]


def test_rollback_needs_no_declared_move_once_the_last_members_start(nodes):
    abandon_changes(nodes, "de", "ab")
    nodes.start_nodes("abc", "abcde")
    wait_for_controller_log(nodes, "which may still run it")
    check_returning_nodes(nodes, "de", "abcde", "abc")
    # A recovery that has listed the later objects of d or e requires a restore.
    if wait_for_controller_log(nodes, "has recovered in epoch|kept later objects") == "kept later objects":
        nodes.stop_nodes("abcde")
        nodes.start_nodes("abcde", "abcde", "--restore")
        get_json_output("restore", "--from-disks", "--config", nodes.directory / "c.toml")
        nodes.stop_nodes("abcde")
        nodes.start_nodes("abcde", "abcde")
    assert count_suppressed_records(nodes, "u1") == 1
    erase_user(nodes, "u2")
    assert read_member_names(nodes, "c") == "abc"
    change_quorum(nodes, "add", "d")
    nodes.stop_nodes("a")
    assert [count_suppressed_records(nodes, user_id) for user_id in ("u1", "u2")] == [1, 1]


def test_abandoned_member_changes_no_quorum_of_a_restore(nodes):
    abandon_changes(nodes, "d", "a")
    nodes.start_nodes("abc", "abcd", "--restore")
    check_returning_nodes(nodes, "d", "abcd", "abc", "--restore")
    get_json_output("restore", "--from-disks", "--config", nodes.directory / "c.toml")
    nodes.stop_nodes("abcd")
    nodes.start_nodes("abcd", "abcd")
    assert count_suppressed_records(nodes, "u1") == 1
    assert read_member_names(nodes, "c") == "abc"


def test_quorum_resume_beside_an_abandoned_member_uses_the_recovered_quorum(nodes):
    abandon_changes(nodes, "d", "a")
    nodes.start_nodes("abc", "abcd")
    erase_user(nodes, "u2")
    nodes.stop_nodes("abc")
    nodes.launch_nodes("dac", "abcd")
    wait_until(lambda: len({read_member_names(nodes, name) for name in "acd"}) == 1)
    assert read_member_names(nodes, "c") == "abc"
    wait_until(lambda: all("is waiting" in nodes.read_log(name) for name in "ac"))
    nodes.run_command("quorum", "resume")
    assert count_suppressed_records(nodes, "u2") == 1


def test_member_that_was_removed_after_the_snapshot_rejoins_the_recovered_quorum(nodes):
    nodes.start_nodes("abcd", "abcd")
    change_quorum(nodes, "add", "d")
    take_snapshots(nodes, "abcd", "abc")
    nodes.start_nodes("abcd", "abcd")
    change_quorum(nodes, "remove", "d")
    roll_back_nodes(nodes, "abcd", "abc")
    # A recovery waits for each listed node, and the later objects or ledger of d would then require a restore.
    nodes.start_nodes("abc", "abc")
    erase_user(nodes, "u3")
    check_returning_nodes(nodes, "d", "abcd", "abcd")
    erase_user(nodes, "u2")
    nodes.stop_nodes("a")
    assert [count_suppressed_records(nodes, user_id) for user_id in ("u0", "u1", "u2", "u3")] == [1, 1, 1, 1]


def test_member_that_was_removed_after_the_snapshot_starts_during_the_recovery(nodes):
    def read_history_number(name):
        return read_quorum_file(nodes.directory / name / QUORUM_FILE_NAME).quorum.history_number

    def get_problem_code():
        with nodes.create_client(timeout_seconds=2) as client:
            try:
                client.get_status()
            except ExpungeError as error:
                return error.code

    nodes.start_nodes("abcd", "abcd")
    change_quorum(nodes, "add", "d")
    take_snapshots(nodes, "abcd", "abc")
    nodes.start_nodes("abcd", "abcd")
    change_quorum(nodes, "remove", "d")
    roll_back_nodes(nodes, "abcd", "abc")
    nodes.start_nodes("abc", "abcd")
    wait_until(lambda: min(map(read_history_number, "abc")) > read_history_number("d"))
    check_returning_nodes(nodes, "d", "abcd", "abcd")
    if "metadata_rolled_back" in wait_until(lambda: {get_problem_code()} & {None, "metadata_rolled_back"}):
        return  # The recovery has read the later disk of d, so it requires a restore.
    erase_user(nodes, "u2")
    nodes.stop_nodes("a")
    assert [count_suppressed_records(nodes, user_id) for user_id in ("u0", "u1", "u2")] == [1, 1, 1]


def test_recovered_quorum_stays_intact_on_an_existing_etcd_that_was_rolled_back_too(nodes, tmp_path):
    def use_etcd(directory_name, resources):
        url = start_etcd(tmp_path / directory_name, resources)
        nodes.cluster_keys = f'ledger_archive = "archive"\netcd_endpoints = ["{url}"]\n'

    with ExitStack() as resources:
        use_etcd("etcd", resources)
        nodes.start_nodes("abc", "abc")
        take_snapshots(nodes, "abc", "abc")
        shutil.copytree(tmp_path / "etcd", tmp_path / "snapshot-etcd")
        nodes.start_nodes("abcd", "abcd")
        change_quorum(nodes, "add", "d")
        roll_back_nodes(nodes, "abcd", "abc")
        use_etcd("snapshot-etcd", resources)
        nodes.start_nodes("abc", "abcd")
        erase_user(nodes, "u2")
        check_returning_nodes(nodes, "d", "abcd", "abc")
        assert count_suppressed_records(nodes, "u1") == 1
