"""The calls that a reducer answers.

A request can name its voters in full, so it needs no earlier one, and any reducer can answer it. A call raises
UnreadableModelsError if no copy of some models can be read, and OverloadedError if too many sums are in progress.
"""

from enum import IntEnum

from expunge.catalog import Catalog
from expunge.errors import NotFoundError
from expunge.formats import Message, VersionHeader, Voter, VoterPage
from expunge.protocol import PlacedNode, Request
from expunge.transport.rpc import BulkRead, BulkRequest

VoterSet = frozenset[Voter]


class UnknownVotersError(NotFoundError):
    """The reducer does not know the set that a digest names. Repeat the request with all voters."""

    code = "unknown_voters"


class VoterDelta(Message, frozen=True):
    """Names a set of voters by its difference from another. The base of a complete list is the empty set."""

    # A reducer returned this in a SumPart, or computed it itself.
    base_digest: bytes = b""
    added: VoterSet = frozenset()
    removed: VoterSet = frozenset()


class StripeId(Message, frozen=True):
    """Part `index` of `count` equal parts of each accumulator, in the sum of `voters`."""

    voters: VoterSet
    index: int
    count: int


class EncodedStripe(Message, frozen=True):
    # Of every stripe of the sum, by index.
    checksums: list[int]
    is_compressed: bool
    # The byte planes of each accumulator's range.
    values: memoryview


class SumPart(Message, frozen=True):
    voters_digest: bytes
    stripes: list[EncodedStripe]


class GetSum(BulkRead[SumPart], frozen=True):
    """Return the stripes of one part of a sum. Concurrent requests share one reduction in the whole cluster."""

    voters: VoterDelta
    # Below `StripeLayout.part_count`, which is 1 unless the model is large.
    part_index: int = 0


class StripeSource(IntEnum):
    """Where a reducer gets a stripe from. It calls only for a lower source, so requests form no cycle."""

    # The partial sums of the voters' owners.
    OWNERS = 1
    # The sums of the rows of nodes.
    ROWS = 2
    # The reducer that adds the rows.
    ROOT = 3


class ReduceStripe(BulkRead[EncodedStripe], frozen=True):
    """Return a stripe of the sum of `voters`."""

    voters: VoterDelta
    index: int
    count: int
    source: StripeSource
    # If set, the sum is that of one row's voters, which have this digest.
    row_digest: bytes = b""


class GetModelPiece(BulkRead[memoryview], frozen=True):
    """Return one of the pieces of a model (`model_pieces.py`). The caller verifies the joined pieces."""

    voter: Voter
    index: int
    # The size of all models that the predictor is fetching. They share the links, so hedge delays grow with it.
    transfer_bytes: int
    # If true, the reducer reads the model from the object store, and calls no other reducer.
    is_source: bool = False


class PrefetchModel(Request[None], frozen=True):
    """Make the first owner of a model that is not yet announced read it. The reply does not wait for the read."""

    voter: Voter
    # If true, the reducer calls no other, even if it knows other members than the caller.
    is_forwarded: bool = False


class SumModels(BulkRead[EncodedStripe], frozen=True):
    """Return a stripe of a partial sum, which the reducer computes from the models, or gets from their owner."""

    stripe_id: StripeId
    # If true, the caller has failed to reach the voters' owner, which is otherwise only late or has sent an error.
    has_owner_failed: bool = False
    # If true, the reducer calls no other, even if it knows other members than the caller.
    is_forwarded: bool = False


class VersionCopy(Message, frozen=True):
    """The applied version of a predictor that holds a lease."""

    header: VersionHeader
    # Those whose page version is not that of the request.
    pages: dict[int, VoterPage]
    # Of the header and the voters of all pages.
    digest: bytes
    # The promoted ensemble's sum. It is empty unless that is fused, and has one part.
    stripes: list[EncodedStripe]


class GetServedVersion(BulkRead[VersionCopy | None], frozen=True):
    """From cluster version 2. The reply is None unless an idle predictor of the node serves `min_version` or later."""

    min_version: int
    # By index, of the pages that the caller has.
    page_versions: dict[int, int]


class ForwardedRequest(Message, frozen=True):
    request_id: int
    request: GetServedVersion


class PollVersionRequests(Request[ForwardedRequest | None], frozen=True):
    """From cluster version 2. A predictor's long poll at its node's reducer."""


class SendServedVersion(BulkRequest[None], frozen=True):
    """A predictor's reply to a ForwardedRequest."""

    request_id: int
    copy: VersionCopy | None


class ClusterLayout(Message, frozen=True):
    nodes: list[PlacedNode]
    catalog: Catalog | None
    swept_keys: frozenset[str]


class GetClusterLayout(Request[ClusterLayout], frozen=True):
    """A reducer sends this to its node's store, which answers from its sweep view. The leader is not involved."""

    # The store returns those that are garbage as `swept_keys`.
    model_keys: frozenset[str]
