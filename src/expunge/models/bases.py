"""Finds the pretrained base of a model: a directory of files that `[model] base_digest` pins.

A process of a cluster reads only its machine's base store, which has one subdirectory for each digest and is filled by
`services/bases/`. Any other process reads the source that `[model.options] base` names.
"""

import contextlib
import errno
import functools
import os
import secrets
import time
from collections.abc import Iterable, Sequence
from pathlib import Path

from expunge.catalog import EnsembleDefinition
from expunge.config import ModelConfig
from expunge.errors import InvalidInputError
from expunge.models.file_digests import compute_path_digest, list_files

BASE_STORE_NAME = "bases"
# The wait for a base ends after this long without a download in progress.
BASE_TIMEOUT_SECONDS = 60
_POLL_SECONDS = 0.1
_MAX_READ_ATTEMPTS = 2
_STORE_VARIABLE = "EXPUNGE_BASE_STORE"
# A repository often has the same weights in several formats. Pickles and code are left out, since they can run.
_HUB_SUFFIXES = (".safetensors", ".json", ".txt", ".model")

# The directories that this process has found to match their digests.
_verified_bases: set[tuple[Path, str]] = set()


def get_base_store(node_directory: str | Path) -> Path:
    return Path(node_directory, BASE_STORE_NAME)


def use_base_store(store: Path) -> None:
    """From now on, this process and its children read bases only from `store`."""
    os.environ[_STORE_VARIABLE] = str(store)


def list_base_digests(ensembles: Iterable[EnsembleDefinition]) -> list[str]:
    return sorted({ensemble.specification.model.base_digest for ensemble in ensembles} - {""})


def get_base_source(model: ModelConfig) -> str | None:
    source = model.options.get("base")
    if source is not None and not (isinstance(source, str) and source):
        raise InvalidInputError(f"model.options.base must be a hub name or a directory, not {source!r}")
    return source


def find_base_directory(model: ModelConfig) -> Path | None:
    """Return None if `model` names no base. Raises InvalidInputError if the base is unavailable or differs."""
    if (source := get_base_source(model)) is None:
        return None
    if store := os.environ.get(_STORE_VARIABLE):
        return _wait_for_stored_base(Path(store), source, model.base_digest)
    return fetch_source(source, model.base_digest)


def fetch_source(source: str, expected_digest: str = "") -> Path:
    """Return the directory `source`, or else the hub client's copy of the repository `source`, or `source@revision`."""
    directory = Path(source).expanduser()
    if not directory.is_dir():
        directory = _download_repository(source)
    if expected_digest and (directory, expected_digest) not in _verified_bases:
        if (digest := compute_path_digest(directory).hex()) != expected_digest:
            raise InvalidInputError(
                f"the base {source!r} has SHA-256 {digest}, and model.base_digest is {expected_digest}"
            )
        _verified_bases.add((directory, expected_digest))
    return directory


def read_base_files(directory: Path, digest: str, names: Sequence[str]) -> dict[str, bytes]:
    """Return those files of `names` that the base has. The returned bytes themselves are verified against `digest`.

    A damaged copy in the base store is downloaded again. An empty `digest` verifies nothing.
    """
    store = os.environ.get(_STORE_VARIABLE)
    for _ in range(_MAX_READ_ATTEMPTS):
        try:
            contents = {path: path.read_bytes() for name in names if (path := directory / name).is_file()}
            if not digest or compute_path_digest(directory, contents).hex() == digest:
                return {path.name: data for path, data in contents.items()}
            problem = f"it does not have the SHA-256 {digest}"
        except OSError as error:
            problem = str(error)
        if not store or directory != Path(store, digest):
            break
        _verified_bases.discard((directory, digest))
        _wait_for_stored_base(Path(store), digest, digest)
    raise InvalidInputError(f"cannot read the base in {directory}: {problem}")


def verify_stored_base(store: Path, digest: str) -> bool:
    """Return whether `store` has an intact copy. A damaged one is renamed, so that it is downloaded again."""
    directory = store / digest
    with contextlib.suppress(OSError):
        if not directory.is_dir():
            return False
        try:
            if compute_path_digest(directory).hex() == digest:
                return True
        except OSError as error:
            if error.errno != errno.EIO:
                raise
        directory.rename(store / f"damaged-{secrets.token_hex(8)}")
    return False


def get_download_prefix(digest: str) -> str:
    """Return the start of the name of a directory in the store that will be renamed to `digest`."""
    return f"partial-{digest}-"


def _wait_for_stored_base(store: Path, source: str, digest: str) -> Path:
    if not digest:
        raise InvalidInputError(f"the base {source!r} has no model.base_digest, so the cluster has not stored it")
    directory, deadline = store / digest, time.time() + BASE_TIMEOUT_SECONDS
    while not (directory.is_dir() if (directory, digest) in _verified_bases else verify_stored_base(store, digest)):
        with contextlib.suppress(OSError):
            for path in store.glob(f"{get_download_prefix(digest)}*"):
                deadline = max(deadline, path.stat().st_mtime + BASE_TIMEOUT_SECONDS)
        if time.time() > deadline:
            raise InvalidInputError(
                f"no node has supplied the base {source!r} with SHA-256 {digest}. If all have lost it, repeat the"
                " `expunge ensemble create` that named it, or restore a backup"
            )
        time.sleep(_POLL_SECONDS)
    _verified_bases.add((directory, digest))
    return directory


@functools.cache
def _download_repository(source: str) -> Path:
    name, _, revision = source.partition("@")
    refusal = f"model.options.base {source!r} is no directory on {os.uname().nodename}"
    if source.startswith(("/", ".", "~")):
        raise InvalidInputError(refusal)
    try:
        from huggingface_hub import cached_assets_path, snapshot_download
    except ImportError:
        raise InvalidInputError(f"{refusal}, and a download from the hub needs the extra expunge[torch]") from None
    try:
        patterns = [f"*{suffix}" for suffix in _HUB_SUFFIXES]
        snapshot = Path(snapshot_download(name, revision=revision or None, allow_patterns=patterns))
    except Exception as error:  # The client raises the exceptions of its HTTP library too.
        raise InvalidInputError(f"{refusal}, and cannot be downloaded from the hub: {error}") from error
    # The snapshot may also have files that other programs have downloaded, which must not change the digest.
    directory = Path(cached_assets_path("expunge", name, snapshot.name))
    for path in list_files(snapshot):
        if path.suffix in _HUB_SUFFIXES:
            link = directory / path.relative_to(snapshot)
            link.parent.mkdir(parents=True, exist_ok=True)
            with contextlib.suppress(FileExistsError):
                link.symlink_to(path)
    return directory
