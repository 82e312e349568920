"""With s3, keeps every model on some nodes too, so that a fence needs no bucket (P4).

The sum without one shard needs that shard's model, or else all others. The store that uploads a model keeps a copy, and
its first owners fetch theirs if it is not replaced soon. These are cached objects, which the sweep covers (P8).
"""

import logging

from expunge.control.replicas import get_layout, get_placement_group
from expunge.errors import ExpungeError
from expunge.formats import ObjectReference
from expunge.services.store.concurrency import run_for_each
from expunge.services.store.directory import ObjectDirectory
from expunge.services.store.references import References
from expunge.storage.objects.interface import ObjectStore
from expunge.storage.objects.io_classes import IoClass

logger = logging.getLogger(__name__)

OWNER_COUNT = 2
# Each worker holds one model in memory.
_WORKER_COUNT = 4


class ModelCopier:
    def __init__(
        self, node_name: str, directory: ObjectDirectory, references: References, objects: ObjectStore
    ) -> None:
        self._node_name = node_name
        self._directory = directory
        self._references = references
        self._objects = objects
        self._missing_models: set[ObjectReference] = set()

    async def keep_uploaded_model(self, reference: ObjectReference, data: memoryview) -> None:
        """`data` is verified. A failure is only logged, because the bucket has the model."""
        try:
            self._directory.check_free_space(reference, IoClass.BACKGROUND)  # A copy leaves the whole reserve.
            if not await self._directory.buffer_object(reference, IoClass.MODEL, lambda item: item.copy_bytes(data)):
                await self._directory.write_group([(reference, data)], IoClass.MODEL)
        except ExpungeError as error:
            logger.debug("cannot keep a copy of %s: %s", reference.key, error)

    async def fetch_owned_models(self) -> None:
        """Fetch those that the previous call has missed too."""
        if self._references.view.is_draining:  # A member with another disk may have this node's name.
            return
        layout, previous_models = get_layout(self._references.view.nodes), self._missing_models
        self._missing_models = {
            model
            for group in self._references.groups.values()
            for model in group.roots.models
            if not self._directory.has_copy(model)
            and self._node_name in layout.select_owners(get_placement_group(model.key))[:OWNER_COUNT]
        }
        await run_for_each(self._fetch_model, self._missing_models & previous_models, _WORKER_COUNT)

    async def _fetch_model(self, reference: ObjectReference) -> None:
        try:
            self._directory.check_key_is_live(reference.key)
            self._directory.check_free_space(reference, IoClass.BACKGROUND)
            data = await self._objects.get(reference)
            await self._directory.write_group([(reference, data)], IoClass.BACKGROUND)
        except ExpungeError as error:
            logger.debug("cannot fetch a copy of %s: %s", reference.key, error)
