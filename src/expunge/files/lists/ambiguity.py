"""Decides whether every line of a list of users has only one reading. It imports no Arrow.

A total, a heading or a label can be in any language, so nothing here knows a word. A list has one reading if all of
its ids have one form, and none could be a heading, a count or several fields. Any other list needs the operator's own
count of its requests (journal/decisions/list-grammar.md).
"""

import operator
import re
import statistics
import unicodedata
from collections import Counter
from collections.abc import Callable, Hashable, Iterator, Sequence
from functools import partial
from itertools import accumulate, compress, count, islice
from typing import NamedTuple

from expunge.files.lists.listed_ids import select_character_indexes, select_indexes

# The lengths of numeric ids may differ from their median by one digit in this many.
_DIGITS_PER_LENGTH_DIFFERENCE = 6
# From these lengths on, ids of one length have one form, with and without a digit.
_MIN_TOKEN_LENGTH = 8
_MIN_LETTER_TOKEN_LENGTH = 20
# A UUID has up to 36 runs of digits, of letters and of other characters.
_MAX_FRAGMENT_RUNS = 40
# A list with more irregular ids has them by design, or by one mistake that the first of them show.
_MAX_IRREGULAR_IDS = 1000

_NUMBER = re.compile(r"[0-9]{1,40}")
# A number below a million, beside a text, could be any tally, such as the requests of the year.
_SHORT_NUMBER = re.compile(r"0{0,34}[0-9]{1,6}")
_DIGITS = re.compile(r"\d+")
# The scripts from Thai on include those without spaces between words, so each of their letters is a run.
_RUN = re.compile(r"\d+|[A-Za-z]+|[^\W\d_A-Za-z\u0e00-\U0010ffff]+|.", re.DOTALL)
# An email address, or a Matrix id.
_ADDRESS = re.compile(r"[^\s@,;:|<]+@[\w-]+(?:\.[\w-]+)+|@[^\s@:]+:[\w.-]+")
_SEPARATOR = re.compile(r"[^\w.@+-]")
# Any run of separators; only spaces; and any but those of `auth0|7` or `@ann:example.org`.
_FIELD_SEPARATORS = [re.compile(pattern) for pattern in (r"[^\w.@+-]+", r"\s+", r"\s*[^\w\s.@:|+-]+\s*")]
_NAMESPACE = re.compile(r"[^\W\d][\w.-]*[|:]")
# A ticket number or an address. A total can have a date or a row number, but neither of these.
_REFERENCE_PATTERN = re.compile(r"@|(?:#|[^\W\d])\S*")
_DATE_OR_TIME = re.compile(r"(?<!\d)\d{1,4}([-/.])\d\d?\1\d{1,4}(?!\d)|(?<!\d)\d\d?:\d\d(?::\d\d)?(?!\d)")


class IdForm(NamedTuple):
    """The form that most ids of a list have. A word has no form."""

    matches: Callable[[str], bool]
    # Ascending: the ids of the list that lack it.
    irregular_indexes: list[int]


class Requests(NamedTuple):
    """Columns with one item for each request. A list can have millions, so the checks work on whole columns."""

    user_ids: Sequence[str]
    # The other cells of the rows, without surrounding spaces.
    other_columns: list[list[str]]
    line_numbers: Sequence[int]


def _compute_patterns(texts: Sequence[str]) -> list[str | None]:
    """Return `u9` for `u2811`, `@` for an address, and None for a text that could be a heading. No text has a NUL."""
    joined_texts = "\0".join(texts)
    patterns = [pattern if "9" in pattern else None for pattern in _DIGITS.sub("9", joined_texts).split("\0")]
    for index in select_indexes(_ADDRESS.fullmatch, texts) if "@" in joined_texts else ():
        patterns[index] = "@"
    return patterns


def _compute_pattern(text: str) -> str | None:
    return _compute_patterns([text])[0]


