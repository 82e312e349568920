"""Removes the fields of a later release from a reply. The types of the configuration would refuse them."""

from typing import Any, get_args, get_origin

import msgspec

from expunge.privacy.bodies import StrictBody


def remove_unknown_fields(value: Any, value_type: Any) -> Any:
    """Return the decoded JSON `value` with only the fields of `value_type`. Signed data stays whole."""
    if isinstance(value, list) and get_origin(value_type) is list:
        return [remove_unknown_fields(item, get_args(value_type)[0]) for item in value]
    if isinstance(value, dict) and hasattr(value_type, "__struct_fields__") and not issubclass(value_type, StrictBody):
        types = {field.encode_name: field.type for field in msgspec.structs.fields(value_type)}
        return {name: remove_unknown_fields(item, types[name]) for name, item in value.items() if name in types}
    return value
