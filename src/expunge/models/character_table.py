"""The mappings of characters beyond ASCII that precede tokenization.

A table is part of its models' version. It comes from a file because `unicodedata` changes with Python's version.
An entry holds the UTF-8 that replaces the character, up to eight bytes, little-endian and padded with zeros: a space
for punctuation, nothing for an invisible character, and spaces around a character that is a token by itself.
"""

import gzip
from importlib.resources import files

import numpy as np
from numpy.typing import NDArray

# A table has the code points below DIRECT_CODE_COUNT, and then the tags and variation selectors from FIRST_TAG_CODE on.
# Every other character is a token by itself.
DIRECT_CODE_COUNT = 0x20000
FIRST_TAG_CODE = 0xE0000


def _read_character_table(number: int) -> NDArray[np.uint64]:
    data = gzip.decompress(files(__package__).joinpath(f"character_table_{number}.gz").read_bytes())
    return np.array(data.split(b"\n"), "S8").view("<u8")


# It folds case, and the styles that NFKC maps to one character.
CHARACTER_TABLE = _read_character_table(1)
# It also removes accents, folds lookalikes of Latin letters, and gives NFC and NFD the same result.
SKELETON_TABLE = _read_character_table(2)
