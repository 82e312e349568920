"""I9: which ensembles a restored cluster has. There is no I/O here."""

from collections.abc import Container, Mapping, Sequence

from msgspec.structs import replace

from expunge.catalog import Catalog

# Of the largest ensemble's records. Complete ensembles differ slightly, as a backup copies shards at different times.
MIN_RECORD_SHARE = 0.95


def select_restored_catalog(catalogs: Sequence[Catalog], stored_ensemble_ids: Container[int]) -> Catalog:
    """Return the newest of the `catalogs` of the restore's sources: the metadata, the disks and a backup.

    A source may be so old that all its ensembles have been deleted since. If `stored_ensemble_ids` shows that it has
    records, its promoted ensemble is restored too, so that copy jobs carry those records into the others.
    """
    newest = max(catalogs, key=lambda catalog: catalog.revision)
    ensembles = {ensemble.id: ensemble for ensemble in newest.ensembles}
    for catalog in catalogs:
        is_covered = any(ensemble.is_ready and ensemble.id in ensembles for ensemble in catalog.ensembles)
        if not is_covered and catalog.promoted_id in stored_ensemble_ids:
            ensemble = catalog.get_ensemble(None)
            is_name_taken = any(other.name == ensemble.name for other in ensembles.values())
            ensembles[ensemble.id] = replace(ensemble, name=f"restored-{ensemble.id}") if is_name_taken else ensemble
    # A restore can renumber the ledger, so every unfinished erasure counts as later than every ensemble.
    restored = (
        replace(ensemble, created_sequence=0, ready_sequence=0 if ensemble.is_ready else None)
        for ensemble in ensembles.values()
    )
    return replace(newest, last_id=max(catalog.last_id for catalog in catalogs), ensembles=tuple(restored))


def rebuild_incomplete_ensembles(catalog: Catalog, record_counts: Mapping[int, int]) -> Catalog:
    """Return to `building` each ensemble that has lost many records, so that it answers nothing until it has all."""
    source_id = max((item.id for item in catalog.ensembles if item.is_ready), key=record_counts.__getitem__)
    min_count = MIN_RECORD_SHARE * record_counts[source_id]
    incomplete_ids = {item.id for item in catalog.ensembles if record_counts[item.id] < min_count}
    ensembles = (
        replace(item, ready_sequence=None) if item.id in incomplete_ids else item for item in catalog.ensembles
    )
    promoted_id = source_id if catalog.promoted_id in incomplete_ids else catalog.promoted_id
    return replace(catalog, promoted_id=promoted_id, ensembles=tuple(ensembles))