def is_word(text: str) -> bool:
    return _compute_pattern(text) is None and _compute_token_length(text) is None


def _compute_token_length(text: str) -> int | None:
    """Return the length of a text that can be a generated token, such as a UUID."""
    min_length = _MIN_TOKEN_LENGTH if _DIGITS.search(text) else _MIN_LETTER_TOKEN_LENGTH
    return len(text) if len(text) >= min_length and " " not in text else None


def find_id_form(user_ids: Sequence[str]) -> IdForm:
    are_numbers = list(map(bool, map(_NUMBER.fullmatch, user_ids)))
    lengths = list(map(len, compress(user_ids, are_numbers)))
    if 2 * len(lengths) >= len(user_ids):
        median_length = statistics.median_high(lengths)
        max_difference = median_length // _DIGITS_PER_LENGTH_DIFFERENCE
        is_regular_length = range(median_length - max_difference, median_length + max_difference + 1).__contains__
        are_regular = map(operator.and_, are_numbers, map(is_regular_length, map(len, user_ids)))
        return IdForm(
            lambda text: bool(_NUMBER.fullmatch(text)) and is_regular_length(len(text)),
            list(select_indexes(operator.not_, are_regular)),
        )
    token_lengths = list(map(_compute_token_length, user_ids))
    # If all are tokens of one length, as UUIDs are, then a few different patterns show that no pattern is as common.
    are_tokens = None not in token_lengths and len(set(token_lengths)) == 1 < len(
        set(_compute_patterns(user_ids[:100]))
    )
    forms: dict[Callable[[str], Hashable], Sequence[Hashable]] = {
        _compute_pattern: [] if are_tokens else _compute_patterns(user_ids),
        _compute_token_length: token_lengths,
    }
    counts = {
        (function, form): id_count
        for function, values in forms.items()
        for form, id_count in Counter(filter(None, values)).most_common(1)
    }
    if not counts:
        return IdForm(lambda text: False, list(range(len(user_ids))))
    compute_form, common_form = max(counts, key=counts.__getitem__)
    return IdForm(
        lambda text: compute_form(text) == common_form,
        list(select_indexes(partial(operator.ne, common_form), forms[compute_form])),
    )


def list_fragments(text: str) -> set[str]:
    """Return every part of `text` that could be an id: `28` and `user#28` of `Also user#28`. A date is none."""
    runs = _RUN.findall(_DATE_OR_TIME.sub(" ", text))
    fragments = (
        fragment for start in range(len(runs)) for fragment in accumulate(runs[start : start + _MAX_FRAGMENT_RUNS])
    )
    return {fragment for fragment in fragments if fragment == fragment.strip()}


def find_embedded_ids(user_ids: Sequence[str], id_form: IdForm, heading: str = "") -> dict[str, set[str]]:
    """Return, for each irregular id, the ids that it could stand for: `2811` for `2811 gdpr` or `2811*`."""
    prefix_length, has_heading = _get_namespace_length(user_ids), heading[:1].isalpha()

    def list_embedded_ids(user_id: str) -> set[str]:
        if has_heading and user_id.lower().endswith(heading.lower()):
            return {user_id[: -len(heading)]} - {""}
        if _has_separator(user_id, prefix_length):
            fields = {field for separator in _FIELD_SEPARATORS for field in separator.split(user_id)}
            return fields - {user_id, ""}
        return set(filter(id_form.matches, list_fragments(unicodedata.normalize("NFKC", user_id))))

    indexes = {*id_form.irregular_indexes, *_select_separator_indexes(user_ids, prefix_length)}
    if has_heading:
        indexes.update(select_indexes(operator.methodcaller("endswith", heading.lower()), map(str.lower, user_ids)))
    irregular_ids = map(user_ids.__getitem__, sorted(indexes))
    pairs = ((user_id, texts) for user_id in irregular_ids if (texts := list_embedded_ids(user_id)))
    return dict(islice(pairs, _MAX_IRREGULAR_IDS))


