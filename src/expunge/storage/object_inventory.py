"""The call by which a controller learns, before any sweep, whether a disk is newer than the control state."""

import contextlib
from collections.abc import Set

from expunge.formats import Message, parse_object_key
from expunge.protocol import Request


class ObjectInventory(Message, frozen=True):
    # Those of the request's keys that exist.
    present_keys: list[str]
    # The highest attempt id of any object, or 0.
    last_attempt_id: int


class InspectObjects(Request[ObjectInventory], frozen=True):
    keys: list[str]


def create_inventory(request: InspectObjects, stored_keys: Set[str]) -> ObjectInventory:
    last_attempt_id = 0
    for key in stored_keys:
        with contextlib.suppress(ValueError):  # A bucket also holds keys that are not objects.
            _, attempt_id = parse_object_key(key)
            last_attempt_id = max(last_attempt_id, attempt_id)
    return ObjectInventory([key for key in request.keys if key in stored_keys], last_attempt_id)
