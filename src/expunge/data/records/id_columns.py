"""Applies `normalize_id` to a column. Arrow kernels skip the ids that it would return unchanged."""

import re
from collections.abc import Iterator, Sequence
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.api import MAX_ID_BYTES
from expunge.config import IdType
from expunge.data.kernels.columns import get_packed_values
from expunge.data.records.ids import DAMAGE_PATTERNS, NULL_MARKERS, PHONE_DIGITS_PATTERN, VERBATIM_ADVICE, normalize_id
from expunge.data.records.rounded_ids import MIN_UNSAFE_INTEGER, SPREADSHEET_DIGIT_COUNT, is_double_column
from expunge.errors import InvalidInputError

_UUID_PATTERN = "[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{12}"
# An id that matches the pattern of its type needs no conversion.
_CANONICAL_PATTERNS = {
    "integer": "0|-?[1-9][0-9]*",
    "uuid": _UUID_PATTERN,
    "phone": rf"\+{PHONE_DIGITS_PATTERN}",
    "email": r"[a-z0-9._%+-]+@(?:[a-z0-9-]+\.)+[a-z][a-z0-9-]+",
}
# Latin, Greek, Cyrillic, Hebrew and Arabic letters, kana, ideographs and Hangul. Any sequence of them is in NFC.
_NFC_STABLE_RANGES = (
    "\x00-\u02ff\u0391-\u03ce\u0400-\u0482\u05d0-\u05ea\u0621-\u064a"  # Alphabets.
    "\u3041-\u3096\u30a1-\u30fc\u4e00-\u9fff\uac00-\ud7a3"  # East Asian scripts.
)
# Arrow compiles the patterns in each call, which takes about 1 ms, or as long as Python needs for this many ids.
MIN_VECTORIZED_ROW_COUNT = 128
# A superset of what `auto` respells: other characters, an address that is not lower-case ASCII, and a UUID's variants.
_AUTO_PATTERNS = (
    f".*[^{_NFC_STABLE_RANGES}].*",
    r".*[^\x00-@\[-\x7f].*@.*|.*@.*[^\x00-@\[-\x7f].*",
    r"[0-9a-f-]*[A-F][0-9a-fA-F-]*|(?i:urn:uuid:).*|\{.*|.*\}",
)
# How programming languages print a missing value. Each is also a plausible user name.
_NULL_WORDS = ("null", "Null", "None", "none", "NONE", "nan", "NAN", "nil", "undefined")
NULL_WORD_REASON = (
    "the id is a word for a missing value, among ids that all have a digit or an @; correct it, or " + VERBATIM_ADVICE
)
# R and pandas write these. They are too common as ids for `find_null_words`.
_ALL_NULL_WORDS = (*_NULL_WORDS, "NA", "na", "n/a", "NaT")
# Dumps of forums write these as the author. A cluster may have stored them, so only an import refuses them.
_DELETED_AUTHORS = ("[deleted]", "[removed]")
DELETED_AUTHOR_REASON = (
    "the id is a tool's marker of a deleted author, so no erasure reaches the record; leave it out, or "
    + VERBATIM_ADVICE
)
# The defaults of numbers and UUIDs, punctuation, and the words that people write for a missing id.
_PLACEHOLDER_PATTERN = (
    r"[0[:punct:]]+|-1|(?i:[[:punct:]]?(?:null|none|nan|nat|nil|n/?a|undefined|unknown|missing|empty|blank|default|unset"
    r"|not set|tbd)[[:punct:]]?)"
)
NULL_WORD_REVISION_REASON = (
    "the id is a word for a missing value or a placeholder, so its revision would supersede the user's other records"
    f" without an id; correct it, or {VERBATIM_ADVICE}"
)
# Two ids of 19 digits. This applies to every request, so a chance match must be far rarer than for a whole file.
_MIN_ROUNDED_ZERO_COUNT = 8
# More distinct ids than any check of a rounded column needs.
MAX_SAMPLE_SIZE = 100


def find_zero_padded_ids(ids: pa.Array) -> np.ndarray | None:
    """Return the indexes of the numbers of over 15 digits in the string `ids`, or None if a later digit is not 0."""
    is_long = pc.greater(pc.binary_length(ids), SPREADSHEET_DIGIT_COUNT)
    if not is_long.true_count:
        return np.empty(0, np.int64)
    row_indexes = np.flatnonzero(pc.and_(is_long, pc.ascii_is_decimal(ids)).fill_null(False))
    # The first id settles nearly every exact column.
    for selection in (row_indexes[:1], row_indexes):
        if _count_significant_digits(ids.take(selection)) > SPREADSHEET_DIGIT_COUNT:
            return None
    return row_indexes


def _count_significant_digits(numbers: pa.Array) -> int:
    """Return the maximum length of the string `numbers` without their trailing zeros."""
    return pc.max(pc.binary_length(pc.ascii_rtrim(numbers, "0"))).as_py() or 0


