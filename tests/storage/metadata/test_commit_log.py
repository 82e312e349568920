"""The commit log on a metadata store whose replies can be lost."""

import random

import pytest

from expunge.control.state.write_batch import Changes
from expunge.errors import UnavailableError
from expunge.storage.compression import decompress_bytes
from expunge.storage.metadata.commit_log import (
    MAX_PART_BYTES,
    CommitLog,
    LeadershipLostError,
    read_heartbeat,
    read_position,
)


class FaultyStore:
    """`faults` holds the outcome of the next writes: "lost reply", "lost request", "crash" or None."""

    def __init__(self):
        self.values, self.faults, self.read_byte_count = {}, [], 0

    async def read(self, keys):
        return [self.values.get(key) for key in keys]

    async def read_range(self, start, end):
        items = sorted(item for item in self.values.items() if start <= item[0] < end)
        self.read_byte_count += sum(len(value) for _, value in items)
        return items

    async def compare_and_write(self, expected, writes, deleted_ranges=()):
        fault = self.faults.pop(0) if self.faults else None
        if fault == "crash":
            raise InterruptedError
        is_match = all(self.values.get(key) == value for key, value in expected.items())
        if is_match and fault != "lost request":
            kept = {
                key: value for key, value in self.values.items() if not any(a <= key < b for a, b in deleted_ranges)
            }
            self.values = {key: value for key, value in (kept | writes).items() if value is not None}
        if fault:
            raise UnavailableError(fault)
        return is_match


def create_incompressible_value(byte_count, seed=0):
    return random.Random(seed).randbytes(byte_count)


async def take_over(store, leader_id):
    log = CommitLog(store, await read_position(store))
    await log.take_over(leader_id)
    return log


@pytest.mark.parametrize("fault", ["lost reply", "lost request"])
async def test_timed_out_commit_lands_exactly_once(fault):
    store = FaultyStore()
    log = await take_over(store, b"first")
    store.faults = [fault]
    await log.commit(Changes({"key": b"value"}, {}))
    assert (await read_position(store)).commit_number == log.position.commit_number == 2
    assert (await take_over(store, b"second")).state == {"key": b"value"}


async def test_deposed_leader_commits_nothing():
    store = FaultyStore()
    log = await take_over(store, b"first")
    await take_over(store, b"second")
    values = dict(store.values)
    with pytest.raises(LeadershipLostError):
        await log.commit(Changes({"key": b"value"}, {"serving/key": b"value"}))
    assert store.values == values


async def test_entry_with_a_missing_last_part_is_discarded():
    store = FaultyStore()
    log = await take_over(store, b"first")
    await log.commit(Changes({"key": b"old"}, {}))
    store.faults = [None, None, "crash"]
    with pytest.raises(InterruptedError):
        await log.commit(Changes({"key": create_incompressible_value(3 * MAX_PART_BYTES)}, {}))
    assert (await take_over(store, b"second")).state == {"key": b"old"}


async def test_large_entry_with_repeated_values_needs_one_transaction():
    store = FaultyStore()
    log = await take_over(store, b"first")
    state = {f"result/{index}": create_incompressible_value(400, index // 20) for index in range(5000)}
    store.faults = [None, "crash"]
    await log.commit(Changes(state, {}))
    assert store.faults.pop() == "crash"
    assert (await take_over(store, b"second")).state == state


async def test_compactions_bound_the_stored_size_and_keep_the_state():
    store = FaultyStore()
    log = await take_over(store, b"first")
    await log.commit(Changes({"kept": b"1", "deleted": b"2"}, {}))
    for index in range(200):
        await log.commit(Changes({"large": create_incompressible_value(600_000, index), "deleted": None}, {}))
        assert sum(map(len, store.values.values())) < 4_000_000
    assert (await take_over(store, b"second")).state == {
        "kept": b"1",
        "large": create_incompressible_value(600_000, 199),
    }


async def test_no_commit_grows_with_the_state_and_a_standby_reads_only_new_entries():
    store = FaultyStore()
    log = await take_over(store, b"first")
    standby, stalled_standby = CommitLog(store, log.position), CommitLog(store, log.position)
    for index in range(1000):
        old_keys = set(store.values)
        changes = {
            f"key/{index % 100}": create_incompressible_value(50_000, index),
            f"{index}": b"",
            f"{index - 1}": None,
        }
        await log.commit(Changes(changes, {}))
        assert sum(len(store.values[key]) for key in store.values.keys() - old_keys) <= MAX_PART_BYTES
        standby.position, store.read_byte_count = log.position, 0
        await standby.read_state()
        assert standby.state == log.state and store.read_byte_count <= 2 * MAX_PART_BYTES
        if index == 50:
            stalled_standby.position = log.position
            await stalled_standby.read_state()
    assert sum(map(len, store.values.values())) < 5 * sum(map(len, log.state.values()))
    stalled_standby.position = log.position
    await stalled_standby.take_over(b"second")
    assert stalled_standby.state == log.state


async def test_each_part_of_a_large_entry_is_a_heartbeat():
    store = FaultyStore()
    log = await take_over(store, b"first")
    heartbeat, store.faults = await read_heartbeat(store), [None, "crash"]
    with pytest.raises(InterruptedError):
        await log.commit(Changes({"key": create_incompressible_value(2 * MAX_PART_BYTES)}, {}))
    assert await read_position(store) == heartbeat.position and await read_heartbeat(store) != heartbeat


async def test_only_one_of_two_concurrent_restores_writes_objects_and_commits():
    """Restores from one position choose the same epoch, and so the same object keys."""
    store = FaultyStore()
    await (await take_over(store, b"leader")).resign()
    first, second = [CommitLog(store, await read_position(store)) for _ in range(2)]
    await first.stop_serving()
    with pytest.raises(LeadershipLostError):
        await second.stop_serving()
    await CommitLog(store, await read_position(store)).stop_serving()
    with pytest.raises(LeadershipLostError):
        await first.replace_state(100, Changes({"key": b"value"}, {}))


def test_value_that_0_8_0_compressed_is_readable():
    """The fixture of format 7 has no entry or archive file that is large enough to be compressed."""
    stored = bytes.fromhex("000000000000025828b52ffd6058016d000030726573756c7401004f529522")
    assert decompress_bytes(stored) == b"result" * 100
