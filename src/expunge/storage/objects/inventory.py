"""The calls by which a controller learns, before any sweep, what a disk holds that the control state lacks."""

import contextlib
from collections.abc import Iterable, Set

from expunge.catalog import Catalog
from expunge.control.state.entities import BatchRecord
from expunge.formats import Message, parse_object_key
from expunge.protocol import Request

# No epoch has higher attempt ids, so a file with such a name is not an object of any cluster.
_MAX_ATTEMPT_ID = 2**53


class ObjectInventory(Message, frozen=True):
    # Those of the request's keys that exist.
    present_keys: list[str]
    # The highest attempt id of any object, or 0.
    last_attempt_id: int
    # Empty for a bucket.
    disk_id: str


class InspectObjects(Request[ObjectInventory], frozen=True):
    keys: list[str]
    # If false, the reply's `last_attempt_id` may be 0, which saves a scan of the store's index.
    needs_attempt_id: bool = True


class RecoveredBatches(Message, frozen=True):
    disk_id: str
    # Without batch numbers.
    records: list[BatchRecord]


class RecoverBatches(Request[RecoveredBatches], frozen=True):
    """Asks for valid batches with all records that the store has of these ingests, which were opened with `catalog`."""

    attempt_ids: tuple[int, ...]
    catalog: Catalog


def find_last_attempt_id(keys: Iterable[str]) -> int:
    """Return the highest attempt id of `keys`, or 0."""
    last_attempt_id = 0
    for key in keys:
        with contextlib.suppress(ValueError):  # A bucket also holds keys that are not objects.
            _, attempt_id = parse_object_key(key)
            if last_attempt_id < attempt_id < _MAX_ATTEMPT_ID:
                last_attempt_id = attempt_id
    return last_attempt_id


def create_inventory(request: InspectObjects, stored_keys: Set[str], disk_id: str = "") -> ObjectInventory:
    present_keys = [key for key in request.keys if key in stored_keys]
    return ObjectInventory(present_keys, find_last_attempt_id(stored_keys), disk_id)
