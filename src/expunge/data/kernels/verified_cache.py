"""Importing this module makes Numba verify each cached kernel before it loads it. A damaged one is compiled again.

Every module with a cached kernel imports it first. Numba's own files have no checksum, and one flipped bit in the hash
would make an erasure match nobody. Its index could also name another kernel's file after a power loss.
"""

import contextlib
import pickle
import secrets
from pathlib import Path

import numba
from blake3 import blake3
from numba.core import caching
from numba.core.serialize import dumps

_DIGEST_BYTES = 32


class VerifiedCacheFiles:
    """Replaces `IndexDataCacheFile`. A file has the BLAKE3 digest of a pickle, and that pickle."""

    def __init__(self, cache_path: str, filename_base: str, source_stamp: object) -> None:
        self._directory = Path(cache_path)
        self._name_prefix = f"{filename_base}."
        self._stamp = numba.__version__, source_stamp

    def _get_path(self, key: object) -> Path:
        """Another release of Numba may be unable to unpickle the file."""
        name_digest = blake3(repr((numba.__version__, key)).encode()).hexdigest(8)
        return self._directory / f"{self._name_prefix}{name_digest}.nbc"

    def save(self, key: object, kernel: object) -> None:
        # The kernel is unpickled only if the stamp matches, because it may refer to names that the source has lost.
        data, path = pickle.dumps((self._stamp, dumps((key, kernel)))), self._get_path(key)
        temporary_path = path.with_suffix(f".{secrets.token_hex(8)}")
        try:
            temporary_path.write_bytes(blake3(data).digest() + data)
            temporary_path.replace(path)
        except OSError:
            with contextlib.suppress(OSError):  # The next process compiles the kernel again.
                temporary_path.unlink()

    def load(self, key: object) -> object | None:
        try:
            data = memoryview(self._get_path(key).read_bytes())
        except OSError:
            return None
        if blake3(data[_DIGEST_BYTES:]).digest() != data[:_DIGEST_BYTES]:
            return None
        stamp, kernel_data = pickle.loads(data[_DIGEST_BYTES:])
        if stamp != self._stamp:
            return None
        stored_key, kernel = pickle.loads(kernel_data)
        return kernel if stored_key == key else None

    def flush(self) -> None:
        for path in self._directory.iterdir():
            if path.name.startswith(self._name_prefix):
                path.unlink(missing_ok=True)


caching.IndexDataCacheFile = VerifiedCacheFiles
