"""Decides whether every line of a list of users has only one reading. It imports no Arrow.

A total, a heading or a label can be in any language, so nothing here knows a word. A list has one reading if all of
its ids have one form, and none could be a heading, a count or several fields. Any other list needs the operator's own
count of its requests (journal/decisions/list-grammar.md).
"""

import re
import statistics
import unicodedata
from collections import Counter
from collections.abc import Callable, Hashable, Iterator, Sequence
from itertools import accumulate, islice
from typing import NamedTuple

# A number below this, beside a text, could be any tally, such as the requests of the year.
_MIN_LONG_NUMBER = 1_000_000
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

IdForm = Callable[[str], bool]


class Request(NamedTuple):
    user_id: str
    # The other cells of its row, without surrounding spaces.
    other_cells: list[str]
    line_number: int


def _compute_pattern(text: str) -> str | None:
    """Return `u9` for `u2811`, `@` for an address, and None for a text that could be a heading."""
    if _ADDRESS.fullmatch(text):
        return "@"
    pattern, number_count = _DIGITS.subn("9", text)
    return pattern if number_count else None


def is_word(text: str) -> bool:
    return _compute_pattern(text) is None and _compute_token_length(text) is None


def _is_short_number(text: str) -> bool:
    return bool(_NUMBER.fullmatch(text)) and int(text) < _MIN_LONG_NUMBER


def _compute_token_length(text: str) -> int | None:
    """Return the length of a text that can be a generated token, such as a UUID."""
    min_length = _MIN_TOKEN_LENGTH if _DIGITS.search(text) else _MIN_LETTER_TOKEN_LENGTH
    return len(text) if len(text) >= min_length and " " not in text else None


def find_id_form(user_ids: Sequence[str]) -> IdForm:
    """Return a predicate for the form that most of `user_ids` have. A word has no form."""
    lengths = [len(user_id) for user_id in user_ids if _NUMBER.fullmatch(user_id)]
    if 2 * len(lengths) >= len(user_ids):
        median_length = statistics.median_high(lengths)
        max_difference = median_length // _DIGITS_PER_LENGTH_DIFFERENCE
        return lambda text: bool(_NUMBER.fullmatch(text)) and abs(len(text) - median_length) <= max_difference
    functions: tuple[Callable[[str], Hashable], ...] = (_compute_pattern, _compute_token_length)
    counts = Counter((function, form) for function in functions for form in map(function, user_ids) if form)
    if not counts:
        return lambda text: False
    compute_form, common_form = max(counts, key=counts.__getitem__)
    return lambda text: compute_form(text) == common_form


def list_fragments(text: str) -> set[str]:
    """Return every part of `text` that could be an id: `28` and `user#28` of `Also user#28`. A date is none."""
    runs = _RUN.findall(_DATE_OR_TIME.sub(" ", text))
    fragments = (
        fragment for start in range(len(runs)) for fragment in accumulate(runs[start : start + _MAX_FRAGMENT_RUNS])
    )
    return {fragment for fragment in fragments if fragment == fragment.strip()}


def find_embedded_ids(user_ids: Sequence[str], has_id_form: IdForm, heading: str = "") -> dict[str, set[str]]:
    """Return, for each irregular id, the ids that it could stand for: `2811` for `2811 gdpr` or `2811*`."""
    prefix_length = _get_namespace_length(user_ids)

    def list_embedded_ids(user_id: str) -> set[str]:
        if heading[:1].isalpha() and user_id.lower().endswith(heading.lower()):
            return {user_id[: -len(heading)]} - {""}
        if _has_separator(user_id, prefix_length):
            fields = {field for separator in _FIELD_SEPARATORS for field in separator.split(user_id)}
            return fields - {user_id, ""}
        if has_id_form(user_id):
            return set()
        return set(filter(has_id_form, list_fragments(unicodedata.normalize("NFKC", user_id))))

    pairs = ((user_id, texts) for user_id in user_ids if (texts := list_embedded_ids(user_id)))
    return dict(islice(pairs, _MAX_IRREGULAR_IDS))


def _has_separator(user_id: str, prefix_length: int) -> bool:
    return bool(_SEPARATOR.search(user_id, prefix_length)) and not _ADDRESS.fullmatch(user_id)


def list_ambiguities(requests: Sequence[Request], has_id_form: IdForm) -> Iterator[str]:
    """Yield the other readings of `requests`: first those of unusual lines, then those that many lines have."""
    user_ids = [request.user_id for request in requests]
    are_numbers = all(map(_NUMBER.fullmatch, user_ids))
    has_references = are_numbers and _has_reference_column(requests)
    for request in _find_totals(requests, has_references) if are_numbers else ():
        yield f"line {request.line_number} could be a count or a sum of other lines"
    if has_references:
        return
    if all(map(is_word, user_ids)):
        yield "the ids are words, so any of them could be a heading"
    for user_id, _, line_number in requests:
        if not has_id_form(user_id):
            reading = "could be a heading" if is_word(user_id) else "differs in form from the other ids"
            yield f"line {line_number} {reading}"
    prefix_length = _get_namespace_length(user_ids)
    for user_id, other_cells, line_number in requests:
        if _has_separator(user_id, prefix_length):
            yield f"line {line_number} could have several fields"
        if any(other_cells) and _is_short_number(user_id):
            yield "the ids are short numbers beside other cells, so any row could be a labelled total"


def _has_reference_column(requests: Sequence[Request]) -> bool:
    """Return whether, in one column, each user has a ticket number or an address of their own, all of one pattern."""
    for column in zip(*(request.other_cells for request in requests), strict=True):
        pattern = _compute_pattern(column[0])
        if pattern and _REFERENCE_PATTERN.fullmatch(pattern) and set(map(_compute_pattern, column)) == {pattern}:
            pairs = set(zip(column, (request.user_id for request in requests), strict=True))
            if len(set(column)) == len(pairs):
                return True
    return False


def _get_namespace_length(user_ids: Sequence[str]) -> int:
    """Return the length of a prefix such as `auth0|` that several ids, and all of them, start with."""
    match = _NAMESPACE.match(user_ids[0])
    is_shared = match and len(set(user_ids)) > 1 and all(user_id.startswith(match[0]) for user_id in user_ids)
    return match.end() if match and is_shared else 0


def _find_totals(requests: Sequence[Request], has_references: bool) -> Iterator[Request]:
    """Yield the `requests` whose number could count lines, or sums the numbers next to it."""
    numbers = [int(request.user_id) for request in requests]
    prefix_sums = list(accumulate(numbers, initial=0))
    prefix_lengths = {prefix_sum: length for length, prefix_sum in enumerate(prefix_sums)}
    for index, (request, number) in enumerate(zip(requests, numbers, strict=True)):
        if (
            (number <= requests[-1].line_number and not has_references)
            or prefix_lengths.get(prefix_sums[index] - number, index) < index - 1
            or prefix_lengths.get(prefix_sums[index + 1] + number, index) > index + 2
        ):
            yield request
