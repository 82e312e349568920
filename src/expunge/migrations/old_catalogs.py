"""What differs in the catalogs of earlier releases.

Through 0.7.0, a version header and a backup had no catalog until the cluster created its second ensemble.
"""

from collections.abc import Iterable

from expunge.catalog import DEFAULT_ENSEMBLE_ID, Catalog, EnsembleDefinition, create_default_catalog
from expunge.config import TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.formats import VersionHeader


def add_missing_catalog(catalog: Catalog | None, specification: TrainingSpecification) -> Catalog:
    """`specification` is that of the cluster's identity."""
    return catalog or create_default_catalog(specification)


def get_catalog_revision(header: VersionHeader) -> int:
    return header.catalog.revision if header.catalog else 0


def get_promoted_id(header: VersionHeader) -> int:
    return header.catalog.promoted_id if header.catalog else DEFAULT_ENSEMBLE_ID


def check_reused_ids(ensembles: Iterable[EnsembleDefinition], backup_catalog: Catalog) -> None:
    """After a rollback that no archive showed, releases through 0.5.0 gave a new ensemble the id of a lost one."""
    for ensemble in ensembles:
        other = backup_catalog.find_ensemble(ensemble.id)
        if ensemble.id != DEFAULT_ENSEMBLE_ID and other and other.specification != ensemble.specification:
            raise InvalidInputError(
                f"ensemble {other.name} of the backup and ensemble {ensemble.name} of the cluster have the same id and"
                " different specifications, because the cluster was rolled back. Start the cluster, after `expunge"
                f" restore --from-disks` if it needs that. Create and promote a new ensemble, delete {ensemble.name},"
                " wait until the cluster is settled, and restore the backup again"
            )
