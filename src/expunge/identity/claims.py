"""A cluster's declared identity, and the one function that compares it with a stored one.

The *cluster id* separates an original from its copies. The *incarnation* orders the clusters that have had one id: only
an operator's command raises it, and only the highest may lead. The *location* shows a raw copy, which has both values.
"""

import enum
import hashlib
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

# What the operator declares a restore away from the cluster's disks to be.
RestoreMode = Literal["replace", "copy"]
# From cluster version 2 on, the grantors give whole leases for this long after the start of a pause, without a check
# for a replacement (`services/pauses.py`). Every replacement waits as much longer.
ALLOWED_UNCHECKED_SECONDS = 20


class Incarnation(Struct, frozen=True, order=True):
    """The default is that of empty disks, and of storage from a release before 0.8.0."""

    number: int = 0
    # Orders two replacements that have chosen the same number.
    token: str = ""


class Location(Struct, frozen=True):
    # Sorted: "HOST:BASE_PORT" of each member of the quorum or, under `expunge up`, one "HOST_NAME:DATA_DIRECTORY".
    members: tuple[str, ...]
    # The generation of that quorum. 0 under `expunge up`.
    generation: int = 0
    # The other addresses in `[cluster] nodes`.
    other_nodes: tuple[str, ...] = ()
    # The address of the node that is being added. It may have become a member during an outage of the storage.
    joining_members: tuple[str, ...] = ()

    def describe_members(self) -> str:
        return ", ".join(self.members)


class Claim(Struct, frozen=True):
    """States that `incarnation` of `cluster_id` runs at `location`."""

    cluster_id: str
    incarnation: Incarnation
    location: Location
    # A replacement waits for the leases of this incarnation to expire.
    lease_seconds: float = 0
    # The part of `lease_seconds` that is no lease, but ALLOWED_UNCHECKED_SECONDS. That field includes it so that a
    # restore with release 0.8.0 waits for it too.
    unchecked_seconds: float = 0

    def get_max_lease_seconds(self) -> float:
        return self.lease_seconds - self.unchecked_seconds


class Verdict(enum.Enum):
    # The storage has no claim.
    UNCLAIMED = enum.auto()
    # The storage belongs to the local incarnation.
    CURRENT = enum.auto()
    # A later incarnation has the local location, so the local disks are its emptied or rolled-back ones.
    BEHIND = enum.auto()
    # The stored incarnation runs at another location. The local disks are a raw copy, or have moved.
    ELSEWHERE = enum.auto()
    # A later incarnation runs at another location.
    REPLACED = enum.auto()
    # The storage belongs to another cluster id.
    FOREIGN = enum.auto()

    @property
    def permits_writes(self) -> bool:
        return self in (Verdict.UNCLAIMED, Verdict.CURRENT, Verdict.BEHIND)


def judge_claim(local: Claim, stored: Claim | None) -> Verdict:
    """Return how a cluster that starts with `local` relates to storage whose highest claim is `stored`."""
    if stored is None:
        return Verdict.UNCLAIMED
    if stored.cluster_id != local.cluster_id:
        return Verdict.FOREIGN
    # Only a replacement has precedence over storage that lacks its claim. Any start creates a first incarnation.
    if local.incarnation > stored.incarnation and local.incarnation.number > 1:
        return Verdict.CURRENT
    members, is_behind = set(local.location.members), local.incarnation < stored.incarnation
    if is_behind and local.incarnation.number:
        # `other_nodes` do not count, because the replacement may run on them.
        return Verdict.BEHIND if _has_majority(members, stored.location) else Verdict.REPLACED
    # Empty or rolled-back disks do not know which of the configured nodes were the last members.
    if _has_majority(members.union(local.location.other_nodes), stored.location):
        return Verdict.BEHIND if is_behind else Verdict.CURRENT
    # The leader stores a location only after the quorum has changed, and the storage may be down then.
    has_later_quorum = local.location.generation > stored.location.generation
    if has_later_quorum and not is_behind and members.intersection(stored.location.members):
        return Verdict.CURRENT
    return Verdict.ELSEWHERE


def is_replaced(local: Claim, stored: Claim, *, is_at_rest: bool) -> bool:
    """Disks are rolled back only at rest. For a running cluster, BEHIND shows a replacement with the same addresses."""
    verdict = judge_claim(local, stored)
    return verdict is Verdict.REPLACED or (
        verdict is Verdict.BEHIND and not is_at_rest and local.incarnation.number > 0
    )


def plan_start(local: Claim, stored: Claim | None, *, is_moved: bool) -> Claim | None:
    """Return the claim under which the cluster may lead, if any. `is_moved` is the operator's flag."""
    # A move raises the quorum's generation, and must not pass for a change of its members.
    verdict = judge_claim(replace(local, location=replace(local.location, generation=0)) if is_moved else local, stored)
    # The controllers of one cluster choose the same token, so they do not fence each other.
    token = hashlib.sha256(local.location.describe_members().encode(errors="surrogateescape")).hexdigest()[:16]
    if verdict is Verdict.ELSEWHERE and is_moved:
        return raise_incarnation(local, stored, token)
    if not verdict.permits_writes:
        return None
    incarnation = max(local.incarnation, stored.incarnation if stored else local.incarnation)
    return replace(local, incarnation=incarnation if incarnation.number else Incarnation(1, token))


def raise_incarnation(local: Claim, stored: Claim | None, token: str) -> Claim:
    """Return the claim with which `local` replaces `stored`. It is above the first incarnation of any cluster."""
    number = max(local.incarnation.number, stored.incarnation.number if stored else 0, 1)
    return replace(local, incarnation=Incarnation(number + 1, token))


def _has_majority(addresses: set[str], location: Location) -> bool:
    """Return whether `addresses` include so many members of `location` that no quorum can run on the others."""
    return 2 * len(addresses.intersection(location.members)) > len(location.members)
