"""The calls that a reducer answers.

A request can name its voters in full, so it needs no earlier one, and any reducer can answer it. A call raises
UnreadableModelsError if no copy of some models can be read, and OverloadedError if too many sums are in progress.
"""

from expunge.catalog import Catalog
from expunge.config import NodeConfig
from expunge.errors import NotFoundError
from expunge.formats import Message, Voter
from expunge.protocol import Request
from expunge.transport.rpc import BulkRead

VoterSet = frozenset[Voter]


class UnknownVotersError(NotFoundError):
    """Repeat the request with the voters in place of their digest."""

    code = "unknown_voters"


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


class GetSum(BulkRead[list[EncodedStripe]], frozen=True):
    """Return all stripes of the sum of `voters`. Concurrent requests share one reduction in the whole cluster."""

    voters: VoterSet


class ReduceStripe(BulkRead[EncodedStripe], frozen=True):
    """Return a stripe, added up from the partial sums of the voters' owners.

    With the digest of the voters in their place, this raises UnknownVotersError unless the reducer knows them.
    """

    voters: VoterSet | bytes
    index: int
    count: int


class SumModels(BulkRead[EncodedStripe], frozen=True):
    """Return a stripe of a partial sum, which the reducer computes from the models without calling other reducers."""

    stripe_id: StripeId


class ClusterLayout(Message, frozen=True):
    nodes: list[NodeConfig]
    catalog: Catalog | None
    swept_keys: frozenset[str]


class GetClusterLayout(Request[ClusterLayout], frozen=True):
    """A reducer sends this to its node's store, which answers from its sweep view. The leader is not involved."""

    # The store returns those that are garbage as `swept_keys`.
    model_keys: frozenset[str]
