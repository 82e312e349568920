"""Which fields of a record file a command reads."""

import contextlib

from msgspec.structs import replace

from expunge.api import IngestRules
from expunge.client.sync_client import Client
from expunge.config import EnsembleConfig
from expunge.errors import ForbiddenError


def apply_declared_fields(ensemble: EnsembleConfig, rules: IngestRules) -> EnsembleConfig:
    """Return `ensemble` with the labels and features that any ensemble of the cluster reads."""
    return replace(
        ensemble,
        label_names=rules.label_names,
        default_label_name=rules.default_label_name,
        extra_feature_count=rules.extra_feature_count,
    )


def fetch_declared_fields(client: Client, ensemble: EnsembleConfig) -> EnsembleConfig:
    """A file that the cluster would import may have the labels of other ensembles. Not every token may list those."""
    with contextlib.suppress(ForbiddenError):
        return apply_declared_fields(ensemble, client.get_ingest_rules())
    return ensemble
