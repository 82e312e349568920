"""The ensembles of a cluster. They share one ledger, one ingest, one version counter and one lease.

Each ensemble owns MAX_SHARD_COUNT consecutive indexes of one cluster-wide shard index space. Jobs, object keys, voter
pages and the control state use that `shard_index`. Placement and the public interface use the `local_index`, which
counts from 0 in each ensemble. For the default ensemble, the one of the configuration file, the two are equal.

The shards that a batch or an erasure names are its *routes*. They are stored only encrypted, except those that a ledger
entry lists (`data/tombstones/listed_shards.py`).
"""

import re
from collections.abc import Iterable, Mapping
from typing import Literal

from msgspec import Struct

from expunge.config import Config, DeviceType, EnsembleConfig, TrainingSpecification
from expunge.errors import InvalidInputError, NotFoundError, OutdatedReleaseError
from expunge.format_versions import MAX_CLUSTER_VERSION

MAX_SHARD_COUNT = 4096
# Every batch holds each record once for each ensemble.
MAX_ENSEMBLE_COUNT = 4
DEFAULT_ENSEMBLE_ID = 0
DEFAULT_ENSEMBLE_NAME = "default"
# The model name of the promoted ensemble in the Open Inference Protocol.
PROMOTED_MODEL_NAME = "expunge"
# These `[ensemble]` keys decide what a valid record and its tombstone are, so all ensembles have the same values.
CLUSTER_WIDE_KEYS = ("user_id_type", "record_id_type", "feature_count")
_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,62}")

# By ensemble id, local shard indexes as little-endian uint16.
Routes = dict[int, bytes]
# By ensemble id, what places and hashes its records.
Layouts = Mapping[int, EnsembleConfig]
# Trainers and predictors may run on different hardware, so each role has its own pin.
PinRole = Literal["training", "serving"]


class ModelFingerprint(Struct, frozen=True, array_like=True):
    """What a plug-in has loaded in one process. `models/fingerprints.py` computes it."""

    environment: str
    # The SHA-256 of each entry of the plug-in's `model_files`, by name.
    file_digests: tuple[tuple[str, bytes], ...]
    # The logits of the probe inputs, as little-endian float64. Empty if two runs in one process differ.
    probe_logits: bytes
    # The digest of results that depend on the initial state: in a trainer, the state after training on the probe
    # inputs, and in a predictor, their logits under the initial weights. Empty if two runs differ.
    state_digest: bytes = b""
    # True if `state_digest` is from PyTorch's deterministic kernels on several CPU threads. 0.8.0 used other kernels.
    has_deterministic_kernels: bool = False


class SlotResources(Struct, frozen=True, array_like=True):
    """What a slot has, or what the train and audit jobs of an ensemble need."""

    device_type: DeviceType = "cpu"
    thread_count: int = 1
    # The ensembles whose model the slot has recently found missing, or different from the pin.
    refused_ensemble_ids: frozenset[int] = frozenset()
    # That of the slot's build.
    max_cluster_version: int = MAX_CLUSTER_VERSION

    def satisfies(self, required: "SlotResources") -> bool:
        """Every slot has a CPU."""
        return required.device_type in ("cpu", self.device_type) and self.thread_count >= required.thread_count

    def can_train(self, ensemble: "EnsembleDefinition") -> bool:
        is_refused = ensemble.id in self.refused_ensemble_ids
        return not is_refused and self.satisfies(get_required_resources(ensemble.specification))


class EnsembleDefinition(Struct, frozen=True, array_like=True):
    # Never reused, so the objects and the jobs of a deleted ensemble cannot be mistaken for those of a later one.
    id: int
    name: str
    specification: TrainingSpecification
    # Empty for the default ensemble, whose model version is part of the cluster's identity.
    model_version: str = ""
    # The ensemble has never held a record that was erased through this sequence.
    created_sequence: int = 0
    # The ledger's sequence when the build finished. None until then, while the ensemble answers no prediction.
    ready_sequence: int | None = 0
    # A restore has brought it back to supply its records. Only an operator promotes it.
    was_deleted: bool = False
    # Of the tables in the request that created it, by which a repeat of that request is recognized.
    request_digest: bytes = b""
    # The first fingerprint that a trainer, or a predictor, has reported. Always None for a built-in model.
    training_pin: ModelFingerprint | None = None
    serving_pin: ModelFingerprint | None = None
    # The first conformance check that a plug-in fails, or "". None until a trainer has run all checks.
    check_error: str | None = None
    # By output name, sorted. Any other output has `[serving] threshold`.
    thresholds: tuple[tuple[str, float], ...] = ()
    # A founding plug-in is promoted before its checks. Until they pass or are waived, `check_error` stops predictions.
    must_pass_checks: bool = False
    # An unpin has requested the checks again. The failure in `check_error` counts until they have ended.
    are_checks_repeated: bool = False

    def get_thresholds(self, default_threshold: float) -> dict[str, float]:
        """Return the threshold of each of `label_names` in their order, or else that of the one output "label"."""
        names, thresholds = self.specification.ensemble.label_names or ("label",), dict(self.thresholds)
        return {name: thresholds.get(name, default_threshold) for name in names}

    @property
    def has_pending_checks(self) -> bool:
        """Meaningful only for a plug-in."""
        return self.check_error is None or self.are_checks_repeated

    @property
    def is_rejected(self) -> bool:
        """Whether predictors must refuse to score with this ensemble."""
        return self.must_pass_checks and bool(self.check_error)

    @property
    def is_ready(self) -> bool:
        return self.ready_sequence is not None

    @property
    def shard_indexes(self) -> range:
        """The cluster-wide shard indexes, by local index."""
        first_index = self.id * MAX_SHARD_COUNT
        return range(first_index, first_index + self.specification.ensemble.shard_count)


