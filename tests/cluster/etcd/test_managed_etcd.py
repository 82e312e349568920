"""A managed etcd member that returns with an old, empty or damaged disk, on real etcd."""

import asyncio
import errno
import os
import shutil
import signal
from contextlib import suppress

import psutil
import pytest
from aetcd import rpc

from expunge.cluster.etcd import start_counters
from expunge.cluster.etcd.member import ManagedEtcd
from expunge.cluster.etcd.raft_log import read_log_position
from expunge.control.quorum.start_rule import LogPosition
from tests.support.disks import replace_directory
from tests.support.etcd_cluster import EtcdCluster, write_with_retries
from tests.support.waiting import WAIT_SECONDS, wait_until


@pytest.fixture
def cluster(tmp_path):
    with EtcdCluster(tmp_path / "data") as cluster:
        yield cluster


async def write_value(cluster, value):
    store = cluster.open_store()
    await write_with_retries(store, {"key": value})
    await store.close()


def get_wal_directory(cluster, index):
    return cluster.get_directory(index) / "etcd" / "member" / "wal"


async def read_member_ids(cluster):
    return [(await cluster.read_status(index)).header.member_id for index in range(3)]


async def assert_only_member_2_was_replaced(cluster, old_ids, expected_value):
    """Also check that the new member votes: the value stays readable without member 0."""
    new_ids = await read_member_ids(cluster)
    assert new_ids[:2] == old_ids[:2] and new_ids[2] != old_ids[2]
    cluster.stop(0)
    store = cluster.open_store(2)
    await write_with_retries(store, {"other": b""})
    assert await store.read(["key"]) == [expected_value]
    await store.close()


async def test_members_with_current_disks_keep_their_identity(cluster):
    await write_value(cluster, b"1")
    member_ids = await read_member_ids(cluster)
    old_pid = cluster.get_pid(1)
    cluster.signal_member(1, signal.SIGKILL)
    wait_until(lambda: cluster.get_pid(1) not in (None, old_pid))
    assert await read_member_ids(cluster) == member_ids
    cluster.stop()
    cluster.start(0, 1, trusts_disk=True)
    await write_value(cluster, b"2")
    cluster.start(2)
    assert await read_member_ids(cluster) == member_ids


