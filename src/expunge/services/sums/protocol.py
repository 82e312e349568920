"""The calls that a reducer answers.

A request names its voters in full, so it needs no earlier request, and any reducer can answer it. A call raises
AttemptClosedError if a model is swept, ObjectUnavailableError if no copy of one can be read, and OverloadedError if a
reducer has too many sums in progress. Another route would fail too, so these end the whole request.
"""

from expunge.catalog import Catalog
from expunge.config import NodeConfig
from expunge.control.sum_tree import Assignments, VoterSet
from expunge.formats import Message, ObjectReference
from expunge.protocol import Request
from expunge.transport.rpc import BulkRequest


class EncodedSum(Message, frozen=True):
    checksum: int
    # 0 if `accumulators` is not compressed.
    uncompressed_size: int
    accumulators: memoryview


class GetSum(BulkRequest[EncodedSum], frozen=True):
    """Return the sum of `voters`. Concurrent requests for the same voters share one reduction in the whole cluster."""

    voters: VoterSet


class ReduceModels(BulkRequest[EncodedSum], frozen=True):
    """Return the sum of all voters in `assignments`, without calling the nodes in `excluded_names`."""

    assignments: Assignments
    excluded_names: frozenset[str]


class ReadModel(BulkRequest[memoryview], frozen=True):
    """Return a model. A fence needs one at once, and would wait behind a wave's writes at the store."""

    reference: ObjectReference


class ProbeReducer(Request[None], frozen=True):
    """A heartbeat. It does not share a connection with the sums, so a busy reducer answers it promptly."""


class ClusterLayout(Message, frozen=True):
    nodes: list[NodeConfig]
    catalog: Catalog | None


class GetClusterLayout(Request[ClusterLayout], frozen=True):
    """A reducer sends this to its node's store, which answers from its sweep view. The leader is not involved."""
