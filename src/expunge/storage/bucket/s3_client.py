"""Creates obstore's S3 clients, and translates their errors.

A client takes its endpoints and credentials from the configuration alone, and uses no proxy.
"""

import asyncio
import contextlib
import os
import re
from collections.abc import Callable, Iterator, Sequence
from datetime import timedelta
from http import HTTPStatus
from typing import TYPE_CHECKING, Any

import msgspec
import obstore
from obstore.exceptions import BaseError
from obstore.store import S3Store

from expunge.config import S3Config
from expunge.errors import NotFoundError, UnavailableError
from expunge.storage.bucket.credentials import watch_bucket_files

if TYPE_CHECKING:
    from obstore.store import ClientConfig

REQUEST_TIMEOUT_SECONDS = 20
# S3 answers SlowDown while it scales a prefix to a higher request rate, and asks for exponential backoff.
RETRY_TIMEOUT_SECONDS = 20
INITIAL_BACKOFF_SECONDS = 0.1
MAX_BACKOFF_SECONDS = 3
# Garage and Ceph answer 403 at a quota. MinIO answers 400, or 507 on full disks.
QUOTA_STATUSES = (HTTPStatus.BAD_REQUEST, HTTPStatus.FORBIDDEN, HTTPStatus.INSUFFICIENT_STORAGE)
_MAX_RETRY_COUNT = 100
_CONNECT_TIMEOUT_SECONDS = 2
_MAX_MESSAGE_LENGTH = 1000
_CONCURRENT_DELETE_COUNT = 16


class S3Error(UnavailableError):
    """`status` is the HTTP status, or 0 without a response. `error_code` is that of the S3 error document, or empty."""

    def __init__(self, message: str, status: int = 0, error_code: str = "") -> None:
        super().__init__(message)
        self.status = status
        self.error_code = error_code


def create_store(
    config: S3Config,
    prefix_name: str,
    timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
    retry_timeout_seconds: float = RETRY_TIMEOUT_SECONDS,
) -> S3Store:
    """Return a client for the keys under `config.prefix`/`prefix_name`/."""
    options: dict[str, Any] = {name: value for name, value in msgspec.structs.asdict(config).items() if value}
    options["prefix"] = "/".join(filter(None, [*config.prefix.split("/"), prefix_name]))
    if config.sts_endpoint:  # obstore documents this name, but accepts only the other.
        options["aws_endpoint_url_sts"] = options.pop("sts_endpoint")
    # Without credentials, obstore would query EC2's metadata address, which the configuration has not named.
    options.setdefault("metadata_endpoint", config.endpoint)
    client_options: ClientConfig = {
        "allow_http": config.endpoint.startswith("http://"),
        "timeout": timedelta(seconds=timeout_seconds),
        "connect_timeout": timedelta(seconds=_CONNECT_TIMEOUT_SECONDS),
    }
    files = watch_bucket_files(config).get_value()
    options = {name: value for name, value in options.items() if name not in ("ca_file", "credentials_file")}
    options.update(files.key_options)
    if files.authorities:
        client_options["root_certificate"] = files.authorities
    with hide_client_variables():
        return S3Store(
            **options,
            virtual_hosted_style_request=False,
            disable_bulk_delete=True,  # Some services lack DeleteObjects.
            client_options=client_options,
            retry_config={
                "max_retries": _MAX_RETRY_COUNT if retry_timeout_seconds else 0,
                "retry_timeout": timedelta(seconds=retry_timeout_seconds),
                "backoff": {
                    "base": 2,
                    "init_backoff": timedelta(seconds=INITIAL_BACKOFF_SECONDS),
                    "max_backoff": timedelta(seconds=MAX_BACKOFF_SECONDS),
                },
            },
        )


def watch_store(
    config: S3Config,
    prefix_name: str,
    timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
    retry_timeout_seconds: float = RETRY_TIMEOUT_SECONDS,
) -> Callable[[], S3Store]:
    """Return a function that returns a client with the current content of `credentials_file` and `ca_file`."""
    return watch_bucket_files(config).derive_value(
        lambda _: create_store(config, prefix_name, timeout_seconds, retry_timeout_seconds)
    )


def format_url(config: S3Config) -> str:
    return f"{config.endpoint}/{config.bucket}/{config.prefix}"


async def delete_keys(store: S3Store, keys: Sequence[str], is_verified: bool = False) -> None:
    """Delete `keys`, some of which may be absent, with one request each. The first failure ends the deletion.

    obstore takes an error document with status 200 for a success. With `is_verified`, a GET must miss each key too.
    """
    remaining_keys = iter(keys)

    async def delete_remaining_keys() -> None:
        for key in remaining_keys:
            with contextlib.suppress(NotFoundError), translate_errors():
                await obstore.delete_async(store, key)
                if is_verified:
                    await obstore.get_async(store, key)  # This does not wait for the body.
                    raise S3Error(f"S3: {key} is still readable after its DELETE has returned")

    try:
        async with asyncio.TaskGroup() as tasks:
            for _ in keys[:_CONCURRENT_DELETE_COUNT]:
                tasks.create_task(delete_remaining_keys())
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None


@contextlib.contextmanager
def hide_client_variables() -> Iterator[None]:
    """obstore reads these when it creates a store, and AWS_ENDPOINT_URL_S3 even overrides an explicit endpoint."""
    names = [name for name in os.environ if name.upper().startswith("AWS_") or name.upper().endswith("_PROXY")]
    variables = {name: os.environ.pop(name) for name in names}
    try:
        yield
    finally:
        os.environ.update(variables)


@contextlib.contextmanager
def translate_errors() -> Iterator[None]:
    """Raise NotFoundError for an absent object, and S3Error for any other failure, an absent bucket included."""
    try:
        yield
    except (BaseError, OSError) as error:
        # obstore has the status and the error document only in its text, which ends with a Rust debug dump.
        text, _, dump = " ".join(str(error).split()).partition(" Debug source:")
        text = text or "the request timed out"
        if text.endswith("error sending request"):
            text += _describe_connection_error(dump)
        status_match = re.search(r"status code: (\d{3})", text)
        code_match = re.search(r"(?:<Code>|\(code: )([\w.]+)", text)
        error_code = code_match[1] if code_match else ""
        message = f"{f'S3 {error_code}'.strip()}: {text[:_MAX_MESSAGE_LENGTH]}"
        # A 404 without an error code may come from a proxy that has lost its route to the bucket.
        if error_code in ("NoSuchKey", "NoSuchVersion"):
            raise NotFoundError(message) from error
        raise S3Error(message, int(status_match[1]) if status_match else 0, error_code) from error
    except BaseException as error:
        # PyO3 exports neither class. The message may quote a credential.
        if type(error).__name__ in ("RustPanic", "PanicException"):
            raise S3Error("S3: the client panicked, as it does if a credential has a control character") from None
        raise


def _describe_connection_error(dump: str) -> str:
    """Return the innermost cause in `dump`: the message of an OS error, or the name of a TLS error."""
    if os_match := re.search(r'message: "([^"]*)"', dump):
        return f": {os_match[1]}"
    cause = ": ".join(re.findall(r"[A-Z]\w+", dump.rpartition("error: ")[2])[:2]) if " error: " in dump else ""
    if "UnknownIssuer" in cause:
        return f": TLS {cause}; set the bucket's ca_file to the certificate of its authority"
    return f": {'TLS ' if 'InvalidData' in dump else ''}{cause}" if cause else ""
