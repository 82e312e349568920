"""The Arrow parser of JSON Lines must give the same records and rejected rows as the msgspec parser."""

import random
from pathlib import Path

import pytest

from expunge.config import EnsembleConfig
from expunge.errors import InvalidInputError
from expunge.files.readers import RecordMapping, json_lines, read_blocks

FILE_COUNT = 1500
USUAL_VALUES = {
    "user_id": [b"7", b'"u7"'],
    "record_id": [b"3", b'"r3"', b"null"],
    "text": [b'"hello"'],
    "label": [b"1", b'"0"', b"true", b"false"],
    "created_at": [b'"2024-01-31T12:00:00Z"', b"1706702400", b"null"],
    "other": [b'"x"', b"5", b"true", b"null"],
}
UNUSUAL_VALUES = [
    *b"007 1e3 1E0 1.0 -0 -0.0 -1 +1 0x10 .5 1e400 NaN Infinity -Infinity Inf nan null true false True".split(),
    *(b"%d" % number for number in (2**53 + 1, 2**63 - 1, 2**63, -(2**63), -(2**63) - 1, 2**64, 10**30)),
    *b'"" "007" "1e3" "NaN" "null" "true" "2024-01-31" "2024-01-31T12:00:00+01:00" [] [1] {} {"a":1} \'a\''.split(),
    *rb'"\u0000" "a\nb" "\"" "\/" "\u00e9" "\ud83d\ude00" "\ud83d" "\ude00" "\ud83d\u0041" "\x41" "\u12" "\\"'.split(),
    *(b'"%b"' % text for text in (b"\t", b"\n", b"\n{", b"\x7f", b"\x00", b"\xff", b"\xed\xa0\x80", b"\xc0\x80")),
    *(f'"{text}"'.encode() for text in (" 7 ", "é", "\u2028", "\ufeff", "😀")),
    b"",
]
UNUSUAL_KEYS = [b"user_id", b"text", b"User ID", rb"user\u005fid", b"new", b"", b"\xff", rb"\u0000"]
UNUSUAL_SUFFIXES = [b"\r", b" \t", b"\x0c", b",", b"\n", b"{}", b" null", b" 1", b"}", b"//", b"/**/", b"\r{}", b"\n{"]
UNUSUAL_PREFIXES = [b" ", b"\xef\xbb\xbf", b"{}", b"[", b"{}\n", b'{"other":\n']


def create_line(generator: random.Random, usual_items: list[tuple[bytes, bytes]]) -> bytes:
    items, prefix, suffix = list(usual_items), b"", b""
    index = generator.randrange(len(items))
    match generator.randrange(16):
        case 0 | 1 | 2:
            items[index] = (items[index][0], generator.choice(UNUSUAL_VALUES))
        case 3:
            items.insert(index, (generator.choice(UNUSUAL_KEYS), generator.choice([b"null", b"8", b'"v"'])))
        case 4:
            del items[index]
        case 5:
            generator.shuffle(items)
        case 6:
            suffix = generator.choice(UNUSUAL_SUFFIXES)
        case 7:
            prefix = generator.choice(UNUSUAL_PREFIXES)
    return prefix + b"{" + b",".join(b'"%b":%b' % item for item in items) + b"}" + suffix


def create_content(seed: int) -> bytes:
    generator = random.Random(seed)
    usual_items = [(name.encode(), generator.choice(values)) for name, values in USUAL_VALUES.items()]
    lines = [create_line(generator, usual_items) for _ in range(generator.randint(1, 3))]
    return b"\n".join(lines) + generator.choice([b"", b"\n"])


def read_outcome(path: Path) -> object:
    try:
        blocks = list(read_blocks(path, EnsembleConfig(), RecordMapping()))
    except InvalidInputError as error:
        return str(error)
    return [(block.records.to_pylist(), block.rejected_rows) for block in blocks]


def test_arrow_and_msgspec_give_the_same_outcome(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    parse_uniform_rows, arrow_blocks, path = json_lines._parse_uniform_rows, [], tmp_path / "records.jsonl"

    def record_block(*arguments):
        arrow_blocks.append(parse_uniform_rows(*arguments))
        return arrow_blocks[-1]

    for seed in range(FILE_COUNT):
        path.write_bytes(content := create_content(seed))
        monkeypatch.setattr(json_lines, "_parse_uniform_rows", record_block)
        outcome = read_outcome(path)
        monkeypatch.setattr(json_lines, "_parse_uniform_rows", lambda *arguments: None)
        assert outcome == read_outcome(path), f"{seed=}, {content=}"
    assert sum(block is not None for block in arrow_blocks) > FILE_COUNT / 4
