"""Empties the disk of a node that was removed while its store runs.

A durable copy is deleted only after each of its owners among the members has made its own durable, so removing running
nodes loses nothing, however many of an object's copies they held.
"""

import logging
import random
import time

from expunge.control.replicas import get_layout, get_placement_group
from expunge.errors import ExpungeError
from expunge.formats import ObjectReference
from expunge.services.store.concurrency import run_for_each
from expunge.services.store.directory import ObjectDirectory
from expunge.services.store.references import References, get_group
from expunge.storage.objects.io_classes import IoClass
from expunge.storage.objects.protocol import ConfirmCopies, create_write_request, get_whole_range
from expunge.transport.rpc import RpcPool

logger = logging.getLogger(__name__)

# Each worker holds one object in memory.
_WORKER_COUNT = 4
# A pass starts no transfer after this long, so that the next one works from current references.
_PASS_SECONDS = 10
_CALL_TIMEOUT_SECONDS = 120


class Drainer:
    """`holds_replicas` is false with s3, where every local copy is a cache."""

    def __init__(self, directory: ObjectDirectory, references: References, pool: RpcPool, holds_replicas: bool) -> None:
        self._directory = directory
        self._references = references
        self._pool = pool
        self._holds_replicas = holds_replicas

    async def drain_objects(self) -> None:
        """Make one pass over the referenced objects. The sweeper deletes the others."""
        keys = [key for sizes in self._directory.sizes.values() for key in sizes]
        random.shuffle(keys)  # The objects of an unreachable owner must not starve the others.
        deadline = time.monotonic() + _PASS_SECONDS
        await run_for_each(self._drain_object, (key for key in keys if time.monotonic() < deadline), _WORKER_COUNT)

    async def _drain_object(self, key: str) -> None:
        if (reference := self._references.get_reference(key)) is None:
            return
        try:
            if self._holds_replicas and not reference.node:
                await self._copy_to_owners(reference)
            await self._directory.delete(get_group(key), [key])
        except ExpungeError as error:
            logger.debug("cannot drain %s: %s", key, error)

    async def _copy_to_owners(self, reference: ObjectReference) -> None:
        nodes = {node.name: node for node in self._references.view.nodes}
        for name in get_layout(nodes.values()).select_owners(get_placement_group(reference.key)):
            host, port = nodes[name].host, nodes[name].get_port("store")
            if await self._pool.call(host, port, ConfirmCopies([reference], name), _CALL_TIMEOUT_SECONDS):
                continue
            # Members repair only from members, so this store must push its copy, unless that is corrupt.
            if (data := await self._directory.read(get_whole_range(reference), IoClass.REPAIR)) is not None:
                request = create_write_request([(reference, data)], IoClass.REPAIR)
                await self._pool.call(host, port, request, _CALL_TIMEOUT_SECONDS)
