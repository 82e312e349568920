"""What an agent answers."""

from typing import Any

from expunge import protocol
from expunge.control.quorum.grantor import LeaseReply, RenewLease
from expunge.formats import ClusterIdentity
from expunge.protocol import Request

# The calls to the leader that another process may forward. Each is harmless if it arrives late or twice.
FORWARDED_REQUEST_TYPES: tuple[type[Request[Any]], ...] = (
    protocol.GetLedgerHead,
    protocol.PollJobs,
    protocol.PinModel,
    protocol.ReportModelCheck,
    protocol.AnnounceJobEnd,
    protocol.CommitCheckpoints,
    protocol.FinishShardJob,
    protocol.FailJob,
    protocol.ReleasePredictor,
    protocol.PollVersion,
)


class ProbeAgent(Request[tuple[ClusterIdentity, str]], frozen=True):
    """Return the agent's `create_identity` and `describe_object_store`. The leader checks only those."""


class ForwardRound(Request[list[LeaseReply]], frozen=True):
    """Send `request` to the grantors of `node_names`, or to all. Raises UnavailableError without a majority."""

    request: RenewLease
    node_names: list[str] | None
