"""Reads this store's share of the bucket in turn. A read that fails reports its key to `BucketVerifier`."""

import asyncio
import contextlib
import random

from expunge.control.replicas import get_layout, get_placement_group
from expunge.errors import UnavailableError
from expunge.formats import is_model_key
from expunge.services.store.references import References
from expunge.storage.objects.interface import ObjectStore

# A bucket charges for each request, and the link also carries the jobs' reads.
MIN_PAUSE_SECONDS = 2
_BYTES_PER_SECOND = 1e6


async def scrub_bucket(node_name: str, references: References, objects: ObjectStore) -> None:
    """Make one pass over the objects for which `node_name` ranks first, apart from models, which predictors read."""
    layout = get_layout(references.view.nodes)

    def is_first_owner(placement_group: str) -> bool:
        return layout.select_owners(placement_group)[:1] == (node_name,)

    for group in random.sample(list(references.groups), len(references.groups)):
        group_references = references.get_group(group)
        if group_references.roots.manifests and is_first_owner(group):
            with contextlib.suppress(UnavailableError):
                await group_references.read_manifests(objects)
        await asyncio.sleep(0)  # Object calls share this event loop.
        for key in list(group_references.by_key):
            reference = references.get_reference(key)
            if reference is None or reference.node or is_model_key(key):
                continue
            if is_first_owner(get_placement_group(key)):
                with contextlib.suppress(UnavailableError):
                    await objects.get(reference)
                await asyncio.sleep(max(MIN_PAUSE_SECONDS, reference.size / _BYTES_PER_SECOND))
