"""The canonical spelling of user ids and record ids. Ingest and erasure apply the same rule."""

import re
import unicodedata

from expunge.api import MAX_ID_BYTES
from expunge.config import IdType
from expunge.errors import InvalidInputError

# An id that matches the pattern of its type needs no conversion.
CANONICAL_PATTERNS = {
    "auto": r"^[ -@\[-~]*$",
    "integer": r"^(0|-?[1-9][0-9]*)$",
    "uuid": r"^[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{12}$",
}
_INTEGER = re.compile(r"[+-]?[0-9]+")
_UUID = re.compile(r"(?:urn:uuid:)?\{?([0-9a-f]{8})-?([0-9a-f]{4})-?([0-9a-f]{4})-?([0-9a-f]{4})-?([0-9a-f]{12})\}?")


def normalize_id(value: str | int, id_type: IdType) -> str:
    """Return the canonical spelling of `value`, or raise InvalidInputError that does not contain it."""
    if isinstance(value, bool) or not isinstance(value, str | int):
        raise InvalidInputError(f"an id must be a string or an integer, not {type(value).__name__}")
    try:
        text = str(value)
        byte_count = len(text.encode())
    except ValueError:
        raise InvalidInputError("an id must be valid Unicode") from None
    if not 0 < byte_count <= MAX_ID_BYTES:
        raise InvalidInputError(f"an id must have 1 to {MAX_ID_BYTES} bytes")
    if id_type == "integer":
        if not _INTEGER.fullmatch(text.strip()):
            raise InvalidInputError("an id of type integer must be a decimal integer")
        return str(int(text.strip()))
    if id_type == "uuid":
        match = _UUID.fullmatch(text.strip().lower())
        if not match:
            raise InvalidInputError("an id of type uuid must have 32 hexadecimal digits")
        return "-".join(match.groups())
    if id_type == "auto":
        is_uuid = re.match(CANONICAL_PATTERNS["uuid"], text.lower())
        is_address = re.fullmatch(r"[^@\s]+@[^@\s.]+(\.[^@\s.]+)+", text)
        return unicodedata.normalize("NFC", text.lower() if is_uuid or is_address else text)
    return text