def _match_long_integers(ids: pa.Array) -> tuple[np.ndarray, np.ndarray]:
    """Return whether each of the string `ids` is an integer of over 15 digits, and whether it is odd and above 2^53."""
    data, offsets = get_packed_values(ids)
    lengths = np.diff(offsets)
    if not (is_long := lengths > SPREADSHEET_DIGIT_COUNT).any():
        return is_long, is_long
    first_bytes = data.take(offsets[:-1], mode="clip")
    digits = pc.ascii_ltrim(ids, "-") if (is_negative := first_bytes == ord("-")).any() else ids
    is_integer = is_long & np.asarray(pc.ascii_is_decimal(digits).fill_null(False))
    is_unsafe = (lengths - is_negative > len(str(MIN_UNSAFE_INTEGER))) & (first_bytes != ord("0"))
    return is_integer, is_integer & is_unsafe & (data.take(offsets[1:] - 1, mode="clip") % 2 == 1)


def find_double_candidates(ids: pa.Array) -> np.ndarray | None:
    """Return the indexes of the long integers in the string `ids`, or None if one is odd, as no large double is."""
    # The first ids settle nearly every exact column.
    for selection in (ids[:MAX_SAMPLE_SIZE], ids):
        is_integer, is_odd = _match_long_integers(selection)
        if is_odd.any():
            return None
    return np.flatnonzero(is_integer)


def find_rounded_ids(ids: pa.Array) -> list[int]:
    """Return the indexes of the long numbers in the string `ids`, if a tool has rounded them beyond doubt."""
    return (_find_spreadsheet_ids(ids) or _find_double_ids(ids)) if len(ids) > 1 else []


def _find_double_ids(ids: pa.Array) -> list[int]:
    if (row_indexes := find_double_candidates(ids)) is None or len(row_indexes) < 2:
        return []
    is_rounded = is_double_column(ids.take(row_indexes).unique()[:MAX_SAMPLE_SIZE].to_pylist())
    return row_indexes.tolist() if is_rounded else []


def _find_spreadsheet_ids(ids: pa.Array) -> list[int]:
    if (row_indexes := find_zero_padded_ids(ids)) is None or len(row_indexes) < 2:
        return []
    numbers = ids.take(row_indexes).unique()
    zero_count = pc.sum(pc.binary_length(numbers)).as_py() - SPREADSHEET_DIGIT_COUNT * len(numbers)
    # Zeros from digit 14 on have another cause, such as milliseconds that are written as nanoseconds.
    has_spreadsheet_precision = _count_significant_digits(numbers) >= SPREADSHEET_DIGIT_COUNT - 1
    is_rounded = len(numbers) > 1 and zero_count >= _MIN_ROUNDED_ZERO_COUNT and has_spreadsheet_precision
    return row_indexes.tolist() if is_rounded else []


def find_rounded_parts(ids: pa.Array, bounds: Sequence[int]) -> Iterator[list[int]]:
    """Yield each non-empty `find_rounded_ids` of the parts of `ids` between consecutive `bounds`."""
    is_long = pc.greater(pc.binary_length(ids), SPREADSHEET_DIGIT_COUNT)
    if not is_long.true_count:
        return
    is_number = np.asarray(pc.and_(is_long, pc.ascii_is_decimal(ids)).fill_null(False))
    has_late_digit = pc.greater(pc.binary_length(pc.ascii_rtrim(ids, "0")), SPREADSHEET_DIGIT_COUNT).fill_null(False)
    number_counts, exact_counts, integer_counts, odd_counts = (
        np.diff(np.flatnonzero(mask).searchsorted(bounds))
        for mask in (is_number, is_number & np.asarray(has_late_digit), *_match_long_integers(ids))
    )
    may_be_rounded = ((number_counts > 1) & (exact_counts == 0)) | ((integer_counts > 2) & (odd_counts == 0))
    for index in np.flatnonzero(may_be_rounded).tolist():
        if row_indexes := find_rounded_ids(ids[bounds[index] : bounds[index + 1]]):
            yield row_indexes


def match_phone_numbers(ids: pa.Array | pa.ChunkedArray, sign: str) -> pa.Array | pa.ChunkedArray:
    """Return whether each of the string `ids` is `sign`, which is "+" or empty, and the digits of a phone number."""
    return _match_patterns(ids, [re.escape(sign) + PHONE_DIGITS_PATTERN])


def match_null_words(ids: pa.ChunkedArray) -> np.ndarray:
    """Return whether each of `ids` is a word that some tool writes for a missing value."""
    return _match_words(ids, _ALL_NULL_WORDS)


def match_placeholders(ids: pa.ChunkedArray) -> np.ndarray:
    """Return whether each of `ids` is a usual placeholder for a missing id."""
    return np.asarray(_match_patterns(ids, [_PLACEHOLDER_PATTERN]).fill_null(False))


