"""Accounts for the lines above the header of a list of users. None of them is erased, so none may name a user.

Every field and word of such a line is looked up, except a number that is a date, a citation or the list's count. A
title of an unknown kind can therefore cause a refusal, but cannot hide a stored user.
"""

import re
from collections.abc import Iterator, Sequence

from expunge.data.id_forms import NUMBER_FORM, compute_form
from expunge.data.ids import trim_id
from expunge.data.list_ambiguities import DELIMITERS, Ambiguity, Row
from expunge.errors import InvalidInputError

_FIELD_SEPARATOR = re.compile(f"[{DELIMITERS}]")
_WORD = re.compile(r"""[^\s,;"'()]+""")
# `Urgent:28` has two parts, and `@ann:example.org` is looked up as a word too.
_WORD_PART = re.compile(r"[^:|/=&]+")
# The punctuation around an id, and the fraction of an integer that was written as a float.
_ID_AFFIX = re.compile(r"^\W{1,3}|(?:\.0{1,9})?\W{0,3}$")
_MAX_ID_WORD_COUNT = 5
# Of sequential ids, 99% have at most this many digits fewer than another one.
_MAX_LENGTH_DIFFERENCE = 2
_MONTH = (
    "jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sept?(?:ember)?|oct(?:ober)?"
    "|nov(?:ember)?|dec(?:ember)?"
)
_LIST_NAME = "erasures|deletions|requests"
_TITLE_WORD = re.compile(f"{_LIST_NAME}|{_MONTH}", re.IGNORECASE)
_YEAR, _DAY_OR_WEEK = r"20[1-3]\d", r"(?:[0-4]?\d|5[0-3])"
_EXPLAINED_NUMBERS = re.compile(
    r"(?<![\w@.#-])(?:"
    + "|".join(
        [
            r"[0-2]?\d:[0-5]\d(?::[0-5]\d)?",
            rf"(?:[0-3]?\d/){{1,2}}{_YEAR}|(?:[0-3]?\d/){{2}}\d\d|{_YEAR}(?:/\d{{1,3}}){{1,2}}",
            rf"{_YEAR} (?=(?:\w+ ){{0,2}}(?:{_LIST_NAME}))\w+",
            rf"year\W+{_YEAR}",
            # A year follows a word of its sentence. After a label or in a field of its own, it may be an id.
            rf"(?:(?:{_DAY_OR_WEEK}(?:\.|st|nd|rd|th)? )(?:\w+ )?|(?<=[^:\t] )|(?<=\()){_YEAR}",
            rf"{_DAY_OR_WEEK}[,/] ?{_YEAR}",
            rf"(?:[0-3]?\d ?(?:-|–|to) ?)?[0-3]?\d (?:{_MONTH})",
            rf"(?:{_MONTH}|week|[ck]w|month|quarter|art(?:icle)?|page|part|batch|version)[.:\s]+\d\d?"
            r"(?: (?:of|to) \d\d?)?",
            r"\A\d\d?\. (?=[^\W\d])\w",
        ]
    )
    + r")(?![\d@])",
    re.IGNORECASE,
)


def check_skipped_rows(rows: Sequence[Row], requests: Sequence[Row], id_index: int) -> list[Ambiguity]:
    """Refuse one of `rows`, which are above the header, if it has the form of `requests`. Return the ids to look up."""
    if not rows or not requests:
        return []
    user_ids = {row.cells[id_index] for row in requests}
    id_forms, min_length = set(map(compute_form, user_ids)), min(map(len, user_ids)) - _MAX_LENGTH_DIFFERENCE
    other_forms = {compute_form(cell) for index, cell in enumerate(requests[0].cells) if index != id_index}
    id_cases = {(user_id.istitle(), user_id.isupper()) for user_id in user_ids if user_id.isalpha()}
    has_capitalized_id = any(item.isalpha() and item[0].isupper() and not item.isupper() for item in user_ids)
    word_counts = {min(len(form.split()), _MAX_ID_WORD_COUNT) for form in id_forms} | {1}

    def has_id_form(text: str) -> bool:
        # `compute_form` does not distinguish `Erasures` from `GusBerg`.
        if text.isalpha() and any(capitalization := (text.istitle(), text.isupper())):
            return capitalization in id_cases
        return compute_form(text) in id_forms

    ambiguities = []
    for cells, line_number in rows:
        message = (
            f"line {line_number} is above the header and may be an id or contain one; move its request below the"
            " header, or delete the line if it is a title"
        )
        filled_cells = [cell for cell in cells if cell.strip()]
        own_cell = trim_id("".join(cells[id_index : id_index + 1]))
        id_cell = trim_id(filled_cells[0]) if len(filled_cells) == 1 else own_cell
        # A comma that is followed by a space continues a sentence.
        text = "".join(("," if cell.startswith(" ") else "\t") + cell for cell in filled_cells)[1:]
        candidates = set(_iterate_candidates(_EXPLAINED_NUMBERS.sub("\t", text), word_counts))
        candidates -= {str(len(requests)), str(len(user_ids))}
        candidates |= {item for item in _iterate_candidates(text, word_counts) if compute_form(item) != NUMBER_FORM}
        if NUMBER_FORM not in id_forms:
            candidates = {item for item in candidates if compute_form(item) != NUMBER_FORM}
        is_reordered_request = (
            len(filled_cells) > 1
            and compute_form(id_cell) in other_forms
            and not filled_cells[0].endswith(":")
            and any(
                has_id_form(cell) and (len(cell) >= min_length or not cell.isdecimal())
                for cell in candidates.intersection(filled_cells)
            )
        )
        is_ordinal = id_cell.endswith(".") and id_cell[:-1].isdecimal()
        spellings = {id_cell} if " " in id_cell or is_ordinal else {id_cell, _strip_affixes(id_cell)}
        is_name = own_cell.isalpha() and own_cell.istitle() and not _TITLE_WORD.fullmatch(own_cell)
        if is_reordered_request or (is_name and has_capitalized_id) or any(map(has_id_form, spellings)):
            raise InvalidInputError(message)
        ambiguities.append(Ambiguity(message, sorted({id_cell, *candidates} - {""})))
    return ambiguities


def _strip_affixes(word: str) -> str:
    """Return `28` for `#28` or `28.0`."""
    return _ID_AFFIX.sub("", word) or word


def _iterate_candidates(text: str, word_counts: set[int]) -> Iterator[str]:
    """Yield the fields of `text`, each sequence of one of `word_counts` words, and the parts of each word."""
    yield from map(trim_id, _FIELD_SEPARATOR.split(text))
    words = _WORD.findall(text)
    phrases = [" ".join(words[start : start + count]) for count in word_counts for start in range(len(words))]
    parts = [part for word in words for part in (*_WORD_PART.findall(word), word.partition(":")[2])]
    for phrase in (*phrases, *parts):
        yield from (phrase, phrase.rstrip(".:!?"), _strip_affixes(phrase))
