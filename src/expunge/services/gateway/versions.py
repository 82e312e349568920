"""Reads the voters of a past version, from the leader or from the ledger."""

from collections.abc import Iterable

from expunge.catalog import get_ensemble_id
from expunge.control.versions.tracker import find_voters
from expunge.errors import NotFoundError
from expunge.formats import EPOCH_SHIFT, VoterRecord
from expunge.protocol import GetVersionEnsembles, GetVersionHistory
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


async def find_version_ensemble(
    context: GatewayContext, version: int, voter_indexes: Iterable[int], name: str | None
) -> tuple[str, int]:
    """Return the name and the id of the ensemble that had `name` in `version`, or that was promoted in it."""
    voting_ids = set(map(get_ensemble_id, voter_indexes))
    ensembles = await context.leader.call(GetVersionEnsembles(version))
    # A restore may have brought back a catalog that is older than `version`.
    if ensembles is not None and voting_ids.issubset(ensembles.ids.values()):
        name = ensembles.promoted_name if name is None else name
        if name not in ensembles.ids:
            raise NotFoundError(f"version {version} has no such ensemble; it has: {', '.join(ensembles.ids)}")
        return name, ensembles.ids[name]
    for ensemble in (await context.fetch_catalog()).ensembles:
        if voting_ids == {ensemble.id} if name is None else ensemble.name == name and ensemble.id in voting_ids:
            return ensemble.name, ensemble.id
    raise NotFoundError(
        f"version {version} precedes an upgrade or a restore: name an ensemble that voted in it and still exists"
    )
