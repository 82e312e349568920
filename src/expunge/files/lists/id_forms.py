"""The form of a text: what the ids of one column have in common, and a title, heading or label lacks."""

import re
from collections import defaultdict
from collections.abc import Iterable

# What a generated id, a ticket number, a date or an address has, and a word lacks.
STRUCTURED_TEXT = re.compile(r"[\d@]")
NUMBER_FORM = "9"
MAX_SAMPLE_COUNT = 200
# Of sequential ids, 99% have at most this many digits fewer than another one.
MAX_LENGTH_DIFFERENCE = 2
_NUMBER = re.compile(r"[+-]?\d+")
_PUNCTUATION = re.compile(r"[\W_]")


def compute_form(text: str) -> str:
    """Return the class and the punctuation of each word: `A a` for `Erasure requests`, and `a9|` for `auth0|7`."""
    return " ".join(map(_compute_word_form, text.split()))


def compute_coarse_form(text: str) -> str:
    """Return the form of `text` without the punctuation that varies among the ids of one column."""
    form = compute_form(text)
    return re.sub("[._-]", "", form) if any(map(str.isalpha, form)) else form


def _compute_word_form(word: str) -> str:
    if _NUMBER.fullmatch(word):
        return NUMBER_FORM
    punctuation = set(_PUNCTUATION.findall(word))
    if not punctuation.isdisjoint("@|"):  # The names of domains and identity providers vary within a column.
        return "".join(sorted(punctuation.difference("._+-")))
    letter_class = "a" if word.islower() else "A" if word != word.lower() else "x" * any(map(str.isalpha, word))
    return letter_class + NUMBER_FORM * any(map(str.isdecimal, word)) + "".join(sorted(punctuation))


def sample_by_form(texts: Iterable[str]) -> list[list[str]]:
    """Return up to MAX_SAMPLE_COUNT of `texts` for each form, so that an unusual text is always included."""
    groups = defaultdict(list)
    for text in texts:
        groups[compute_form(text)].append(text)
    return [group[:: len(group) // MAX_SAMPLE_COUNT + 1] for group in groups.values()]
