"""The one check and normalization of user ids and record ids. Every entry point applies it to every id.

An erasure is only as exact as its id: `2201` does not erase the records of `2201.0`. So a spelling that a tool has
damaged is refused. It is not repaired, because the repaired id may be another user's
(journal/decisions/id-spellings.md). This module imports no Arrow; `id_columns.py` applies it to a column.
"""

import re
import unicodedata
from collections.abc import Callable

from expunge.api import MAX_ID_BYTES
from expunge.config import IdType
from expunge.data.records.spreadsheet_cells import UNSAFE_CELL_PATTERN
from expunge.errors import InvalidInputError

VERBATIM_ADVICE = "give --verbatim-ids (verbatim_ids in a request) if that is its real spelling"
# The types that accept any text, and so need DAMAGE_PATTERNS.
FREE_FORM_TYPES = ("auto", "string")

# Controls, and the code points that Unicode renders as nothing (Default_Ignorable_Code_Point).
INVISIBLE = (
    "\x00-\x1f\x7f-\x9f\xad\u034f\u061c\u115f\u1160\u17b4\u17b5\u180b-\u180f\u200b-\u200f\u2028-\u202e\u2060-\u206f"
    "\u3164\ufe00-\ufe0f\ufeff\uffa0\ufff0-\ufffb\U0001bca0-\U0001bca3\U0001d173-\U0001d17a\U000e0000-\U000e0fff"
)
_UNUSUAL_SPACES = "\xa0\u1680\u2000-\u200a\u202f\u205f"
SPACES = f" \t\r\n\u3000{_UNUSUAL_SPACES}"
_PADDING = re.compile(rf"\A[{SPACES}{INVISIBLE}]+|(?<![{SPACES}{INVISIBLE}])[{SPACES}{INVISIBLE}]+\Z")
# The only damaged ids that consist of ASCII letters and digits.
NULL_MARKERS = ("NULL", "NaN")
# Reason -> pattern of the whole id. Arrow evaluates them too, so they use only the syntax that `re` and RE2 share.
DAMAGE_PATTERNS = {
    "starts or ends with a space": f"[{SPACES}].*|.*[{SPACES}]",
    "is in scientific notation, so its last digits are lost": r"-?\d(?:[.,]\d+[eE]\+?|[eE]\+)\d+",
    "is a number with thousands separators": "|".join(
        rf"-?[1-9]\d{{0,2}}(?:[{separator}]\d{{3}})+(?:[.,]0+)?" for separator in (",", ".", "'’", " \xa0\u202f")
    ),
    "is an integer that was converted to a float": r"-?\d+[.,]0+",
    "holds an invisible character, a tab or a line break": f".*[{INVISIBLE}{_UNUSUAL_SPACES}].*",
    "holds U+FFFD, the mark of a failed decoding": ".*\ufffd.*",
    "is a date": r"\d\d?-{0}(?:-\d\d)?|{0}-\d\d|\d\d?/\d\d?/\d{{2,4}}".format(
        "(?:Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)"
    ),
    "is a spreadsheet's error value": r"##+|#(?:N/A|REF!|VALUE!|NAME\?|NUM!|DIV/0!|NULL!)",
    "is a tool's marker of a missing value": (
        rf"{'|'.join(NULL_MARKERS)}|\\N|N/A|\[object Object\]|[(<\[](?i:null|nil|none|NA)[)>\]]"
    ),
    "starts with the apostrophe that keeps a cell text in a spreadsheet": f"'(?:{UNSAFE_CELL_PATTERN})",
    "is wrapped in quotes or in a formula": r"""=?".*"|b?'.*'|“.*”|‘.*’""",
    "is wrapped in JSON, a constructor or a link": r"""[{\[] ?["'{].*|(?:ObjectId|UUID|Decimal)\(.*\)|mailto:.*""",
    "holds a doubled backslash, which is a database dump's escape": r".*[^\\]\\\\.*",
}
_DAMAGE = re.compile("|".join(DAMAGE_PATTERNS.values()), re.DOTALL | re.ASCII)
# 192.168.100.200 only resembles a number with thousands separators.
_IPV4_ADDRESS = re.compile(r"(?:(?:25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)(?:\.(?!\Z)|\Z)){4}", re.ASCII)
# Persian, Indic scripts and emoji need joiners, variation selectors and tags next to their own characters.
_SCRIPT_CHARACTER = f"[^\x00-\u05ff{INVISIBLE}{SPACES}]"
_SHAPING_CONTROLS = re.compile(
    f"(?<={_SCRIPT_CHARACTER})[\u180b-\u180f\ufe00-\ufe0f\U000e0020-\U000e01ef]*"
    f"(?:[\u200c\u200d](?={_SCRIPT_CHARACTER}))?"
)
_INTEGER = re.compile(r"[+-]?[0-9]+")
_UUID = re.compile(r"(?:urn:uuid:)?\{?([0-9a-f]{8})-?([0-9a-f]{4})-?([0-9a-f]{4})-?([0-9a-f]{4})-?([0-9a-f]{12})\}?")
_EMAIL_ADDRESS = re.compile(r"""[^\s@:/\\<>(),;"]+@(?:[^\s@:/\\<>(),;".]+\.)+[^\W\d_][\w-]+""")
# E.164, as people group its digits. A dot is no separator, because `+15035550143.0` would gain a digit.
PHONE_DIGITS_PATTERN = "[1-9][0-9]{6,14}"
_PHONE_NUMBER = re.compile(rf"\+{PHONE_DIGITS_PATTERN}")
_PHONE_SEPARATORS = re.compile(r"\Atel:|[ \xa0\u202f-]|\((?!0\))|\)")
PATTERN_REASON = (
    "the id does not match the cluster's user_id_pattern; to erase or export a user who was stored before that pattern,"
    " give --verbatim-ids (verbatim_ids in a request)"
)


