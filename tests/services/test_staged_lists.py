"""A ledger node builds a packed entry from the gateways' lists, and gets it from the leader if it cannot."""

import asyncio
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from expunge.data.tombstones.packing import MIN_PACKED_ID_COUNT, pack_tombstones
from expunge.errors import InvariantError
from expunge.formats import LedgerEntry, LedgerErasure, LedgerHead
from expunge.recovery.ledger_merge import compute_head
from expunge.services.ledger import staging
from expunge.storage.ledger.client import Ledger, create_entry_item, decode_entry, get_entry_head, get_parent_head
from expunge.storage.ledger.protocol import SelectTombstones, StageUserList, WriteLargeItem, WriteStagedEntry
from expunge.transport.frames import encode_body
from tests.support.store_cluster import read_entries, run_store_cluster
from tests.support.waiting import WAIT_SECONDS


def create_erasure(seed, id_count=MIN_PACKED_ID_COUNT, names_record=False):
    generator, words = np.random.default_rng(seed), np.zeros((id_count, 4), "<u8")
    words[:, :2] = generator.integers(2**63, size=(id_count, 2))
    words[-1, 3] = names_record
    shard_indexes = generator.integers(8, size=id_count).astype("<u2")
    return LedgerErasure(f"e{seed}", float(seed), words.tobytes(), shard_indexes.tobytes(), 900.0, reference="ticket")


def create_staged_list(erasure):
    return StageUserList(erasure.id, erasure.shard_indexes, pack_tombstones(erasure.tombstones))


LISTS = [create_erasure(0), create_erasure(1)]
ENTRY = LedgerEntry(2, 1, LedgerHead().digest, 1, b"key", [LISTS[0], create_erasure(2, 1), LISTS[1]], cutoff_day=7)


def test_only_long_lists_of_users_are_packed_and_every_entry_is_decoded_as_it_was():
    entry = replace(ENTRY, erasures=[*ENTRY.erasures, create_erasure(3, names_record=True)])
    item, plain_item = create_entry_item(entry), create_entry_item(replace(entry, format_version=1))
    assert len(plain_item.value) - len(item.value) == len(LISTS) * (16 * MIN_PACKED_ID_COUNT - 1)
    assert plain_item.value == msgspec.msgpack.encode(replace(entry, format_version=1))
    assert (decode_entry(item), get_parent_head(item)) == (entry, entry.parent_head)
    assert get_entry_head(item) == compute_head(entry)


def test_release_that_does_not_know_a_format_cannot_decode_it():
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(create_entry_item(ENTRY).value, type=LedgerEntry)
    with pytest.raises(InvariantError, match="format_version=3"):
        decode_entry(create_entry_item(replace(ENTRY, format_version=3)))


@pytest.mark.parametrize("second_list", ["early", "late", "missing", "different"])
async def test_node_gets_the_whole_entry_only_if_it_cannot_build_it(tmp_path, monkeypatch, second_list):
    monkeypatch.setattr(staging, "ARRIVAL_TIMEOUT_SECONDS", 0 if second_list == "missing" else WAIT_SECONDS)
    async with run_store_cluster(tmp_path) as cluster:
        gateway, sizes = cluster.open_ledger(0), {}
        first, second = map(create_staged_list, LISTS)

        async def call(host, port, request, timeout_seconds):
            sizes[type(request)] = sum(map(len, encode_body(request)))
            reply = asyncio.ensure_future(cluster.pool.call(host, port, request, WAIT_SECONDS))
            if second_list == "late":
                await asyncio.sleep(0.05)
                await gateway.stage_user_list(second)
            return await reply

        await gateway.stage_user_list(first)
        if second_list in ("early", "different"):
            user_hashes = second.user_hashes if second_list == "early" else first.user_hashes
            await gateway.stage_user_list(replace(second, user_hashes=user_hashes))
        head = await Ledger(SimpleNamespace(call=call), cluster.nodes[:1]).append_entry(ENTRY)
        assert sizes[WriteStagedEntry] < 1000
        assert (WriteLargeItem in sizes) == (second_list in ("missing", "different"))
        assert await read_entries(gateway, 0, head) == [ENTRY]
        (selected,) = (await gateway.select_tombstones(SelectTombstones(0, head, 3))).entries
        rows = np.frombuffer(LISTS[0].tombstones, "V32")[np.frombuffer(LISTS[0].shard_indexes, "<u2") == 3]
        assert selected.erasures[0].tombstones == rows.tobytes()


@pytest.mark.parametrize(
    ("limit_name", "limit"), [("MAX_STAGED_BYTES", 18 * MIN_PACKED_ID_COUNT), ("RETENTION_SECONDS", 1)]
)
async def test_oldest_list_is_dropped_at_each_limit(monkeypatch, limit_name, limit):
    lists, clock = staging.StagedLists(), SimpleNamespace(monotonic=lambda: 0)
    monkeypatch.setattr(staging, "time", clock)
    monkeypatch.setattr(staging, limit_name, limit)
    await lists.add_list(create_staged_list(LISTS[0]))
    clock.monotonic = lambda: 2
    await lists.add_list(create_staged_list(LISTS[1]))
    assert list(lists._lists) == [LISTS[1].id]
