"""A TSV file whose texts differ if it is a database's text dump needs --escapes."""

import pytest

from expunge.config import EnsembleConfig
from expunge.errors import InvalidInputError
from expunge.files.readers import RecordMapping, delimited, read_blocks

HEADER = "user_id\ttext\tlabel\n"


def read_texts(directory, content, **options):
    (path := directory / "records.tsv").write_bytes(content.encode())
    blocks = list(read_blocks(path, EnsembleConfig(), RecordMapping(**options)))
    assert not any(block.rejected_rows for block in blocks)
    return [text for block in blocks for text in block.records["text"].to_pylist()]


@pytest.mark.parametrize("delimiter", "\t|")
@pytest.mark.parametrize(
    ("cell", "dump_text", "plain_text"),
    [
        (r"free\nmoney", "free\nmoney", r"free\nmoney"),
        (r"in C:\\temp", r"in C:\temp", r"in C:\\temp"),
        (r"a\tb\\n\r", "a\tb\\n\r", r"a\tb\\n\r"),
        (r"\N", "", r"\N"),
        ('"so true"', '"so true"', "so true"),
        ('"so, so"', '"so, so"', "so, so"),
    ],
)
def test_ambiguous_cell_needs_the_flag(tmp_path, delimiter, cell, dump_text, plain_text):
    content = f"{HEADER}u1\thi\t0\nu2\t{cell}\t1\n".replace("\t", delimiter)
    with pytest.raises(InvalidInputError, match=r"line 3, field text: .* --escapes dump .* --escapes none"):
        read_texts(tmp_path, content)
    assert read_texts(tmp_path, content, escapes="dump") == ["hi", dump_text]
    assert read_texts(tmp_path, content, escapes="none") == ["hi", plain_text]


def test_no_quoting_does_not_declare_the_backslashes(tmp_path):
    with pytest.raises(InvalidInputError, match="--escapes dump"):
        read_texts(tmp_path, HEADER + 'u1\t"Hi"\\nhe said\t0\n', no_quoting=True)


@pytest.mark.parametrize("block_bytes", range(1, 12))
def test_dump_of_mysql_escapes_the_separators_themselves(tmp_path, monkeypatch, block_bytes):
    monkeypatch.setattr(delimited, "BLOCK_BYTES", block_bytes)
    monkeypatch.setattr(delimited, "_HEADER_SEARCH_BYTES", 30)
    content = 'user_id\tlabel\trecord_id\ttext\nu1\t0\t\\N\ta\\\nb\\\tc\\\\\nu2\t1\tm1\t"d\n'
    assert read_texts(tmp_path, content, escapes="dump") == ["a\nb\tc\\", '"d']
    with pytest.raises(InvalidInputError, match="--escapes dump"):
        read_texts(tmp_path, content, no_quoting=True)


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (HEADER + "u1\t\\(^o^)/\t0\n", "\\(^o^)/"),
        (HEADER + 'u1\t"say ""hi"""\t0\n', 'say "hi"'),
        (HEADER + 'u1\t"so, so"\t0\r\n', "so, so"),
        ('"user_id"\t"text"\t"label"\n"u1"\t"C:\\new"\t0\n', "C:\\new"),
        ('user_id,text,label\nu1,"C:\\new",0\n', "C:\\new"),
    ],
)
def test_file_that_no_dump_resembles_needs_no_flag(tmp_path, content, expected):
    assert read_texts(tmp_path, content) == [expected]
