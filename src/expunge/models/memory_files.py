"""Linux memory files, through libc.

conda's Python is built against headers that predate them, so it has neither `os.memfd_create` nor these constants.
"""

import ctypes
import fcntl
import os

MFD_CLOEXEC = 0x1
MFD_ALLOW_SEALING = 0x2
_F_ADD_SEALS = 1033
_F_SEAL_SHRINK, _F_SEAL_GROW, _F_SEAL_WRITE = 0x2, 0x4, 0x8
_LIBC = ctypes.CDLL(None, use_errno=True)


def create_memory_descriptor(name: str, flags: int = MFD_CLOEXEC) -> int:
    """Return the descriptor of a new, empty memory file, as `os.memfd_create` does."""
    descriptor: int = _LIBC.memfd_create(name.encode(), flags)
    if descriptor < 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"cannot create the memory file {name}: {os.strerror(error_number)}")
    return descriptor


def seal_memory_file(descriptor: int) -> None:
    """Make the content of a file that was created with MFD_ALLOW_SEALING immutable."""
    fcntl.fcntl(descriptor, _F_ADD_SEALS, _F_SEAL_WRITE | _F_SEAL_SHRINK | _F_SEAL_GROW)
