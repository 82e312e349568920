"""The call by which a controller learns, before any sweep, whether a disk is newer than the control state."""

import contextlib
from collections.abc import Iterable, Set

from expunge.formats import Message, parse_object_key
from expunge.protocol import Request

# No epoch has higher attempt ids, so a file with such a name is not an object of any cluster.
_MAX_ATTEMPT_ID = 2**53


class ObjectInventory(Message, frozen=True):
    # Those of the request's keys that exist.
    present_keys: list[str]
    # The highest attempt id of any object, or 0.
    last_attempt_id: int


class InspectObjects(Request[ObjectInventory], frozen=True):
    keys: list[str]


def find_last_attempt_id(keys: Iterable[str]) -> int:
    """Return the highest attempt id of `keys`, or 0."""
    last_attempt_id = 0
    for key in keys:
        with contextlib.suppress(ValueError):  # A bucket also holds keys that are not objects.
            _, attempt_id = parse_object_key(key)
            if last_attempt_id < attempt_id < _MAX_ATTEMPT_ID:
                last_attempt_id = attempt_id
    return last_attempt_id


def create_inventory(request: InspectObjects, stored_keys: Set[str]) -> ObjectInventory:
    return ObjectInventory([key for key in request.keys if key in stored_keys], find_last_attempt_id(stored_keys))
