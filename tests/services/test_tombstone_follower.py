"""A node's processes share the old tombstones through files, and read only the recent ones from the ledger."""

import asyncio
import fcntl
import os
import random
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pyarrow as pa
import pytest
from msgspec.structs import replace

from expunge.catalog import MAX_SHARD_COUNT
from expunge.config import EnsembleConfig
from expunge.data.records.placement import compute_shard_indexes
from expunge.data.tombstones.index import TombstoneIndex, compute_user_hashes
from expunge.errors import UnavailableError
from expunge.formats import LedgerHead
from expunge.protocol import IngestAttempt, ShardSnapshot
from expunge.services import tombstone_follower
from expunge.services.ledger.entry_reads import EntryReads
from expunge.services.tombstone_follower import TombstoneFollower
from expunge.services.trainer.audit_ledger import AuditLedger
from expunge.storage.ledger import tombstone_files
from expunge.storage.ledger.client import Ledger, create_entry_item, get_entry_head, get_parent_head
from tests.support.in_memory_shard import create_ledger_entry
from tests.support.waiting import wait_until_async

KEY = bytes(range(32))
ENSEMBLE = EnsembleConfig(shard_count=2)
RECORDS = [(f"u{user_number}", f"r{record_number}") for user_number in range(400) for record_number in range(2)]
USER_HASHES = compute_user_hashes(pa.array([user_id for user_id, _ in RECORDS]), KEY)
RECORD_IDS = pa.array([record_id for _, record_id in RECORDS])
PAGE_ENTRY_COUNT = 7


class InMemoryLedger(Ledger):
    """Counts the entries that are read. `targets[s]` lists what the current chain's entry s + 1 erases."""

    def __init__(self):
        self.items, self.heads, self.entries, self.targets, self.read_count = {}, [LedgerHead()], [], [], 0
        self._random = random.Random(0)

    def append_entries(self, entry_count):
        for _ in range(entry_count):
            records = self._random.sample(RECORDS, self._random.randint(1, 3))
            self.targets.append([self._random.choice([record, record[0]]) for record in records])
            entry = create_ledger_entry(len(self.heads), {f"e{len(self.items)}": self.targets[-1]}, KEY, ENSEMBLE)
            self.entries.append(replace(entry, parent_digest=self.heads[-1].digest))
            item = create_entry_item(self.entries[-1])
            self.heads.append(get_entry_head(item))
            self.items[self.heads[-1]] = item
        return self.heads[-1]

    def truncate_chain(self, sequence):
        del self.heads[sequence + 1 :], self.entries[sequence:], self.targets[sequence:]

    async def read_ancestors(self, after_sequence, head):
        items = []
        while head.sequence > after_sequence and len(items) < PAGE_ENTRY_COUNT:
            items.append(self.items[head])
            head = get_parent_head(items[-1])
        self.read_count += len(items)
        return items

    async def select_tombstones(self, request):
        read_count = self.read_count
        reads = EntryReads(lambda read: self.read_ancestors(read.after_sequence, read.head))
        reply = await reads.select_tombstones(request)
        self.read_count = read_count
        return reply


@pytest.fixture
def ledger(monkeypatch):
    limits = {"MAX_PRIVATE_ENTRIES": 10, "MAX_DIRECT_ENTRIES": 20, "MAX_READ_BYTES": 2000, "FLUSH_DELAY_SECONDS": 0}
    for name, value in limits.items():
        monkeypatch.setattr(tombstone_follower, name, value)
    monkeypatch.setattr("expunge.data.tombstones.runs._MIN_RUN_TOMBSTONES", 4)
    return InMemoryLedger()


async def start_process(ledger, node_directory):
    """Return the index of a new process at the ledger's head."""
    ledger.read_count = 0
    return await TombstoneFollower(ledger, KEY, str(node_directory)).load_index(ledger.heads[-1])


def list_erased_rows(entry_targets):
    erased = {target for targets in entry_targets for target in targets}
    return [row for row, record in enumerate(RECORDS) if record in erased or record[0] in erased]


