"""A worker outlives restores, so it must never apply the tombstones of another chain."""

import pytest
from msgspec import msgpack

from expunge.data.keys import RestrictedKey, compute_key_fingerprint, derive_training_keys
from expunge.errors import InvariantError
from expunge.formats import TOMBSTONE_BYTES, LedgerEntry, LedgerErasure, LedgerHead
from expunge.services.worker.tombstones import MemoryTombstones
from expunge.storage.objects import compute_digest

KEY = bytes(32)
PAGE_ENTRY_COUNT = 2


class FakeRelay:
    def replace_chain(self, user_numbers):
        self.heads, self.values = [LedgerHead()], []
        for sequence, number in enumerate(user_numbers, 1):
            erasure = LedgerErasure(f"{number:032x}", 0, number.to_bytes(TOMBSTONE_BYTES, "little"), bytes(2))
            entry = LedgerEntry(1, sequence, self.heads[-1].digest, 1, compute_key_fingerprint(KEY), [erasure])
            self.values.append(msgpack.encode(entry))
            self.heads.append(LedgerHead(sequence, compute_digest(self.values[-1])))

    async def call(self, request):
        return self.values[request.after_sequence : request.head.sequence][::-1][:PAGE_ENTRY_COUNT]


@pytest.mark.parametrize("sequence", [4, 5, 6])
async def test_head_of_another_chain_is_refused(sequence):
    relay = FakeRelay()
    relay.replace_chain([1, 2, 3, 4, 5])
    tombstones = MemoryTombstones(relay, RestrictedKey(derive_training_keys(KEY)), [])
    counts = [(await tombstones.load_index(relay.heads[index])).tombstone_count for index in (0, 1, 5, 3)]
    assert counts == [0, 1, 5, 5]
    old_values = relay.values
    relay.replace_chain([1, 2, 3, 14, 15, 16])
    relay.values[4] = old_values[4]  # The ledger keeps the entries of an abandoned chain.
    with pytest.raises(InvariantError, match="diverged"):
        await tombstones.load_index(relay.heads[sequence])