class SettingRevisions(Struct, frozen=True, array_like=True):
    """The catalog's revisions at a user's last changes of one ensemble, or 0. A restore keeps them."""

    ensemble_id: int
    thresholds: int = 0
    unpin: int = 0


class Catalog(Struct, frozen=True, array_like=True):
    """The control state has it from the first commit on, and the leader sends it to the other processes."""

    # The version that last changed the catalog, or 0 for the founding one.
    revision: int
    last_id: int
    promoted_id: int
    ensembles: tuple[EnsembleDefinition, ...]
    # The `revision` of the last creation, promotion or deletion, if a restore or the end of a build has replaced it.
    original_revision: int | None = None
    # The Unix time of the last creation, promotion or deletion. It never decreases within a history.
    changed_at: int = 0
    # Decides which messages and formats may be used. A new cluster has the highest that its first leader
    # supports, and only `finalize-upgrade` raises it.
    cluster_version: int = 1
    # None in the founding catalog, and if release 0.8.0 has written this one.
    setting_revisions: tuple[SettingRevisions, ...] | None = None

    def __post_init__(self) -> None:
        # A process decodes the catalog before it leads, serves a version, ingests, sweeps or restores.
        check_cluster_version(self.cluster_version, MAX_CLUSTER_VERSION)

    def get_precedence(self) -> tuple[int, int]:
        """Order catalogs by their last change. A restore does not make one newer than that of a later backup."""
        return self.revision if self.original_revision is None else self.original_revision, self.revision

    def get_setting_revisions(self, ensemble_id: int) -> SettingRevisions:
        if self.setting_revisions is None:  # Any change may have been a user's.
            return SettingRevisions(ensemble_id, self.revision, self.revision)
        items = (item for item in self.setting_revisions if item.ensemble_id == ensemble_id)
        return next(items, SettingRevisions(ensemble_id))

    def find_ensemble(self, ensemble_id: int) -> EnsembleDefinition | None:
        return next((ensemble for ensemble in self.ensembles if ensemble.id == ensemble_id), None)

    def get_ensemble(self, name: str | None) -> EnsembleDefinition:
        """Return the ensemble `name`, or the promoted one for None. Raises NotFoundError."""
        for ensemble in self.ensembles:
            if ensemble.id == self.promoted_id if name is None else ensemble.name == name:
                return ensemble
        names = ", ".join(ensemble.name for ensemble in self.ensembles)
        raise NotFoundError(f"the cluster has no such ensemble; its ensembles are: {names}")


def check_cluster_version(cluster_version: int, max_cluster_version: int) -> None:
    if cluster_version > max_cluster_version:
        raise OutdatedReleaseError(
            f"the cluster's upgrade to {cluster_version=} was finalized, and this release supports"
            f" {max_cluster_version}: install the cluster's release"
        )


def create_default_catalog(specification: TrainingSpecification, cluster_version: int = 1) -> Catalog:
    ensemble = EnsembleDefinition(DEFAULT_ENSEMBLE_ID, DEFAULT_ENSEMBLE_NAME, specification)
    return Catalog(0, ensemble.id, ensemble.id, (ensemble,), cluster_version=cluster_version)


def create_built_in_specification(specification: TrainingSpecification) -> TrainingSpecification:
    """Return one with the input of `specification` and no plug-in. It loads the kernels that all models share."""
    return Config(EnsembleConfig(feature_count=specification.ensemble.feature_count)).get_specification()


def requires_checks(specification: TrainingSpecification, config: Config) -> bool:
    """Return whether a failed conformance check keeps a new ensemble with `specification` from being served."""
    return ":" in specification.model.name and not config.serving.allow_nonconforming_model


def is_plug_in(specification: TrainingSpecification) -> bool:
    """The built-in `transformer` counts as one, because it loads files and libraries."""
    return ":" in specification.model.name or specification.model.name == "transformer"


def get_required_resources(specification: TrainingSpecification) -> SlotResources:
    return SlotResources(specification.model.device, specification.model.thread_count)


def get_layouts(ensembles: Iterable[EnsembleDefinition]) -> Layouts:
    return {ensemble.id: ensemble.specification.ensemble for ensemble in ensembles}


def get_ensemble_id(shard_index: int) -> int:
    return shard_index // MAX_SHARD_COUNT


def get_local_index(shard_index: int) -> int:
    return shard_index % MAX_SHARD_COUNT


def check_ensemble_name(name: str) -> None:
    if not _NAME_PATTERN.fullmatch(name):
        raise InvalidInputError(
            "an ensemble's name has 1 to 63 letters, digits, dots, underscores and hyphens, and starts with a letter"
            " or a digit"
        )
    if name == PROMOTED_MODEL_NAME:
        raise InvalidInputError(f"the name {name!r} is reserved for the promoted ensemble in /v2/models")
