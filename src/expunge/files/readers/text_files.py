"""What the text formats share: decompression and decoding."""

import bz2
import codecs
import io
import re
from pathlib import Path
from typing import Any

import pyarrow as pa

from expunge.errors import InvalidInputError
from expunge.files.readers.formats import get_compression

MAX_ROW_BYTES = 16 * 1024**2
ENCODING_ADVICE = "the text is not UTF-8; name its encoding, as in --encoding cp1252 or --encoding utf-16-le"
# The little-endian mark of UTF-32 starts like that of UTF-16.
_UTF16_MARK = re.compile(rb"\xfe\xff|\xff\xfe(?!\0\0)")


class _Bzip2Reader(io.RawIOBase):
    """Reads concatenated streams. Arrow fails on an empty one, and `bz2.open` ignores a damaged one after the first."""

    def __init__(self, file: io.BufferedReader) -> None:
        self._file = file
        self._decompressor = bz2.BZ2Decompressor()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        output = b""
        while not output:
            data = b""
            if self._decompressor.eof:
                if not (data := self._decompressor.unused_data or self._file.read1()):
                    return 0
                self._decompressor = bz2.BZ2Decompressor()
            elif self._decompressor.needs_input and not (data := self._file.read1()):
                raise OSError("the bzip2 stream is truncated")
            output = self._decompressor.decompress(data, len(buffer))
        buffer[: len(output)] = output
        return len(output)

    def close(self) -> None:
        self._file.close()
        super().close()


def open_text_file(path: Path, encoding: str) -> pa.NativeFile:
    """Return the decompressed content of `path` in UTF-8. The byte order mark of UTF-16 overrides `encoding`.

    That of UTF-8 stays.
    """
    try:
        codecs.lookup(encoding)
    except LookupError:
        raise InvalidInputError(f"unknown --encoding: {encoding}") from None
    file = path.open("rb")
    if (compression := get_compression(path)) == "bz2":
        file = io.BufferedReader(_Bzip2Reader(file))
    elif compression:
        file = io.BufferedReader(pa.CompressedInputStream(file, compression))
    if _UTF16_MARK.match(file.peek()):
        encoding = "utf-16"
    return pa.transcoding_input_stream(pa.PythonFile(file, "r"), encoding, "utf-8")
