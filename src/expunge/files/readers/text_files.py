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


class _NonUtf8Reader(io.RawIOBase):
    """Raises InvalidInputError at the end of a file that is UTF-8 and not ASCII, whose ids `encoding` would change."""

    def __init__(self, file: io.BufferedReader, encoding: str) -> None:
        self._file = file
        self._encoding = encoding
        self._decoder = codecs.getincrementaldecoder("utf-8")()
        self._is_utf8 = self._is_ascii = True

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        data = self._file.read(len(buffer))
        try:
            self._is_ascii &= self._is_utf8 and self._decoder.decode(data, final=not data).isascii()
        except UnicodeDecodeError:
            self._is_utf8 = False
        if not data and self._is_utf8 and not self._is_ascii:
            raise InvalidInputError(
                f"the text is valid UTF-8, which --encoding {self._encoding} would read as other characters. Give this"
                " file in a command without that flag or, if it really has that encoding, convert it to UTF-8"
            )
        buffer[: len(data)] = data
        return len(data)

    def close(self) -> None:
        self._file.close()
        super().close()


def open_text_file(path: Path, encoding: str) -> pa.NativeFile:
    """Apply `decode_file` to the decompressed content of `path`."""
    file = path.open("rb")
    if (compression := get_compression(path)) == "bz2":
        file = io.BufferedReader(_Bzip2Reader(file))
    elif compression:
        file = io.BufferedReader(pa.CompressedInputStream(file, compression))
    return decode_file(file, encoding)


def decode_file(file: io.BufferedReader, encoding: str) -> pa.NativeFile:
    """Return the content of `file` in UTF-8. A byte order mark overrides `encoding`, and that of UTF-8 stays."""
    try:
        is_utf8 = codecs.lookup(encoding).name.startswith("utf-8")
    except LookupError:
        file.close()
        raise InvalidInputError(f"unknown --encoding: {encoding}") from None
    if _UTF16_MARK.match(file.peek()):
        encoding = "utf-16"
    elif file.peek().startswith(codecs.BOM_UTF8):
        encoding = "utf-8"
    elif not is_utf8:
        file = io.BufferedReader(_NonUtf8Reader(file, encoding))
    return pa.transcoding_input_stream(pa.PythonFile(file, "r"), encoding, "utf-8")
