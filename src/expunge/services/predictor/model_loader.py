"""Loads an ensemble that is not fused from the model of every voter.

A mapping shows whatever its file holds now. So each model is copied to sealed memory, once for each machine. It is
released with the last ensemble that contains it (P8). Sharing takes descriptors, so a process that has none to spare
keeps a private copy, which takes none.
"""

import asyncio
import threading
import weakref
from collections.abc import Mapping
from contextlib import ExitStack
from typing import IO, Generic, Protocol, TypeVar

from expunge.errors import ObjectUnavailableError
from expunge.formats import ObjectReference, Voter
from expunge.models.ensemble import ServedEnsemble
from expunge.models.voter_ensemble import VoterEnsemble
from expunge.models.weight_memory import MappedWeights, create_memory_file
from expunge.models.weights import decode_weights
from expunge.services.model_reads import ModelReader
from expunge.services.predictor.weight_sharing import open_shared_file
from expunge.storage.objects.interface import ObjectStore, compute_digest

VoterWeights = TypeVar("VoterWeights", bound=MappedWeights)


class VoterFactory(Protocol[VoterWeights]):
    async def map_voter(self, file: IO[bytes]) -> VoterWeights: ...
    def create_voter_ensemble(self, voters: Mapping[int, VoterWeights]) -> ServedEnsemble: ...


class LocalVoterFactory:
    """For a model that scores in this process."""

    def __init__(self, empty_ensemble: VoterEnsemble) -> None:
        self._empty_ensemble = empty_ensemble

    async def map_voter(self, file: IO[bytes]) -> MappedWeights:
        return self._empty_ensemble.map_voter(file)

    def create_voter_ensemble(self, voters: Mapping[int, MappedWeights]) -> ServedEnsemble:
        return self._empty_ensemble.replace_voters(voters)


class ModelLoader(Generic[VoterWeights]):
    def __init__(
        self, factory: VoterFactory[VoterWeights], object_store: ObjectStore, sharing_slots: threading.Semaphore
    ) -> None:
        self._sharing_slots = sharing_slots
        self._factory = factory
        self._object_store = object_store
        self._models: weakref.WeakValueDictionary[ObjectReference, VoterWeights] = weakref.WeakValueDictionary()
        self._reader = ModelReader(self._map_model)
        # This reference keeps the models of the latest load, so that a retry reads only those that failed.
        self._latest_models: dict[Voter, VoterWeights] = {}

    def close(self) -> None:
        self._reader.close()
        self._latest_models = {}

    async def load_ensemble(self, shard_voters: Mapping[int, Voter]) -> ServedEnsemble:
        voters = shard_voters.values()
        models = {voter: model for voter in voters if (model := self._models.get(voter.reference)) is not None}
        self._latest_models = models
        try:
            await self._reader.read_missing_models(voters, models)
        finally:
            self._reader.drop_idle_models(0)
        if self._latest_models is models:
            self._latest_models = {}
        return self._factory.create_voter_ensemble({index: models[voter] for index, voter in shard_voters.items()})

    async def _map_model(self, reference: ObjectReference) -> VoterWeights:
        async def create_file() -> IO[bytes]:
            return await asyncio.to_thread(_create_verified_file, reference, await self._object_store.map(reference))

        if (model := self._models.get(reference)) is not None:  # A concurrent load has read it meanwhile.
            return model
        if not self._sharing_slots.acquire(blocking=False):
            with await create_file() as file:
                model = self._models[reference] = await self._factory.map_voter(file)
            return model
        with ExitStack() as resources:
            resources.callback(self._sharing_slots.release)
            file = await open_shared_file(reference.digest, create_file, resources)
            model = self._models[reference] = await self._factory.map_voter(file)
            # A scoring thread may hold the last reference.
            weakref.finalize(model, _close_in_loop, asyncio.get_running_loop(), resources.pop_all())
        return model


def _close_in_loop(loop: asyncio.AbstractEventLoop, resources: ExitStack) -> None:
    if loop.is_closed():
        resources.close()
    else:
        loop.call_soon_threadsafe(resources.close)


def _create_verified_file(reference: ObjectReference, mapping: memoryview) -> IO[bytes]:
    data = bytes(mapping)
    if compute_digest(data) != reference.digest:
        raise ObjectUnavailableError(f"the file of {reference.key} changed after it was mapped")
    return create_memory_file(decode_weights(data))
