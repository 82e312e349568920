"""Decodes JSON whose strings hold half of a surrogate pair, as when JavaScript or Java truncates a text in an emoji."""

import codecs
import contextlib
import json
import re
from collections import Counter
from collections.abc import Callable
from typing import TypeVar

import msgspec

Value = TypeVar("Value")

REPEATED_KEY_REASON = "occurs more than once in the JSON object, so one of its values would be lost"

# Group 1 matches what stays: a complete pair, any other escape, or text without escapes.
_SURROGATE_ESCAPE = re.compile(
    rb"(\\ud[89ab][0-9a-f]{2}\\ud[c-f][0-9a-f]{2}|\\[^u]|\\u[^d]|\\ud[0-7]|[^\\]+)++|\\ud[89a-f][0-9a-f]{2}",
    re.IGNORECASE,
)
# Each match calls Python, so this bounds the time that an invalid body holds the event loop. A lone surrogate takes up
# to two matches.
_MAX_MATCH_COUNT = 2 * 65_536
_MAX_FLAT_KEY_COUNT = 16
_OBJECT_DECODER = msgspec.json.Decoder(dict[str, msgspec.Raw])


def decode_replacing_surrogates(decode: Callable[[bytes | bytearray], Value], data: bytes | bytearray) -> Value:
    """Return `decode(data)`, without a byte order mark, and with U+FFFD for each lone surrogate.

    `normalize_id` refuses an id that holds U+FFFD.
    """
    try:
        return decode(data)
    except msgspec.ValidationError:
        raise
    except msgspec.DecodeError:
        data = data.removeprefix(codecs.BOM_UTF8)
        return decode(_SURROGATE_ESCAPE.sub(lambda match: match[0] if match[1] else rb"\ufffd", data, _MAX_MATCH_COUNT))


def find_repeated_key(document: str | bytes) -> tuple[int, str] | None:
    """Return the first key that an object of the valid JSON `document` repeats. msgspec keeps only its last value.

    The result starts with the index of that object, among all objects in the order of their closing braces.
    """
    return next(((index, key) for index, key in enumerate(list_repeated_keys(document)) if key is not None), None)


def list_repeated_keys(document: str | bytes) -> list[str | None]:
    """Return a repeated key or None for each object of the valid JSON `document`, in the order of closing braces."""
    repeated_keys: list[str | None] = []

    def check_object(pairs: list[tuple[str, object]]) -> None:
        is_unique = len(dict(pairs)) == len(pairs)
        repeated_keys.append(None if is_unique else Counter(key for key, _ in pairs).most_common(1)[0][0])

    json.loads(document, parse_int=str, parse_float=str, object_pairs_hook=check_object)
    return repeated_keys


def has_repeated_key(document: str | bytes) -> bool:
    if isinstance(document, bytes) and (colon_count := document.count(b":")) <= _MAX_FLAT_KEY_COUNT:
        # Each key is followed by a colon. This spares a second parse of a long list of ids.
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
            if len(_OBJECT_DECODER.decode(document)) == colon_count:
                return False
    return find_repeated_key(document) is not None
