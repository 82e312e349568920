"""Lets requests name a set of voters by a digest and a difference, and divides such a set among the nodes.

At 1,024 shards a list of the voters is as large as a stripe. The digest of a set is the sum of its voters' hashes, so
both it and the division follow from those of the preceding set, at a cost that depends only on the changed voters.
"""

import asyncio
import contextlib
import functools
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple, TypeVar

from blake3 import blake3
from msgspec import msgpack

from expunge.catalog import MAX_SHARD_COUNT
from expunge.control.replicas import ReplicaLayout, get_placement_group
from expunge.errors import InvalidInputError
from expunge.formats import Voter
from expunge.services.sums.protocol import UnknownVotersError, VoterDelta, VoterSet
from expunge.services.sums.reducer_client import ReducerClient
from expunge.services.sums.stripes import add_voter_checksums

Key = TypeVar("Key")

MAX_KNOWN_SET_COUNT = 16
# The predictors ask for a sum at about the same time. A request by digest waits this long for this node's.
MAX_WAIT_SECONDS = 0.02
# The first caller then sends its delta, which in a wave is as large as three stripes. The others wait for that.
MAX_FOLLOWER_WAIT_SECONDS = 0.1
_DIGEST_BYTES = 32


class NamedVoters(NamedTuple):
    voters: VoterSet
    # Empty for the empty set.
    digest: bytes
    # The result of `add_voter_checksums`.
    checksum: int | None

    def apply_changes(self, added: VoterSet, removed: VoterSet) -> "NamedVoters":
        """`removed` are among the voters, and `added` are not."""
        voters = (self.voters - removed) | added
        digest = _encode_digest(int.from_bytes(self.digest) + _add_hashes(added) - _add_hashes(removed))
        added_checksum, removed_checksum = add_voter_checksums(added), add_voter_checksums(removed)
        if self.checksum is None or added_checksum is None or removed_checksum is None:
            return NamedVoters(voters, digest, add_voter_checksums(voters))
        return NamedVoters(voters, digest, self.checksum + added_checksum - removed_checksum)


NO_VOTERS = NamedVoters(frozenset(), b"", 0)


@functools.lru_cache(maxsize=4 * MAX_SHARD_COUNT)
def _hash_voter(voter: Voter) -> int:
    """A voter is added to the whole set and to its owner's, and later removed from both."""
    reference = voter.reference
    return int.from_bytes(
        blake3(msgpack.encode((reference.key, reference.digest, reference.node, voter.checksum))).digest()
    )


def _add_hashes(voters: VoterSet) -> int:
    return sum(map(_hash_voter, voters))


def _encode_digest(total: int) -> bytes:
    return (total % (1 << 8 * _DIGEST_BYTES)).to_bytes(_DIGEST_BYTES).lstrip(b"\0")


def _join_voters(disjoint_sets: list[NamedVoters]) -> NamedVoters:
    digest = _encode_digest(sum(int.from_bytes(item.digest) for item in disjoint_sets))
    checksums = [item.checksum for item in disjoint_sets if item.checksum is not None]
    checksum = sum(checksums) if len(checksums) == len(disjoint_sets) else None
    return NamedVoters(frozenset().union(*(item.voters for item in disjoint_sets)), digest, checksum)


