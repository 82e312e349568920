"""Follows the committed versions for one ensemble. Its loaders see that ensemble's voters, by local shard index."""

import asyncio
import logging
from collections.abc import Callable, Mapping
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from expunge.catalog import FOUNDING_ENSEMBLE_ID, EnsembleDefinition, get_local_index
from expunge.config import TrainingSpecification
from expunge.control.lease import NO_VERSION
from expunge.errors import ExpungeError
from expunge.formats import VoterPage
from expunge.models.ensemble import Ensemble, ServedEnsemble, create_ensemble
from expunge.models.fused_ensemble import FusedEnsemble
from expunge.models.registry import load_model
from expunge.models.validation import create_probe_input
from expunge.models.weights import decode_weights, encode_weights
from expunge.protocol import VersionUpdate
from expunge.services.ensemble_models import load_ensemble_model
from expunge.services.predictor.committed_versions import CommittedVersion, LoadListener
from expunge.services.predictor.model_loader import ModelLoader
from expunge.services.predictor.sum_loader import SumLoader
from expunge.services.sums.peers import SumPeers
from expunge.storage.objects import ObjectStore

logger = logging.getLogger(__name__)
Value = TypeVar("Value")

MODEL_RETRY_SECONDS = 5


class LoaderResources(NamedTuple):
    node_name: str
    objects_directory: str
    object_store: ObjectStore
    sum_peers: SumPeers
    tasks: asyncio.TaskGroup


def compile_scoring_kernels(specification: TrainingSpecification) -> None:
    """Add, score and drop an untrained model, so that no compilation stalls a request or a confirmation."""
    model = load_model(specification)
    weights = decode_weights(encode_weights(model.export_weights(model.create_state())))
    ensemble = create_ensemble(specification).replace_voters({0: weights})
    ensemble.compute_scores(create_probe_input(specification.ensemble.feature_count))
    ensemble.replace_voters({0: weights}).replace_voters({0: None})


class EnsembleLoader:
    def __init__(
        self,
        definition: EnsembleDefinition,
        resources: LoaderResources,
        report_version: Callable[[int, CommittedVersion, ServedEnsemble], None],
        report_prefetch: Callable[[int], None],
        report_failure: Callable[[], None],
    ) -> None:
        """The first argument of `report_version` and of `report_prefetch` is the ensemble's id."""
        self.loaded_prefetch_number = 0
        self._definition = definition
        self._resources = resources
        self._report_prefetch = report_prefetch
        self._listener = LoadListener(
            lambda version, ensemble: report_version(definition.id, version, ensemble),
            self._record_prefetch,
            report_failure,
        )
        # The latest version, with the voters of all ensembles and with only this one's.
        self._shared_version = self._version = CommittedVersion(NO_VERSION)
        # None until the model is loaded.
        self._loader: ModelLoader | SumLoader | None = None
        self._preparation: asyncio.Task[None] | None = None
        if definition.id == FOUNDING_ENSEMBLE_ID:  # The process has compiled its kernels at its start.
            self._create_loader(create_ensemble(definition.specification))
        else:
            self._preparation = resources.tasks.create_task(self._prepare_model())

    def close(self) -> None:
        if self._preparation is not None:
            self._preparation.cancel()
        if self._loader is not None:
            self._loader.close()

    def add_version(self, version: CommittedVersion) -> None:
        previous, self._shared_version = self._shared_version, version
        pages = {
            index: self._version.pages[index] if page is previous.pages.get(index) else self._select_page(page)
            for index, page in version.pages.items()
        }
        self._version = CommittedVersion(version.version, {}, pages, version.threshold, version.catalog)
        self._load_latest_version()

    def prefetch_models(self, update: VersionUpdate) -> None:
        if self._loader is not None:
            voters = self._select_shards(update.announced_voters)
            self._loader.prefetch_models(replace(update, announced_voters=voters))

    async def release_unused_models(self) -> None:
        if self._loader is not None:
            await self._loader.release_unused_models()

    def _select_shards(self, values: Mapping[int, Value]) -> dict[int, Value]:
        indexes = self._definition.shard_indexes
        return {get_local_index(index): value for index, value in values.items() if index in indexes}

    def _select_page(self, page: VoterPage) -> VoterPage:
        return VoterPage(self._select_shards(page.voters), self._select_shards(page.checksums))

    async def _prepare_model(self) -> None:
        """A model that this machine cannot load must not stop the other ensembles."""

        def create_empty_ensemble() -> Ensemble:
            load_ensemble_model(self._definition)
            compile_scoring_kernels(self._definition.specification)
            return create_ensemble(self._definition.specification)

        while self._loader is None:
            try:
                self._create_loader(await asyncio.to_thread(create_empty_ensemble))
            except Exception as error:
                reason = error if isinstance(error, ExpungeError) else type(error).__name__
                logger.error("cannot load the model of ensemble %s: %s", self._definition.name, reason)
                await asyncio.sleep(MODEL_RETRY_SECONDS)
        self._load_latest_version()

    def _create_loader(self, ensemble: Ensemble) -> None:
        node_name, objects_directory, object_store, sum_peers, tasks = self._resources
        if isinstance(ensemble, FusedEnsemble):
            self._loader = SumLoader(
                ensemble.fusion, node_name, objects_directory, object_store, sum_peers, self._listener, tasks
            )
        else:
            self._loader = ModelLoader(ensemble, object_store, self._listener, tasks)

    def _load_latest_version(self) -> None:
        if self._loader is not None:
            self._loader.add_version(self._version)

    def _record_prefetch(self, prefetch_number: int) -> None:
        self.loaded_prefetch_number = prefetch_number
        self._report_prefetch(self._definition.id)