def _has_separator(user_id: str, prefix_length: int) -> bool:
    return bool(_SEPARATOR.search(user_id, prefix_length)) and not _ADDRESS.fullmatch(user_id)


def _select_separator_indexes(user_ids: Sequence[str], prefix_length: int) -> Iterator[int]:
    indexes = select_character_indexes(_SEPARATOR, user_ids)
    return (index for index in indexes if _has_separator(user_ids[index], prefix_length))


def list_ambiguities(requests: Requests, id_form: IdForm) -> Iterator[str]:
    """Yield the other readings of `requests`: first those of unusual lines, then those that many lines have."""
    user_ids, line_numbers = requests.user_ids, requests.line_numbers
    are_numbers = all(map(_NUMBER.fullmatch, user_ids))
    has_references = are_numbers and _has_reference_column(requests)
    for index in _find_totals(requests, has_references) if are_numbers else ():
        yield f"line {line_numbers[index]} could be a count or a sum of other lines"
    if has_references:
        return
    if all(map(is_word, user_ids)):
        yield "the ids are words, so any of them could be a heading"
    for index in id_form.irregular_indexes:
        reading = "could be a heading" if is_word(user_ids[index]) else "differs in form from the other ids"
        yield f"line {line_numbers[index]} {reading}"
    # An id with a separator is no number.
    prefix_length = _get_namespace_length(user_ids)
    separator_indexes = set(() if are_numbers else _select_separator_indexes(user_ids, prefix_length))
    short_indexes = select_indexes(_SHORT_NUMBER.fullmatch, user_ids) if requests.other_columns else ()
    for index in sorted(separator_indexes.union(short_indexes)):
        if index in separator_indexes:
            yield f"line {line_numbers[index]} could have several fields"
        elif any(column[index] for column in requests.other_columns):
            yield "the ids are short numbers beside other cells, so any row could be a labelled total"


def _has_reference_column(requests: Requests) -> bool:
    """Return whether, in one column, each user has a ticket number or an address of their own, all of one pattern."""
    for column in requests.other_columns:
        pattern = _compute_pattern(column[0])
        if pattern and _REFERENCE_PATTERN.fullmatch(pattern) and set(_compute_patterns(column)) == {pattern}:
            distinct_count = len(set(column))
            if distinct_count == len(column) or distinct_count == len(set(zip(column, requests.user_ids, strict=True))):
                return True
    return False


def _get_namespace_length(user_ids: Sequence[str]) -> int:
    """Return the length of a prefix such as `auth0|` that several ids, and all of them, start with."""
    match = _NAMESPACE.match(user_ids[0])
    is_shared = match and len(set(user_ids)) > 1 and all(user_id.startswith(match[0]) for user_id in user_ids)
    return match.end() if match and is_shared else 0


def _find_totals(requests: Requests, has_references: bool) -> list[int]:
    """Return the indexes of the `requests` whose number could count lines, or sums the numbers next to it."""
    numbers = list(map(int, requests.user_ids))
    prefix_sums = list(accumulate(numbers, initial=0))
    prefix_lengths = dict(zip(prefix_sums, count()))
    # A sum is at least that of the two numbers before it, or after it.
    pair_sums = list(map(operator.add, numbers, numbers[1:]))
    indexes = {
        index
        for index in compress(count(2), map(operator.ge, numbers[2:], pair_sums))
        if prefix_lengths.get(prefix_sums[index] - numbers[index], index) < index - 1
    }
    indexes.update(
        index
        for index in compress(count(), map(operator.ge, numbers, pair_sums[1:]))
        if prefix_lengths.get(prefix_sums[index + 1] + numbers[index], index) > index + 2
    )
    return sorted(indexes.union(() if has_references else select_indexes(requests.line_numbers[-1].__ge__, numbers)))
