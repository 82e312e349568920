"""The calls that a store answers for sums, from protocol version 2 on.

A request names its voters in full, so it needs no earlier request, and any store can answer it. Both calls raise
AttemptClosedError if a voter's model has become garbage, and ObjectUnavailableError if no copy of one can be read.
"""

from expunge.control.sum_tree import Assignments, VoterSet
from expunge.formats import Message
from expunge.transport.rpc import BulkRequest

MIN_PROTOCOL_VERSION = 2


class EncodedSum(Message, frozen=True):
    checksum: int
    accumulators: memoryview


class GetSum(BulkRequest[EncodedSum], frozen=True):
    """Return the sum of `voters`. Concurrent requests for the same voters share one reduction in the whole cluster."""

    voters: VoterSet


class ReduceModels(BulkRequest[EncodedSum], frozen=True):
    """Return the sum of all voters in `assignments`, without calling the nodes in `excluded_names`."""

    assignments: Assignments
    excluded_names: frozenset[str]
