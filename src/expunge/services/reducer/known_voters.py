"""Lets reducers name a set of voters by its digest.

At 1,024 shards the list is as large as a stripe, and every reducer has just received it from its own predictor.
"""

import asyncio
import contextlib
import functools

from blake3 import blake3
from msgspec import msgpack

from expunge.services.sums.protocol import UnknownVotersError, VoterSet

MAX_KNOWN_SET_COUNT = 16
# The predictors ask for a sum at about the same time. A request by digest waits this long for this node's.
MAX_WAIT_SECONDS = 0.02


@functools.lru_cache(MAX_KNOWN_SET_COUNT)
def compute_voters_digest(voters: VoterSet) -> bytes:
    return blake3(msgpack.encode(sorted(voters, key=lambda voter: voter.reference.key))).digest()


class KnownVoters:
    def __init__(self) -> None:
        # By digest, oldest first.
        self._sets: dict[bytes, VoterSet] = {}
        self._has_changed = asyncio.Event()

    def add_voters(self, voters: VoterSet) -> VoterSet:
        """Return the one instance of equal sets, so that comparing them costs nothing."""
        if (digest := compute_voters_digest(voters)) not in self._sets:
            self._sets = dict([*self._sets.items(), (digest, voters)][-MAX_KNOWN_SET_COUNT:])
            self._has_changed.set()
            self._has_changed.clear()
        return self._sets[digest]

    async def resolve_voters(self, voters: VoterSet | bytes) -> VoterSet:
        if not isinstance(voters, bytes):
            return self.add_voters(voters)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MAX_WAIT_SECONDS):
                while voters not in self._sets:
                    await self._has_changed.wait()
        if voters not in self._sets:
            raise UnknownVotersError(f"no voters have the digest {voters.hex()}")
        return self._sets[voters]