def check_index(index, ledger):
    assert index.sequence == len(ledger.targets)
    for sequence in {0, index.sequence // 3, index.sequence - 1, index.sequence}:
        expected_rows = list_erased_rows(ledger.targets[:sequence])
        assert index.match_records(USER_HASHES, RECORD_IDS, sequence).rows.tolist() == expected_rows
    erasures = [entry.erasures[0] for entry in ledger.entries]
    found_erasures = [index.find_erasure(f"e{number}") for number in range(len(ledger.items))]
    assert list(filter(None, found_erasures)) == erasures
    users = [{target if isinstance(target, str) else target[0] for target in targets} for targets in ledger.targets]
    after_sequence = index.sequence // 2
    for row in range(0, len(RECORDS), 9):
        is_named = [RECORDS[row][0] in user_ids for user_ids in users]
        expected_ids = [erasure.id for erasure, is_selected in zip(erasures, is_named, strict=True) if is_selected]
        assert index.find_erasure_ids(USER_HASHES[row].tobytes()) == expected_ids
        is_expected = any(is_named[after_sequence:-1])
        assert index.may_name_users(USER_HASHES[row, :1], after_sequence, index.sequence - 1) == is_expected
    single_run_index = TombstoneIndex(KEY)
    single_run_index.add_entries(ledger.entries)
    results, expected_results = (
        item.create_results(1, 5, index.sequence, [item.match_records(USER_HASHES, RECORD_IDS, index.sequence)], b"")
        for item in (index, single_run_index)
    )
    assert results == expected_results


def list_run_files(node_directory):
    return sorted(node_directory.glob("tombstones/*.run*"), key=lambda path: int(path.name.split("-")[0]))


async def test_new_process_reads_only_the_entries_that_no_file_holds(ledger, tmp_path):
    ledger.append_entries(200)
    check_index(await start_process(ledger, tmp_path), ledger)
    assert ledger.read_count == 200
    assert 1 <= len(list_run_files(tmp_path)) <= 3
    ledger.append_entries(3)
    check_index(await start_process(ledger, tmp_path), ledger)
    assert ledger.read_count == 3


async def test_running_processes_move_their_entries_to_files_and_old_indexes_stay_valid(ledger, tmp_path):
    followers = [TombstoneFollower(ledger, KEY, str(tmp_path)) for _ in range(2)]
    for _ in range(12):
        head = ledger.append_entries(11)
        indexes = [await follower.load_index(head) for follower in followers]
        await wait_until_async(lambda: all(follower._flush.done() for follower in followers))
        check_index(indexes[0], ledger)
    check_index(await followers[1].load_index(head), ledger)
    check_index(await start_process(ledger, tmp_path), ledger)
    assert ledger.read_count == 0
    assert len(list_run_files(tmp_path)) <= 3


@pytest.mark.parametrize("new_entry_count", [0, 5, 60])
async def test_entries_of_another_history_in_the_files_are_ignored(ledger, tmp_path, new_entry_count):
    ledger.append_entries(100)
    await start_process(ledger, tmp_path)
    ledger.truncate_chain(70)
    follower = TombstoneFollower(ledger, KEY, str(tmp_path))
    for entry_count in (new_entry_count, 2, 50):
        check_index(await follower.load_index(ledger.append_entries(entry_count)), ledger)


@pytest.mark.parametrize("damage", ["emptied", "truncated", "zeroed arrays"])
async def test_damaged_file_gives_no_wrong_answer_and_is_rebuilt(ledger, tmp_path, damage):
    head = ledger.append_entries(100)
    await start_process(ledger, tmp_path)
    path = list_run_files(tmp_path)[0]
    data = path.read_bytes()
    contents = {"emptied": b"", "truncated": data[:-100], "zeroed arrays": bytes(len(data) - 2000) + data[-2000:]}
    path.write_bytes(contents[damage])
    follower = TombstoneFollower(ledger, KEY, str(tmp_path))
    if damage == "zeroed arrays":
        with pytest.raises(UnavailableError):
            (await follower.load_index(head)).match_records(USER_HASHES, RECORD_IDS, head.sequence)
    check_index(await follower.load_index(head), ledger)


async def test_frozen_holder_of_the_lock_only_delays_other_processes(ledger, tmp_path, monkeypatch):
    monkeypatch.setattr(tombstone_follower, "LOCK_TIMEOUT_SECONDS", 0.1)
    ledger.append_entries(50)
    (tmp_path / "tombstones").mkdir()
    with (tmp_path / "tombstones" / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        check_index(await start_process(ledger, tmp_path), ledger)
    assert list_run_files(tmp_path)


async def test_full_disk_keeps_the_tombstones_in_memory(ledger, tmp_path, monkeypatch):
    monkeypatch.setattr(tombstone_files.shutil, "disk_usage", lambda path: SimpleNamespace(free=0))
    ledger.append_entries(50)
    check_index(await start_process(ledger, tmp_path), ledger)
    assert list_run_files(tmp_path) == []


@pytest.mark.parametrize("fill_byte", [0, 255])
async def test_damage_to_a_mapped_file_that_was_already_used_gives_no_wrong_answer(ledger, tmp_path, fill_byte):
    head = ledger.append_entries(100)
    follower, detected_count = TombstoneFollower(ledger, KEY, str(tmp_path)), 0
    await follower.load_index(head)
    for offset in range(0, list_run_files(tmp_path)[0].stat().st_size, 512):
        check_index(index := await follower.load_index(head), ledger)
        with list_run_files(tmp_path)[0].open("r+b") as file:
            old_data = os.pread(file.fileno(), 512, offset)
            os.pwrite(file.fileno(), bytes([fill_byte]) * len(old_data), offset)
            try:
                check_index(index, ledger)
            except UnavailableError:
                detected_count += 1
            else:
                os.pwrite(file.fileno(), old_data, offset)
    assert detected_count > 0


@pytest.mark.parametrize("new_entry_count", [0, 5, 30, 31, 60])
@pytest.mark.parametrize("has_directory", [True, False])
async def test_running_process_switches_to_the_chain_of_the_given_head(
    ledger, tmp_path, new_entry_count, has_directory
):
    follower = TombstoneFollower(ledger, KEY, str(tmp_path) if has_directory else None)
    for entry_count in (97, 3):
        await follower.load_index(ledger.append_entries(entry_count))
    ledger.truncate_chain(70)
    for entry_count in (new_entry_count, 2):
        index = await follower.load_index(ledger.append_entries(entry_count))
        erased_rows = index.match_records(USER_HASHES, RECORD_IDS, len(ledger.targets)).rows.tolist()
        assert erased_rows == list_erased_rows(ledger.targets)
        check_index(index, ledger)


async def test_entry_that_a_cache_has_changed_is_refused(ledger, tmp_path):
    head = ledger.append_entries(3)
    ledger.items[head] = replace(
        ledger.items[head], value=create_entry_item(replace(ledger.entries[-1], erasures=[])).value
    )
    with pytest.raises(UnavailableError, match="digest"):
        await start_process(ledger, tmp_path)


async def test_audit_reads_each_entry_once_and_switches_to_the_chain_of_the_given_head(ledger):
    audit_ledger = AuditLedger(ledger)
    table = pa.table({"user_id": [user_id for user_id, _ in RECORDS], "record_id": RECORD_IDS})
    # The sequence from which the chain continues, its new entries, and the entries that the audit must read.
    for fork_sequence, entry_count, read_count in [(0, 20, 20), (20, 3, 3), (10, 13, 23), (10, 20, 30), (0, 0, 0)]:
        ledger.truncate_chain(fork_sequence)
        head, ledger.read_count = ledger.append_entries(entry_count), 0
        tombstones = await audit_ledger.load_tombstones(head)
        assert (tombstones.head, ledger.read_count) == (head, read_count)
        for sequence in (head.sequence // 2, head.sequence):
            erased_rows = tombstones.create_erased_mask(table, KEY, sequence).nonzero()[0].tolist()
            assert erased_rows == list_erased_rows(ledger.targets[:sequence])


def create_snapshot(ledger, shard_index, large_entry_sequence):
    head = ledger.heads[-1]
    return ShardSnapshot(shard_index, None, [], 0, head.sequence, head, None, large_entry_sequence=large_entry_sequence)


def check_shard_index(index, ledger, shard_index):
    """The shard's records have the matches and the results that the whole index gives them."""
    whole_index = TombstoneIndex(KEY)
    whole_index.add_entries(ledger.entries, ledger.heads[-1].digest)
    (rows,) = (compute_shard_indexes(pa.array([user_id for user_id, _ in RECORDS]), ENSEMBLE) == shard_index).nonzero()
    assert index.head == ledger.heads[-1]
    for sequence in range(index.sequence + 1):
        outcomes = []
        for item in (index, whole_index):
            matches = item.match_records(USER_HASHES[rows], RECORD_IDS.take(rows), sequence)
            results = item.create_results(shard_index, sequence // 2, sequence, [matches], b"")
            is_named = item.may_name_users(USER_HASHES[rows[:40], 0], sequence // 2, sequence)
            outcomes.append((rows[matches.rows].tolist(), results, is_named))
        assert outcomes[0] == outcomes[1]
        assert set(outcomes[0][0]) == set(list_erased_rows(ledger.targets[:sequence])).intersection(rows)


@pytest.mark.parametrize("has_directory", [True, False])
async def test_jobs_read_only_their_shards_of_a_wave_and_the_node_reads_it_once(
    ledger, tmp_path, monkeypatch, has_directory
):
    is_flush_due, flush_entries = asyncio.Event(), TombstoneFollower._flush_entries

    async def flush_when_due(follower):
        await is_flush_due.wait()
        await flush_entries(follower)

    monkeypatch.setattr(TombstoneFollower, "_flush_entries", flush_when_due)
    followers = [TombstoneFollower(ledger, KEY, str(tmp_path) if has_directory else None) for _ in range(4)]
    for follower in followers:
        await follower.load_index(ledger.heads[-1] if len(ledger.heads) > 1 else ledger.append_entries(3))
    ledger.read_count, _ = 0, ledger.append_entries(15)
    for number, follower in enumerate(followers):
        check_shard_index(await follower.load_shard_index(create_snapshot(ledger, number % 2, 9)), ledger, number % 2)
    assert ledger.read_count == 0

    is_flush_due.set()
    await asyncio.gather(*(follower._flush for follower in followers))
    for follower in followers:
        check_index(await follower.load_shard_index(create_snapshot(ledger, 0, 9)), ledger)
    assert ledger.read_count == (3 + 15 if has_directory else 15 * len(followers))


@pytest.mark.parametrize("case", ["another ensemble", "another chain", "sequence of a lost chain"])
async def test_job_reads_whole_entries_where_its_shards_part_is_not_sufficient(ledger, case):
    follower = TombstoneFollower(ledger, KEY, None)
    await follower.load_index(ledger.append_entries(8))
    ledger.truncate_chain(5 if case == "another chain" else 8)
    ledger.append_entries(7)
    shard_index = MAX_SHARD_COUNT if case == "another ensemble" else 0
    snapshot = create_snapshot(ledger, shard_index, 99 if case == "sequence of a lost chain" else 10)
    check_index(await follower.load_shard_index(snapshot), ledger)


async def test_ingest_reads_only_its_users_of_a_wave(ledger, monkeypatch):
    monkeypatch.setattr(tombstone_follower, "FLUSH_DELAY_SECONDS", 600)
    follower = TombstoneFollower(ledger, KEY, None)
    await follower.load_index(ledger.append_entries(40))
    ledger.read_count, head = 0, ledger.append_entries(20)
    attempt, matched_rows = IngestAttempt(1, head, [], None, large_entry_sequence=50), []
    for start in range(0, len(RECORDS), 100):
        rows = slice(start, start + 100)
        index = await follower.load_user_index(attempt, pa.chunked_array([[user_id for user_id, _ in RECORDS[rows]]]))
        assert index.head == head
        assert index.runs[-1].header.tombstone_count < sum(map(len, ledger.targets[40:])) / 2
        matched_rows += (start + index.match_records(USER_HASHES[rows], RECORD_IDS[rows], head.sequence).rows).tolist()
    assert (matched_rows, ledger.read_count) == (list_erased_rows(ledger.targets), 0)
    follower._flush.cancel()


async def test_starting_processes_of_a_node_read_the_missing_entries_once(ledger, tmp_path):
    leader = SimpleNamespace(call=AsyncMock(return_value=ledger.append_entries(6)))
    await asyncio.gather(*(TombstoneFollower(ledger, KEY, str(tmp_path)).catch_up(leader) for _ in range(4)))
    assert ledger.read_count == 6


@pytest.mark.parametrize("known_count", [0, 1], ids=["first entries", "later entries"])
async def test_wave_for_an_unlisted_shard_is_shared_through_files_at_once(ledger, tmp_path, monkeypatch, known_count):
    monkeypatch.setattr(tombstone_follower, "MAX_UNMERGED_TOMBSTONES", 8)
    monkeypatch.setattr(tombstone_follower, "MAX_PRIVATE_ENTRIES", 100)
    follower = TombstoneFollower(ledger, KEY, str(tmp_path))
    await follower.load_index(ledger.append_entries(known_count))
    index = await follower.load_index(ledger.append_entries(15))
    assert index.head == ledger.heads[-1]
    assert all(map(tombstone_files.is_run_mapped, follower.runs))
    await start_process(ledger, tmp_path)
    assert ledger.read_count == 0
