"""The files that a bucket's configuration names. obstore itself reads the token files of roles again."""

import functools
import ssl
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
from msgspec import Meta, Struct

from expunge.config import S3Config
from expunge.errors import InvalidInputError
from expunge.transport.watched_files import WatchedFiles

# A request's header holds the key id. The tools that write such files often leave a line break after a value.
_Key = Annotated[str, Meta(pattern=r"\A\s*[!-~][ -~]*\s*\Z")]


class _AccessKey(Struct, frozen=True):
    access_key_id: _Key
    secret_access_key: Annotated[str, Meta(pattern=r"\S")]


class BucketFiles(NamedTuple):
    # The options of S3Store that `credentials_file` sets.
    key_options: dict[str, str]
    # The content of `ca_file`.
    authorities: bytes | None


@functools.cache
def watch_bucket_files(config: S3Config) -> WatchedFiles[BucketFiles]:
    def load_files() -> BucketFiles:
        key_options = _read_access_key(config.credentials_file) if config.credentials_file else {}
        return BucketFiles(key_options, _read_authorities(config.ca_file) if config.ca_file else None)

    return WatchedFiles([path for path in (config.credentials_file, config.ca_file) if path], load_files)


def _read_access_key(credentials_file: str) -> dict[str, str]:
    try:
        access_key = msgspec.json.decode(Path(credentials_file).read_bytes(), type=_AccessKey)
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInputError(
            f"the bucket's {credentials_file=} is no JSON object with access_key_id and secret_access_key: {error}"
        ) from None
    return {name: value.strip() for name, value in msgspec.structs.asdict(access_key).items()}


def _read_authorities(ca_file: str) -> bytes:
    try:
        ssl.create_default_context(cafile=ca_file)  # obstore ignores a file without a certificate.
        return Path(ca_file).read_bytes()
    except OSError as error:
        raise InvalidInputError(f"the bucket's {ca_file=} is not a readable PEM certificate: {error}") from error