def find_null_words(ids: pa.ChunkedArray) -> list[int]:
    """Return the indexes of words such as None among the string `ids`."""
    return list(np.flatnonzero(_match_words(ids, _NULL_WORDS)).tolist())


def find_deleted_authors(ids: pa.ChunkedArray) -> list[int]:
    """Return the indexes of markers such as `[deleted]` among the string `ids`."""
    return list(np.flatnonzero(_match_words(ids, _DELETED_AUTHORS)).tolist())


def are_ids_generated(ids: pa.Array | pa.ChunkedArray) -> bool | None:
    """Return whether none of the string `ids`, apart from null words, may be a user name. None: there is no other."""
    # The ids may not be valid UTF-8.
    other_ids = ids.cast(pa.large_binary()).filter(~_match_words(ids, _NULL_WORDS))
    are_generated: bool | None = pc.all(pc.match_substring_regex(other_ids, "[0-9@]|^$")).as_py()
    return are_generated


def _match_words(ids: pa.Array | pa.ChunkedArray, words: tuple[str, ...]) -> np.ndarray:
    """Return whether each of `ids` is in `words`. Only an id that ends like one of them is hashed."""
    data, offsets = get_packed_values(ids)
    is_last_byte = np.zeros(256, np.bool_)
    is_last_byte[[ord(word[-1]) for word in words]] = True
    is_match = is_last_byte.take(data.take(offsets[1:] - 1, mode="clip")) if len(data) else np.zeros(len(ids), np.bool_)
    if len(rows := np.flatnonzero(is_match)):
        is_match[rows] = pc.is_in(ids.take(rows).cast(pa.large_binary()), pa.array(words, pa.large_binary()))
    return is_match


def normalize_id_column(
    ids: pa.Array, id_type: IdType, *, is_verbatim: bool = False, pattern: str | None = None
) -> tuple[pa.Array, dict[str, np.ndarray]]:
    """Return the canonical `ids`, a large_string array, and the row indexes of each refusal. A refused id is null."""
    is_candidate = _select_candidates(ids, id_type, is_verbatim).fill_null(False)
    if pattern is not None:
        is_candidate = pc.or_(is_candidate, _select_mismatches(ids, pattern).fill_null(False))
    if not is_candidate.true_count:
        return ids, {}
    encoded = ids.filter(is_candidate).dictionary_encode()
    values: list[str | None] = []
    refused_codes: dict[str, list[int]] = {}
    for code, text in enumerate(encoded.dictionary.to_pylist()):
        try:
            values.append(normalize_id(text, id_type, is_verbatim=is_verbatim, pattern=pattern))
        except InvalidInputError as error:
            values.append(None)
            refused_codes.setdefault(str(error), []).append(code)
    rows = np.flatnonzero(is_candidate)
    refused_rows = {reason: rows[np.isin(encoded.indices, codes)] for reason, codes in refused_codes.items()}
    replacements = pa.array(values, pa.large_string()).take(encoded.indices)
    return pc.replace_with_mask(ids, is_candidate, replacements), refused_rows


def _select_candidates(ids: pa.Array, id_type: IdType, is_verbatim: bool) -> pa.Array:
    """Return a mask of at least the `ids` that `normalize_id` changes or refuses."""
    sizes = pc.binary_length(ids)
    has_invalid_size = pc.or_(pc.equal(sizes, 0), pc.greater(sizes, MAX_ID_BYTES))
    if id_type in _CANONICAL_PATTERNS:
        return pc.or_(has_invalid_size, pc.invert(_match_patterns(ids, [_CANONICAL_PATTERNS[id_type]])))
    patterns = [*(() if is_verbatim else DAMAGE_PATTERNS.values()), *(_AUTO_PATTERNS if id_type == "auto" else ())]
    if not patterns:
        return has_invalid_size
    # The commonest ids, which are numbers, need no regular expression.
    if not pc.ascii_is_alnum(ids).false_count:
        return pc.or_(has_invalid_size, _match_words(ids, NULL_MARKERS))
    if len(ids) < MIN_VECTORIZED_ROW_COUNT:
        return ids.is_valid()
    return pc.or_(has_invalid_size, _match_patterns(ids, patterns))


def _select_mismatches(ids: pa.Array, pattern: str) -> pa.Array:
    """Return a mask of at least the `ids` that do not match the operator's `pattern` in Python."""
    # RE2 lacks some of Python's syntax, and reads `\\s` and `[[:alpha:]]` differently.
    if len(ids) >= MIN_VECTORIZED_ROW_COUNT and not re.search(r"\\[sS]|\[:|\{,|\(\?[^:]", pattern):
        with suppress(pa.ArrowInvalid):
            return pc.invert(pc.match_substring_regex(ids, f"^(?:{pattern})$"))
    return ids.is_valid()


def _match_patterns(ids: pa.Array, patterns: list[str]) -> pa.Array:
    return pc.match_substring_regex(ids, f"(?s)^(?:{'|'.join(patterns)})$")
