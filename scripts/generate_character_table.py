"""Write src/expunge/models/character_table_N.gz. A new table changes the weights, so it needs new model versions.

Run it with Unicode 14: uv run --python 3.11 --with confusable-homoglyphs==3.3.1 scripts/generate_character_table.py
"""

import gzip
import re
import sys
import unicodedata
from collections.abc import Callable
from pathlib import Path

from confusable_homoglyphs.confusables import confusables_data

OUTPUT_DIRECTORY = Path(__file__).resolve().parents[1] / "src/expunge/models"
CODE_POINTS = [*range(0x20000), *range(0xE0000, 0xE0200)]
MAX_ENTRY_SIZE = 8
MAX_GROWTH = 3
UNSPACED_RANGES = [
    (0x0E00, 0x109F),  # Thai, Lao, Tibetan, Myanmar
    (0x1780, 0x17FF),  # Khmer
    (0x1950, 0x1AAF),  # Tai Le, New Tai Lue, Buginese, Tai Tham
    (0x1B00, 0x1B7F),  # Balinese
    (0x2E80, 0xA4CF),  # Han, kana, Bopomofo, Yi
    (0xA980, 0xA9FF),  # Javanese
    (0xAC00, 0xD7AF),  # Hangul syllables: particles are attached to words
    (0xF900, 0xFAFF),  # Han compatibility ideographs
    (0x17000, 0x1B2FF),  # Tangut, kana supplements, Nushu
    (0x1F000, 0x1FFFF),  # Emoji, including those not yet assigned
]
# The combining classes of the marks that table 2 keeps: most vowel signs, kana voicing, and Thai and Lao vowels.
KEPT_COMBINING_CLASSES = (0, 8, 103, 118)
# Invisible characters outside the category Cf. The Kannada length mark is here to fit MAX_ENTRY_SIZE.
IGNORED_PATTERN = "[\u034f\u0cd5\u115f\u1160\u17b4\u17b5\u180b-\u180f\ufe00-\ufe0f\U000e0000-\U000e01ff]"
LATIN_LOOKING_SCRIPTS = ("LATIN", "GREEK", "CYRILLIC", "ARMENIAN", "COPTIC", "CHEROKEE", "LISU", "CANADIAN")
LATIN_LETTER_PATTERN = r"(?:.*LATIN|REGIONAL INDICATOR)\b.* LETTER (?:[A-Z]+ )*?([A-Z])(?: WITH .*| BAR)?"
# These are missing from the confusables of Unicode Technical Standard 39.
EXTRA_LOOKALIKES = {"ғ": "f", "є": "e", "п": "n", "я": "r", "ω": "w", "ð": "d"}


def delimit_character(character: str) -> str:
    """Return a space for punctuation, and put spaces around a character that is a token by itself."""
    category = unicodedata.category(character)
    if category[0] in "PZ" or category == "Cc" or (character.isascii() and not character.isalnum()):
        return " "
    is_standalone = category[0] == "S" or any(first <= ord(character) <= last for first, last in UNSPACED_RANGES)
    return f" {character} " if is_standalone else character


def compute_entry_1(character: str) -> str:
    if character >= "\U00020000":
        return f" {character} "
    if unicodedata.category(character) == "Cf" or "\ufe00" <= character <= "\ufe0f":
        return ""
    for convert in (lambda text: unicodedata.normalize("NFKC", text), str.lower, str.casefold):
        converted = convert(character).replace("i\u0307", "i")
        character = converted if len(converted) == 1 else character
    return delimit_character(character)


def find_latin_lookalike(character: str) -> str | None:
    """Both cases of a letter get one result, from the capital if possible, so that case never matters."""
    name = unicodedata.name(character, "")
    if match := re.fullmatch(LATIN_LETTER_PATTERN, name):
        return match[1].lower()
    if character in EXTRA_LOOKALIKES or not name.startswith(LATIN_LOOKING_SCRIPTS):
        return EXTRA_LOOKALIKES.get(character)
    candidates = (item["c"] for case in (character.upper(), character) for item in confusables_data.get(case, ()))
    return next((candidate.lower() for candidate in candidates if re.fullmatch("[A-Za-z]", candidate)), None)


def fold_decomposed_character(character: str) -> str:
    category = unicodedata.category(character)
    is_decoration = category in ("Cf", "Me") or unicodedata.combining(character) not in KEPT_COMBINING_CLASSES
    if is_decoration or re.match(IGNORED_PATTERN, character):
        return ""
    if character in "$@" or category[0] == "M":
        return character
    if character >= "\U00020000":
        return f" {character} "
    if character == "\u2800":  # The blank Braille pattern.
        return " "
    if "\u1100" <= character <= "\u11ff":
        # A Hangul jamo takes two bytes, so that a syllable fits an entry. A leading consonant starts a token.
        return " " * (character < "\u1160") + chr(ord(character) - 0x1000)
    return find_latin_lookalike(character) or delimit_character(character)


def encode_entry(entry: str) -> bytes:
    return entry.encode("utf-8", "surrogatepass")


def fits_table(character: str, entry: str) -> bool:
    return len(encode_entry(entry)) <= min(MAX_ENTRY_SIZE, MAX_GROWTH * len(encode_entry(character)))


def compute_entry_2(character: str) -> str:
    """The entry of a composed character is the concatenation of its parts' entries, so NFC and NFD are the same."""
    if len(parts := unicodedata.normalize("NFD", character)) > 1:
        return "".join(map(compute_entry_2, parts))
    parts = unicodedata.normalize("NFKD", unicodedata.normalize("NFKD", character).casefold())
    entry = re.sub(" +", " ", "".join(map(fold_decomposed_character, parts)))
    # A symbol that abbreviates a word, such as the trade mark sign, must not become a part of the adjacent word.
    is_abbreviation = unicodedata.category(character)[0] == "S" and len(entry.strip()) > 1
    return entry if fits_table(character, entry) and not is_abbreviation else f" {character} "


def write_table(number: int, compute_entry: Callable[[str], str]) -> None:
    entries = {character: compute_entry(character) for character in map(chr, CODE_POINTS)}
    if long_entries := [
        f"{ord(character):x}" for character, entry in entries.items() if not fits_table(character, entry)
    ]:
        sys.exit(f"the entries of these code points are too long: {long_entries}")
    data = b"\n".join(map(encode_entry, entries.values()))
    (OUTPUT_DIRECTORY / f"character_table_{number}.gz").write_bytes(gzip.compress(data, mtime=0))


if __name__ == "__main__":
    if unicodedata.unidata_version != "14.0.0":
        sys.exit(f"the tables need Unicode 14.0.0, and this Python has {unicodedata.unidata_version}")
    write_table(1, compute_entry_1)
    write_table(2, compute_entry_2)
