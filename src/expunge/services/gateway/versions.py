"""Reads the voters of a past version, from the leader or from the ledger."""

from expunge.control.versions import find_voters
from expunge.errors import NotFoundError
from expunge.formats import EPOCH_SHIFT, VoterRecord
from expunge.protocol import GetVersionHistory
from expunge.services.gateway.context import GatewayContext


async def read_voters(
    context: GatewayContext, version: int, *, includes_earlier_epochs: bool = True
) -> dict[int, VoterRecord] | None:
    """Return the voters of `version`, or None if they are no longer kept. A future version raises NotFoundError."""
    history = await context.leader.call(GetVersionHistory())
    if version > history.version:
        raise NotFoundError(f"version {version} does not exist; the newest is {history.version}")
    if not includes_earlier_epochs and version >> EPOCH_SHIFT < history.version >> EPOCH_SHIFT:
        return None
    voters = find_voters(history, version)
    if voters is None and (older := await context.ledger.get_versions(version, context.tombstone_key)):
        return find_voters(older, version)
    return voters
