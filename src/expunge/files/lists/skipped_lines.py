"""Accounts for the lines above the header of a list of users. None of them is erased, so none may name a user.

Every field and word of such a line is looked up, except a number that is a date, a citation or the list's count. A
title of an unknown kind can therefore cause a refusal, but cannot hide a stored user.
"""

import re
from collections.abc import Iterator, Sequence

from expunge.data.records.id_lists import SUBJECT_PATTERN
from expunge.data.records.ids import trim_id
from expunge.errors import InvalidInputError
from expunge.files.lists.id_forms import MAX_LENGTH_DIFFERENCE, NUMBER_FORM, compute_form
from expunge.files.lists.list_ambiguities import DELIMITERS, Ambiguity, Row

_FIELD_SEPARATOR = re.compile(f"[{DELIMITERS}]")
_WORD = re.compile(r"""[^\s,;"'()]+""")
# An id may be any sequence of the parts of a word, such as `auth0|7` in `user#auth0|7`.
_WORD_PART = re.compile(r"[a-zA-Z0-9]+|[^\W_a-zA-Z0-9]+|[@+]")
# The parts that form one code, date or address, such as `Q1`, `UTC+1`, `31.03.2026` or `user-28`.
_COMPOUND = re.compile(r"(?:[\w@-]|(?<=\d)\.(?=\d)|(?<=[^\W\d])\+)+")
_SUBJECT_PREFIX = re.compile(rf"(?:{SUBJECT_PATTERN}|u?id)[_-]?(?:id[_-]?)?\d+", re.IGNORECASE)
# A shorter number within a compound is a day, a version or the like.
_MIN_JOINED_ID_LENGTH = 3
# The punctuation around an id, and the fraction of an integer that was written as a float.
_ID_AFFIX = re.compile(r"^\W{1,3}|(?:\.0{1,9})?\W{0,3}$")
_MAX_ID_WORD_COUNT = 5
# A UUID has five parts, and an address few more.
_MAX_ID_PART_COUNT = 8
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
            r"[0-2]?\d:[0-5]\d(?::[0-5]\d)?(?:\.\d+)?",
            rf"(?:[0-3]?\d/){{1,2}}{_YEAR}|(?:[0-3]?\d/){{2}}\d\d|{_YEAR}(?:/\d{{1,3}}){{1,2}}",
            rf"{_YEAR} (?=(?:\w+ ){{0,2}}(?:{_LIST_NAME}))\w+",
            rf"year\W+{_YEAR}",
            # A year follows a word of its sentence. After a label or in a field of its own, it may be an id.
            rf"(?:(?:{_DAY_OR_WEEK}(?:\.|st|nd|rd|th)? )(?:\w+ )?|(?<=[^:\t] )|(?<=\()){_YEAR}",
            rf"{_DAY_OR_WEEK}[,/] ?{_YEAR}",
            rf"(?:[0-3]?\d ?(?:-|–|to) ?)?[0-3]?\d (?:{_MONTH})",
            # A cell that may end with a person's name, such as `Jimmy Page`, does not explain the next one.
            rf"(?:(?:week|[ck]w|month|quarter|article|part|batch|version|(?<![^\t])page)[.:\s]+"
            rf"|(?:{_MONTH}|art|page)(?:[. ]*:\s*|[. ]+))\d\d?(?: (?:of|to) \d\d?)?",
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
    id_forms, min_length = set(map(compute_form, user_ids)), min(map(len, user_ids)) - MAX_LENGTH_DIFFERENCE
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
    for phrase in (*phrases, *(word.partition(":")[2] for word in words)):
        yield from (phrase, phrase.rstrip(".:!?"), _strip_affixes(phrase))
    for phrase in phrases:
        parts = list(_WORD_PART.finditer(phrase))
        for index, first_part in enumerate(parts):
            sequences = (phrase[first_part.start() : part.end()] for part in parts[index : index + _MAX_ID_PART_COUNT])
            yield from (sequence for sequence in sequences if compute_form(sequence) != NUMBER_FORM)
    for compound in _COMPOUND.findall(text):
        yield from _list_joined_numbers(compound)


def _list_joined_numbers(compound: str) -> list[str]:
    """Return the numbers of `compound` that may be ids: `2811` for `Kunde-2811`, and none for `2026-W12`."""
    numbers = re.findall(r"\d+", compound)
    if _strip_affixes(compound) in numbers or _SUBJECT_PREFIX.fullmatch(compound):
        return numbers[:1]
    is_hash_or_address = "@" in compound or (len(numbers) > 1 and any(map(str.isalpha, compound)))
    if is_hash_or_address or any(re.fullmatch(_YEAR, number) for number in numbers):
        return []
    return [number for number in numbers if len(number) >= _MIN_JOINED_ID_LENGTH]