class KnownVoters:
    def __init__(self) -> None:
        # By digest, oldest first. Each has the delta by which this reducer learned it.
        self._sets: dict[bytes, tuple[NamedVoters, VoterDelta]] = {}
        self._has_changed = asyncio.Event()
        self._awaited_digest = b""

    def resolve_delta(self, delta: VoterDelta) -> NamedVoters:
        """Return the one instance of equal sets, so that comparing them costs nothing. Raises UnknownVotersError."""
        if known := next((named for named, known_delta in self._sets.values() if known_delta == delta), None):
            return self._add_voters(known, delta)
        if delta.base_digest and delta.base_digest not in self._sets:
            raise UnknownVotersError(f"no voters have the digest {delta.base_digest.hex()}")
        base = self._sets[delta.base_digest][0] if delta.base_digest else NO_VOTERS
        if not delta.added and not delta.removed:
            return base
        named = base.apply_changes(delta.added, delta.removed)
        expected_count = len(base.voters) - len(delta.removed) + len(delta.added)
        # The count shows whether all removed voters were in the base, without comparing them again.
        if len(named.voters) != expected_count or not delta.added.isdisjoint(base.voters):
            raise InvalidInputError(f"a delta does not apply to the voters with the digest {delta.base_digest.hex()}")
        return self._add_voters(named, delta)

    async def wait_for_voters(self, delta: VoterDelta) -> NamedVoters:
        """Like `resolve_delta`, after waiting briefly for an unknown base."""
        if delta.base_digest and delta.base_digest not in self._sets:
            is_follower, self._awaited_digest = delta.base_digest == self._awaited_digest, delta.base_digest
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(MAX_FOLLOWER_WAIT_SECONDS if is_follower else MAX_WAIT_SECONDS):
                    while delta.base_digest not in self._sets:
                        await self._has_changed.wait()
        return self.resolve_delta(delta)

    def list_deltas(self, named: NamedVoters) -> list[VoterDelta]:
        """Return the names of `named` to try on another reducer, the shortest first. The last one needs no base."""
        _, delta = self._sets.get(named.digest, (None, VoterDelta()))
        return [VoterDelta(named.digest), *([delta] if delta.base_digest else []), VoterDelta(added=named.voters)]

    def _add_voters(self, named: NamedVoters, delta: VoterDelta) -> NamedVoters:
        entry = self._sets.pop(named.digest, (named, delta))
        self._sets = dict([*self._sets.items(), (named.digest, entry)][-MAX_KNOWN_SET_COUNT:])
        self._has_changed.set()
        self._has_changed.clear()
        return entry[0]


class Partition(NamedTuple):
    """The voters of each node and of each row that has any, by the node's name and by the row's index."""

    owners: dict[str, NamedVoters]
    rows: dict[int, NamedVoters]


class VoterPartitioner:
    """Divides sets of voters by their first owner, starting from the partition of the last set."""

    def __init__(self, reducers: ReducerClient) -> None:
        self._reducers = reducers
        self._layout: ReplicaLayout | None = None
        self._owner_names: dict[str, str] = {}
        self._voters: VoterSet = frozenset()
        self._partition = Partition({}, {})

    def divide_voters(self, voters: VoterSet) -> Partition:
        """The result does not change afterwards. Its unchanged sets are the same instances as in the last result."""
        if (layout := self._reducers.layout) is not self._layout:
            self._layout, self._voters, self._partition = layout, frozenset(), Partition({}, {})
            self._owner_names = {}
        if voters is self._voters:
            return self._partition
        added = _group_by_owner(voters - self._voters, layout, self._owner_names)
        removed = _group_by_owner(self._voters - voters, layout, self._owner_names)
        owners, rows = dict(self._partition.owners), dict(self._partition.rows)
        changed_names = added.keys() | removed.keys()
        for name in changed_names:
            owners[name] = owners.get(name, NO_VOTERS).apply_changes(frozenset(added[name]), frozenset(removed[name]))
        for index, names in enumerate(self._reducers.rows):
            if not changed_names.isdisjoint(names):
                rows[index] = _join_voters([owners[name] for name in names if name in owners])
        self._voters, self._partition = voters, Partition(_omit_empty_sets(owners), _omit_empty_sets(rows))
        return self._partition

    def list_owned_voters(self, named: NamedVoters) -> dict[str, NamedVoters]:
        """Return the `owners` of the partition of `named`, which may be a row of the last partition."""
        for index, row in self._partition.rows.items():
            if row is named and self._layout is self._reducers.layout:
                owners = self._partition.owners
                return {name: owners[name] for name in self._reducers.rows[index] if name in owners}
        return self.divide_voters(named.voters).owners


def _omit_empty_sets(sets: dict[Key, NamedVoters]) -> dict[Key, NamedVoters]:
    return {key: named for key, named in sets.items() if named.voters}


def _group_by_owner(
    voters: Iterable[Voter], layout: ReplicaLayout, owner_names: dict[str, str]
) -> defaultdict[str, list[Voter]]:
    """`owner_names` is the cache of `layout`'s first owners, by placement group."""
    voters_by_owner = defaultdict(list)
    for voter in voters:
        if (name := owner_names.get(group := get_placement_group(voter.reference.key))) is None:
            name = owner_names[group] = layout.select_owners(group)[0]
        voters_by_owner[name].append(voter)
    return voters_by_owner
