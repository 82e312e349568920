"""No controller gets a state that differs from the committed one, whatever one replica of the log holds."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec import msgpack

from expunge.config import ProcessSettings
from expunge.control.state.write_batch import Changes
from expunge.errors import RolledBackError, UnavailableError
from expunge.services.controller import server
from expunge.storage.metadata.commit_log import (
    COMMIT_NUMBER_KEY,
    LEADER_KEY,
    LOG_START_KEY,
    CommitLog,
    LeadershipLostError,
    confirm_position,
    read_position,
)
from tests.storage.metadata.test_commit_log import FaultyStore, take_over
from tests.support.etcd_cluster import EtcdCluster, write_with_retries
from tests.support.fake_serving import SECRETS, create_config
from tests.support.waiting import WAIT_SECONDS

COMMITS = [{"shard/3": b"shard-3/7-manifest", "batch/1": b"1"}, {"batch/1": None}, {"batch/2": b"2"}]
EXPECTED_STATE = {"shard/3": b"shard-3/7-manifest", "batch/2": b"2"}


class ReplicatedStore(FaultyStore):
    """Reads `values`, and has `other_replicas` too."""

    def __init__(self, values, other_replicas):
        super().__init__()
        self.values, self._other_replicas = values, other_replicas

    def open_replicas(self):
        return contextlib.nullcontext([self, *self._other_replicas])


async def write_log(store):
    log = await take_over(store, b"first")
    for state in COMMITS:
        await log.commit(Changes(state, {}))
    return store


@contextlib.asynccontextmanager
async def open_etcd_store(cluster):
    try:
        yield (store := cluster.open_store())
    finally:
        await store.close()


def iterate_corrupt_copies(values):
    """Yield `values` without each key of the log, and with each bit of that key or of its value flipped."""
    for key in values.keys() - {LEADER_KEY, COMMIT_NUMBER_KEY}:
        others = {other_key: value for other_key, value in values.items() if other_key != key}
        yield others
        for bit_index in range(8 * (len(key) + len(values[key]))):
            data = bytearray(key.encode() + values[key])
            data[bit_index // 8] ^= 1 << bit_index % 8
            yield others | {data[: len(key)].decode(errors="replace"): bytes(data[len(key) :])}


async def test_each_flipped_bit_and_missing_entry_is_read_from_another_replica():
    valid_store = await write_log(FaultyStore())
    for values in iterate_corrupt_copies(valid_store.values):
        log = CommitLog(ReplicatedStore(values, [valid_store] * 2), await read_position(valid_store))
        replayed = {key: value for changes in await log.read_state() for key, value in changes.items()}
        assert log.state == {key: value for key, value in replayed.items() if value is not None} == EXPECTED_STATE


async def test_standby_learns_of_a_deletion_that_precedes_a_corrupt_entry():
    leader = await take_over(valid_store := FaultyStore(), b"first")
    await leader.commit(Changes({"deleted": b"1"}, {}))
    standby = CommitLog(store := ReplicatedStore(dict(valid_store.values), []), leader.position)
    await standby.read_state()
    for state in ({"deleted": None}, {"key": b"valid"}):
        await leader.commit(Changes(state, {}))
    store.values = {key: value.replace(b"valid", b"walid") for key, value in valid_store.values.items()}
    standby.position = leader.position
    with pytest.raises(RolledBackError, match="restore --from-disks"):
        await standby.read_state()
    await leader.replace_state(100, Changes({"key": b"restored"}, {}))
    store.values, standby.position = valid_store.values, leader.position
    assert await standby.read_state() == [{"deleted": None}, {"key": b"restored"}]


async def test_leader_rewrites_a_log_that_has_a_corrupt_replica():
    valid_store = await write_log(FaultyStore())
    values = {key: value.replace(b"shard-3", b"rhard-3") for key, value in valid_store.values.items()}
    log = await take_over(store := ReplicatedStore(values, [valid_store] * 2), b"second")
    await log.commit(Changes(COMMITS[-1], {}))
    assert (await take_over(ReplicatedStore(store.values, []), b"third")).state == EXPECTED_STATE


async def test_entry_of_an_earlier_release_is_read_and_is_verified_after_a_takeover():
    entry_key = f"{LOG_START_KEY}{1:016x}/0000"
    store = ReplicatedStore({COMMIT_NUMBER_KEY: b"1", entry_key: msgpack.encode(EXPECTED_STATE)}, [])
    assert (await take_over(store, b"first")).state == EXPECTED_STATE
    store.values[entry_key] = store.values[entry_key].replace(b"shard-3", b"rhard-3")
    with pytest.raises(RolledBackError, match="corrupt"):
        await take_over(store, b"second")


async def test_log_that_an_earlier_release_has_restored_is_read():
    store = ReplicatedStore((await write_log(FaultyStore())).values, [])
    store.values = {key: value for key, value in store.values.items() if not key.startswith(LOG_START_KEY)}
    store.values |= {COMMIT_NUMBER_KEY: b"100", f"{LOG_START_KEY}{100:016x}/0000": msgpack.encode({"key": b"restored"})}
    assert (await take_over(store, b"second")).state == {"key": b"restored"}


@pytest.mark.parametrize("damaged_values", [{COMMIT_NUMBER_KEY: b"6"}, {LEADER_KEY: b"node-0/girst"}])
async def test_neither_a_term_nor_a_restore_starts_at_a_damaged_position(damaged_values, tmp_path, monkeypatch):
    valid_store = await write_log(FaultyStore())
    valid_store.values[LEADER_KEY] = b"node-0/first"
    store = ReplicatedStore(valid_store.values | damaged_values, [valid_store] * 2)
    monkeypatch.setattr(server, "open_metadata_store", lambda _: store)
    monkeypatch.setattr(server, "Ledger", lambda *_: Mock(read_watermark=AsyncMock(return_value=(0, 0))))
    monkeypatch.setattr(server, "Leadership", Mock(side_effect=AssertionError("the controller leads")))
    monkeypatch.setattr(server.Standby, "_decode_entries", Mock())
    config = create_config()
    settings = ProcessSettings(
        role="controller",
        node=config.cluster.nodes[0],
        node_directory=str(tmp_path),
        config=config,
        secrets=SECRETS,
        default_ledger_archive=str(tmp_path / "archive"),
    )
    controller = server.Controller(settings, Mock())
    controller._guard.is_at_rest = False
    with pytest.raises(LeadershipLostError):
        await controller._run_term()
    with pytest.raises(LeadershipLostError):
        await CommitLog(store, await read_position(store)).depose_leader()
    assert store.values == valid_store.values | damaged_values


async def test_position_is_confirmed_despite_a_damaged_or_unavailable_replica():
    valid_store = await write_log(FaultyStore())
    damaged_store = ReplicatedStore(valid_store.values | {COMMIT_NUMBER_KEY: b"6"}, [valid_store] * 2)
    unavailable_store = Mock(read=AsyncMock(side_effect=UnavailableError("no answer")))
    for store in (damaged_store, ReplicatedStore(valid_store.values, [unavailable_store])):
        await confirm_position(store, await read_position(valid_store))
    with pytest.raises(LeadershipLostError):
        store = ReplicatedStore(valid_store.values, [unavailable_store, damaged_store])
        await confirm_position(store, await read_position(valid_store))


async def test_invalid_commit_number_on_one_of_several_replicas_requires_no_restore():
    with pytest.raises(UnavailableError, match="one member") as error:
        await read_position(ReplicatedStore({COMMIT_NUMBER_KEY: b"w1"}, [FaultyStore()] * 2))
    assert not isinstance(error.value, RolledBackError)


@pytest.mark.parametrize("has_later_write", [False, True])
async def test_etcd_member_with_a_damaged_value_is_replaced(tmp_path, has_later_write):
    expected_value = b"later" if has_later_write else b"valid-value"
    with EtcdCluster(tmp_path) as cluster:
        async with open_etcd_store(cluster) as store:
            await write_with_retries(store, {"serving/key": b"valid-value"})
        member_ids = [(await cluster.read_status(index)).header.member_id for index in range(3)]
        cluster.stop(0)
        path = cluster.get_directory(0) / "etcd" / "member" / "snap" / "db"
        assert b"valid-value" in path.read_bytes()
        path.write_bytes(path.read_bytes().replace(b"valid-value", b"walid-value"))
        async with open_etcd_store(cluster) as store, store.open_replicas() as replicas:
            # The damaged member's comparison will fail. False means that an earlier attempt has landed.
            while has_later_write:
                with contextlib.suppress(UnavailableError):
                    await store.compare_and_write({"serving/key": b"valid-value"}, {"serving/key": expected_value})
                    break
            cluster.start(0)
            values, end_time = None, asyncio.get_running_loop().time() + WAIT_SECONDS
            while values != [expected_value] and asyncio.get_running_loop().time() < end_time:
                await asyncio.sleep(0.2)
                with contextlib.suppress(UnavailableError):
                    values = await replicas[0].read(["serving/key"])
        assert values == [expected_value]
        assert [(await cluster.read_status(index)).header.member_id for index in (1, 2)] == member_ids[1:]


async def test_flipped_bit_in_the_file_of_an_etcd_member_is_not_used(tmp_path):
    with EtcdCluster(tmp_path) as cluster:
        async with open_etcd_store(cluster) as store:
            await write_with_retries(store, {"key": b"1"})
            await write_log(store)
        await cluster.read_status(0)
        cluster.stop(0)
        path = cluster.get_directory(0) / "etcd" / "member" / "snap" / "db"
        assert b"shard-3" in path.read_bytes()
        path.write_bytes(path.read_bytes().replace(b"shard-3", b"rhard-3"))
        cluster.start(0)
        await cluster.read_status(0)
        # A new store prefers member 0, but its reads are hedged.
        for _ in range(10):
            async with open_etcd_store(cluster) as store:
                log = CommitLog(store, await read_position(store))
                await log.read_state()
                assert log.state == EXPECTED_STATE
