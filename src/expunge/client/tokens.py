"""The token of a client, which is a string or the content of a file."""

import os
from pathlib import Path

from expunge.errors import InvalidInputError
from expunge.transport.watched_files import WatchedFiles

Token = str | os.PathLike[str]


def watch_token(token: Token) -> WatchedFiles[str]:
    if isinstance(token, os.PathLike):
        return WatchedFiles([os.fspath(token)], lambda: _read_token(Path(token)))
    return WatchedFiles((), lambda: _check_token(token, "token"))


def _read_token(path: Path) -> str:
    try:
        return _check_token(path.read_text("utf-8-sig", errors="replace"), f"the token in {path}")
    except OSError as error:
        raise InvalidInputError(f"cannot read the token file: {error}") from error


def _check_token(token: object, description: str) -> str:
    if not (isinstance(token, str) and token.strip() and token.isascii() and token.strip().isprintable()):
        raise InvalidInputError(f"{description} must be a non-empty string of printable ASCII characters")
    return token.strip()