def normalize_id(value: str | int, id_type: IdType, *, is_verbatim: bool = False, pattern: str | None = None) -> str:
    """Return the canonical spelling of `value`, or raise InvalidInputError that does not contain it.

    `is_verbatim` accepts a damaged spelling. It does not change the normalization, nor `id_type` and `pattern`.
    """
    if isinstance(value, bool) or not isinstance(value, str | int):
        raise InvalidInputError(f"an id must be a string or an integer, not {type(value).__name__}")
    text = _convert_to_bounded_text(value)
    is_plain = text.isascii() and text.isalnum() and text not in NULL_MARKERS
    if not (is_plain and id_type in FREE_FORM_TYPES):
        text = _convert_to_bounded_text(_CONVERTERS[id_type](text))
        if not is_verbatim and id_type in (*FREE_FORM_TYPES, "email") and (reason := find_id_error(text)):
            raise InvalidInputError(
                f"the id {reason}, and an erasure matches only one spelling; correct it, or {VERBATIM_ADVICE}"
            )
    if pattern is not None and not re.fullmatch(pattern, text, re.ASCII):
        raise InvalidInputError(PATTERN_REASON)
    return text


def _convert_to_bounded_text(value: str | int) -> str:
    try:
        text = str(value)
        byte_count = len(text.encode())
    except ValueError:
        raise InvalidInputError("an id must be valid Unicode") from None
    if not 0 < byte_count <= MAX_ID_BYTES:
        raise InvalidInputError(f"an id must have 1 to {MAX_ID_BYTES} bytes")
    return text


def _normalize_auto_id(text: str) -> str:
    text = unicodedata.normalize("NFC", text)
    # Without hyphens, 32 hexadecimal digits may be a case-sensitive token.
    if text.count("-") == 4 and (match := _UUID.fullmatch(text.lower())):
        return "-".join(match.groups())
    # Lower-casing can produce a sequence that composes.
    return unicodedata.normalize("NFC", text.lower()) if _EMAIL_ADDRESS.fullmatch(text) else text


def _normalize_integer(text: str) -> str:
    if not _INTEGER.fullmatch(text.strip()):
        raise InvalidInputError("an id of type integer must be a decimal integer")
    return str(int(text.strip()))


def _normalize_uuid(text: str) -> str:
    if not (match := _UUID.fullmatch(text.strip().lower())):
        raise InvalidInputError("an id of type uuid must have 32 hexadecimal digits")
    return "-".join(match.groups())


def _normalize_phone_number(text: str) -> str:
    if not _PHONE_NUMBER.fullmatch(text := _PHONE_SEPARATORS.sub("", text.strip())):
        raise InvalidInputError(
            "an id of type phone must be a + and 7 to 15 digits, with the country code; a spreadsheet drops the +"
            " unless the column is formatted as text"
        )
    return text


def _normalize_email_address(text: str) -> str:
    if not _EMAIL_ADDRESS.fullmatch(text := _normalize_auto_id(text.strip())):
        raise InvalidInputError("an id of type email must be one address of the form local@domain.tld")
    return text


_CONVERTERS: dict[IdType, Callable[[str], str]] = {
    "auto": _normalize_auto_id,
    "string": str,
    "integer": _normalize_integer,
    "uuid": _normalize_uuid,
    "phone": _normalize_phone_number,
    "email": _normalize_email_address,
}


def find_id_error(text: str) -> str | None:
    """Return how a tool has damaged the id `text`, as a key of DAMAGE_PATTERNS, or None."""
    if not text.isascii():
        text = _SHAPING_CONTROLS.sub("", text)
    if not _DAMAGE.fullmatch(text) or _IPV4_ADDRESS.fullmatch(text):
        return None
    return next(reason for reason, pattern in DAMAGE_PATTERNS.items() if re.fullmatch(pattern, text, _DAMAGE.flags))


def trim_id(text: str) -> str:
    """Remove spaces and invisible characters from both ends of `text`, unless it is intact."""
    if not find_id_error(text):
        return text
    trimmed_text = _PADDING.sub("", text)
    # A variation selector after an emoji is part of the id.
    controls = _SHAPING_CONTROLS.match(text, text.index(trimmed_text) + len(trimmed_text))
    return trimmed_text + (controls[0] if controls else "")