async def test_log_position_equals_the_last_entry_and_skips_a_torn_one(cluster):
    await write_value(cluster, b"x" * 5000)
    await read_member_ids(cluster)
    wal_directory = get_wal_directory(cluster, 0)
    # A new cluster appends entries of its own, so the two are equal only once it is idle.
    async with asyncio.timeout(WAIT_SECONDS):
        while True:
            status = await cluster.read_status(0)
            if (position := read_log_position(wal_directory)) == (status.raftTerm, status.raftIndex):
                break
            await asyncio.sleep(0.1)
    cluster.stop(0)
    assert read_log_position(wal_directory) >= position
    (path,) = wal_directory.glob("*.wal")
    value_offset = path.read_bytes().index(b"x" * 5000)
    # A sector that was not written leaves the entry decodable, so only its checksum shows that etcd will drop it.
    with path.open("r+b") as file:
        file.seek((value_offset // 512 + 2) * 512)
        file.write(bytes(512))
    assert 0 < read_log_position(wal_directory).entry_index < status.raftIndex
    os.truncate(path, value_offset + 100)
    assert 0 < read_log_position(wal_directory).entry_index < status.raftIndex


async def test_empty_member_rejoins_twice(cluster):
    await write_value(cluster, b"1")
    member_ids = await read_member_ids(cluster)
    for _ in range(2):
        await read_member_ids(cluster)
        cluster.stop(2)
        shutil.rmtree(cluster.get_directory(2))
        cluster.start(2)
    await assert_only_member_2_was_replaced(cluster, member_ids, b"1")


async def test_copy_from_the_current_run_is_recognized(cluster, tmp_path):
    await write_value(cluster, b"1")
    member_ids = await read_member_ids(cluster)
    cluster.signal_member(2, signal.SIGSTOP)
    shutil.copytree(cluster.get_directory(2), tmp_path / "copy")
    cluster.signal_member(2, signal.SIGCONT)
    await write_value(cluster, b"2")
    cluster.stop(2)
    cluster.stop()
    replace_directory(cluster.get_directory(2), tmp_path / "copy")
    cluster.start()
    await assert_only_member_2_was_replaced(cluster, member_ids, b"2")


async def test_old_member_does_not_form_a_quorum_with_a_lagging_one(cluster, tmp_path):
    """Only members 0 and 2 have the write. If the old copy of 2 voted with 1, the write would be lost."""
    await write_value(cluster, b"1")
    member_ids = await read_member_ids(cluster)
    cluster.stop(2)
    shutil.copytree(cluster.get_directory(2), tmp_path / "copy")
    cluster.start(2)
    await cluster.read_status(2)
    cluster.stop(1)
    await write_value(cluster, b"2")
    cluster.stop()
    replace_directory(cluster.get_directory(2), tmp_path / "copy")
    cluster.start(1, 2, trusts_disk=True)
    wait_until(lambda: cluster.get_pid(1))
    await asyncio.sleep(2)
    assert cluster.get_pid(2) is None
    cluster.start(0)
    await assert_only_member_2_was_replaced(cluster, member_ids, b"2")


async def test_old_member_does_not_believe_a_peer_that_is_as_old(cluster, tmp_path):
    """Member 1 stops before the copy of 2 is made, so only member 0 knows that the copy is old."""
    await write_value(cluster, b"1")
    member_ids = await read_member_ids(cluster)
    cluster.stop(1)
    old_pid = cluster.get_pid(2)
    cluster.signal_member(2, signal.SIGSTOP)
    shutil.copytree(cluster.get_directory(2), tmp_path / "copy")
    cluster.signal_member(2, signal.SIGKILL)
    # Under the same supervisor, a member restarts with one peer.
    wait_until(lambda: cluster.get_pid(2) not in (None, old_pid))
    await write_value(cluster, b"2")
    cluster.stop()
    replace_directory(cluster.get_directory(2), tmp_path / "copy")
    cluster.start(1, trusts_disk=True)
    cluster.start(2)
    wait_until(lambda: cluster.get_pid(1))
    await asyncio.sleep(2)
    assert cluster.get_pid(2) is None
    cluster.start(0)
    await assert_only_member_2_was_replaced(cluster, member_ids, b"2")


async def test_copy_with_the_current_counter_does_not_outvote_the_member_with_the_write(cluster, tmp_path):
    """The copy of member 2 is from its last second, so only the Raft logs show that member 0 has a write."""
    await write_value(cluster, b"1")
    await read_member_ids(cluster)
    cluster.stop(1)
    member_directory = cluster.get_directory(2) / "etcd" / "member"
    cluster.signal_member(2, signal.SIGSTOP)
    shutil.copytree(member_directory, tmp_path / "copy")
    cluster.signal_member(2, signal.SIGCONT)
    await write_value(cluster, b"2")
    cluster.stop()
    replace_directory(member_directory, tmp_path / "copy")
    cluster.start(0, trusts_disk=True)
    cluster.start(2)
    cluster.signal_member(0, signal.SIGSTOP)
    cluster.start(1)
    wait_until(lambda: cluster.get_pid(1) or cluster.get_pid(2))
    await asyncio.sleep(4)
    cluster.signal_member(0, signal.SIGCONT)
    store = cluster.open_store(1)
    await write_with_retries(store, {"other": b""})
    assert await store.read(["key"]) == [b"2"]
    await store.close()
    await read_member_ids(cluster)


@pytest.mark.parametrize("stopped_indexes", [(2,), (0, 1, 2)])
async def test_copy_from_a_history_that_was_rolled_back_rejoins(cluster, tmp_path, stopped_indexes):
    """The copy of member 2 has started more often than its peers know, and its log has other entries than theirs."""
    await write_value(cluster, b"1")
    member_ids = await read_member_ids(cluster)
    cluster.stop()
    for index in range(3):
        shutil.copytree(cluster.get_directory(index), tmp_path / f"first-{index}")
    for _ in range(2):
        cluster.start()
        await write_value(cluster, b"rolled back")
        await read_member_ids(cluster)
        cluster.stop()
    shutil.copytree(cluster.get_directory(2), tmp_path / "second")
    for index in range(3):
        replace_directory(cluster.get_directory(index), tmp_path / f"first-{index}")
    cluster.start()
    await write_value(cluster, b"2")
    await read_member_ids(cluster)
    cluster.stop(*stopped_indexes)
    replace_directory(cluster.get_directory(2), tmp_path / "second")
    cluster.start(*stopped_indexes)
    await assert_only_member_2_was_replaced(cluster, member_ids, b"2")


async def test_empty_members_of_a_restore_start_after_the_first_has_a_log(cluster, monkeypatch):
    """`expunge node --restore` trusts the disk, which does not apply to an empty one."""
    await read_member_ids(cluster)
    cluster.stop()
    for index in range(3):
        shutil.rmtree(cluster.get_directory(index) / "etcd")
    wait_for_disk, wal_directory = ManagedEtcd._wait_until_disk_is_current, get_wal_directory(cluster, 0)

    async def wait_for_member_0(member):
        while member.settings.node.name != "node-0" and read_log_position(wal_directory) == LogPosition():
            await asyncio.sleep(0.05)
        return await wait_for_disk(member)

    monkeypatch.setattr(ManagedEtcd, "_wait_until_disk_is_current", wait_for_member_0)
    cluster.start(trusts_disk=True)
    assert len(set(await read_member_ids(cluster))) == 3


async def test_members_that_are_behind_restart_after_their_counter_writes_failed(cluster, monkeypatch):
    await write_value(cluster, b"1")
    leader_index = await cluster.find_leader_index()
    member = cluster.connect_to_member(leader_index)
    follower_indexes = [index for index in range(3) if index != leader_index]
    failed_paths = set()

    def fail_write(path, data):
        failed_paths.add(path)
        raise OSError(errno.ENOSPC, "No space left on device")

    with monkeypatch.context() as patch:
        patch.setattr(start_counters, "write_private_file", fail_write)
        async with member.channel:
            await member.kv.Range(rpc.RangeRequest(key=b"key"), timeout=WAIT_SECONDS)
            for index in follower_indexes:
                cluster.signal_member(index, signal.SIGKILL)
            # Only the leader's log gets this entry.
            with suppress(rpc.AioRpcError):
                await member.kv.Put(rpc.PutRequest(key=b"uncommitted"), timeout=1)
        cluster.signal_member(leader_index, signal.SIGKILL)
        wait_until(lambda: len(failed_paths) == 3)
    assert len(set(await read_member_ids(cluster))) == 3


@pytest.mark.parametrize("damage", ["missing", "old", "corrupt_log", "corrupt_database", "truncated_database"])
async def test_member_rejoins_when_etcd_refuses_its_data(cluster, tmp_path, damage):
    """The counter file stays current, so only etcd can notice."""
    await write_value(cluster, b"1")
    member_ids = await read_member_ids(cluster)
    member_directory = cluster.get_directory(2) / "etcd" / "member"
    cluster.stop(2)
    shutil.copytree(member_directory, tmp_path / "copy")
    cluster.start(2)
    await write_value(cluster, b"2")
    await cluster.read_status(2)
    cluster.stop(2)
    if damage == "missing":
        shutil.rmtree(member_directory)
    elif damage == "old":
        replace_directory(member_directory, tmp_path / "copy")
    elif damage == "truncated_database":
        os.truncate(member_directory / "snap" / "db", 8192)
    else:
        with next(member_directory.glob("wal/*.wal" if damage == "corrupt_log" else "snap/db")).open("r+b") as file:
            file.seek(100 if damage == "corrupt_log" else 0)
            file.write(b"\x55" * (200 if damage == "corrupt_log" else 8192))
    cluster.start(2)
    await assert_only_member_2_was_replaced(cluster, member_ids, b"2")


async def test_two_empty_members_do_not_found_a_new_cluster(cluster):
    await write_value(cluster, b"1")
    await read_member_ids(cluster)
    cluster.stop(1, 2, 0)
    for index in (1, 2):
        shutil.rmtree(cluster.get_directory(index))
    cluster.start(1, 2)
    await asyncio.sleep(3)
    cluster.start(0)
    wait_until(lambda: cluster.get_pid(0))
    await asyncio.sleep(1)
    assert (cluster.get_pid(1), cluster.get_pid(2)) == (None, None)


async def test_five_members_resume_with_one_absent_and_one_old(tmp_path):
    """Only members 0, 3 and 4 have the write. 4 stays off, and 3 returns with a copy from before it."""
    with EtcdCluster(tmp_path / "data", member_count=5) as cluster:
        await cluster.find_leader_index()
        cluster.stop(1, 2)
        cluster.signal_member(3, signal.SIGSTOP)
        shutil.copytree(cluster.get_directory(3), tmp_path / "copy")
        cluster.signal_member(3, signal.SIGCONT)
        await write_value(cluster, b"2")
        cluster.stop(3, 4, 0)
        replace_directory(cluster.get_directory(3), tmp_path / "copy")
        cluster.start(1, 2, 3)
        await asyncio.sleep(3)
        assert [cluster.get_pid(index) for index in (1, 2, 3)] == [None] * 3
        cluster.start(0)
        await cluster.read_status(3)
        store = cluster.open_store(3)
        await write_with_retries(store, {"other": b""})
        assert await store.read(["key"]) == [b"2"]
        await store.close()


async def test_copy_is_recognized_if_the_stop_interrupts_an_advance_of_the_counter(cluster, tmp_path, monkeypatch):
    exchange_counter, is_interrupting = start_counters.StartCounters.exchange_counter, False
    member_ids = await read_member_ids(cluster)

    async def exchange_or_block(counters, counter):
        nonlocal is_interrupting
        if not is_interrupting and counters._node.name == "node-2":
            is_interrupting = True
            await asyncio.Future()
        return await exchange_counter(counters, counter)

    monkeypatch.setattr(start_counters.StartCounters, "exchange_counter", exchange_or_block)
    wait_until(lambda: is_interrupting)
    cluster.signal_member(2, signal.SIGSTOP)
    shutil.copytree(cluster.get_directory(2), tmp_path / "copy")
    cluster.signal_member(2, signal.SIGCONT)
    await write_value(cluster, b"2")
    cluster.stop(2)
    cluster.stop()
    replace_directory(cluster.get_directory(2), tmp_path / "copy")
    cluster.start()
    await assert_only_member_2_was_replaced(cluster, member_ids, b"2")


def test_members_inherit_no_proxy_variable(tmp_path, monkeypatch):
    names = {"HTTPS_PROXY", "https_proxy", "HTTP_PROXY", "ALL_PROXY"}
    for name in names:
        monkeypatch.setenv(name, "http://127.0.0.1:0")
    with EtcdCluster(tmp_path / "data") as cluster:
        member = psutil.Process(wait_until(lambda: cluster.get_pid(0)))
        variable_names = set(wait_until(member.environ))
        assert not names & variable_names
