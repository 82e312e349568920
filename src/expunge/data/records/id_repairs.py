"""The ids that a damaged spelling may stand for. They serve only to report records, never to store or erase any."""

import operator
import re
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice, product

from expunge.config import IdType
from expunge.data.records.ids import INVISIBLE, PHONE_DIGITS_PATTERN, SPACES, find_id_error, normalize_id
from expunge.errors import InvalidInputError

_PHONE_NUMBER = re.compile(rf"(\+?)({PHONE_DIGITS_PATTERN})")
# Group 1 of each is the id without one layer of damage.
_WRAPPERS = [
    re.compile(pattern, re.DOTALL)
    for pattern in (
        r"""=?"(.+)\"""",
        r"b?'(.+)'",
        r"[“‘](.+)[”’]",
        r"'(.*[^'])",
        r"(?:ObjectId|UUID|Decimal)\((.+)\)",
        r"mailto:(.+)",
        r"\[ ?(.+)\]",
        r"\{[^:]*: ?(.+)\}",
        r"([^.]+)\.0+",
        r"([^,]+),0+",
    )
]
_GROUPED_NUMBER = re.compile(rf"-?[1-9]\d{{0,2}}([,.'’{SPACES}])\d{{3}}(?:\1\d{{3}})*", re.ASCII)
_INVISIBLE_CHARACTER = re.compile(f"[{INVISIBLE}]")
_SPACE = re.compile(f"[{SPACES}]")
# Each candidate is shorter than its source, but nested damage has many orders of repair.
_MAX_CANDIDATE_COUNT = 100
_SIGMA = re.compile("[σς]")
_WORD_END_SIGMA = re.compile(r"σ(?![^\W\d_])")
# All spellings of an address with six sigmas.
_MAX_SIGMA_SPELLING_COUNT = 64


def toggle_sign(text: str) -> str | None:
    """Return the phone number `text` with a + if it has none, and without it otherwise. None: it is no such number."""
    match = _PHONE_NUMBER.fullmatch(text)
    return None if match is None else match[2] if match[1] else f"+{text}"


def list_sigma_spellings(text: str) -> list[str]:
    """Return the other canonical ids that equal the address `text` in upper case, where Greek has only one sigma."""
    if "@" not in text or not _SIGMA.search(text):
        return []
    parts = _SIGMA.split(text)
    all_sigmas = islice(product("σς", repeat=len(parts) - 1), _MAX_SIGMA_SPELLING_COUNT)
    spellings = ("".join(map(operator.add, parts, (*sigmas, ""))) for sigmas in all_sigmas)
    # People write the final sigma at the end of each word, and `str.lower` not before a dot.
    usual_spellings = (
        _WORD_END_SIGMA.sub("ς", text.replace("ς", "σ")),
        text.replace("ς", "Σ").replace("σ", "Σ").lower(),
    )
    return list({*spellings, *usual_spellings} - {text})


def list_intended_ids(text: str, id_type: IdType) -> set[str]:
    """Return the canonical ids that a tool may have turned into the damaged `text`. Lost digits give none."""
    candidates, intended_ids = [text], set()
    for candidate in candidates:
        if not find_id_error(candidate):
            with suppress(InvalidInputError):
                intended_ids.add(normalize_id(candidate, id_type))
        elif len(candidates) < _MAX_CANDIDATE_COUNT:
            candidates += set(_iterate_repairs(candidate)).difference(candidates)
    return intended_ids


def _iterate_repairs(text: str) -> Iterator[str]:
    yield _SPACE.sub(" ", _INVISIBLE_CHARACTER.sub("", text)).strip()
    yield text.replace("\\\\", "\\")
    if match := _GROUPED_NUMBER.fullmatch(text):
        yield text.replace(match[1], "")
    yield from (match[1] for pattern in _WRAPPERS if (match := pattern.fullmatch(text)))
