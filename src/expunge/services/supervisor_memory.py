"""One value that outlasts a process, in a memory file that its supervisor keeps open.

Unlike a disk, that file never stalls, and it ends with the supervisor, so no rollback can restore an old value (A2).
"""

import os

from expunge.data.objects.checksums import CHECKSUM_BYTES, compute_checksum

# Has the number of the file's descriptor, in a process that got one from the fork server.
DESCRIPTOR_VARIABLE = "EXPUNGE_MEMORY_DESCRIPTOR"
_LENGTH_BYTES = 4


class SupervisorMemory:
    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor

    def write_value(self, value: bytes) -> None:
        data = compute_checksum([value]) + len(value).to_bytes(_LENGTH_BYTES, "little") + value
        if (written_count := os.pwrite(self._descriptor, data, 0)) != len(data):
            raise OSError(f"cannot write the supervisor's memory file: {written_count=} of {len(data)} bytes")

    def read_value(self) -> bytes | None:
        """Return None before the first write, and after one that a kill has interrupted."""
        data = os.pread(self._descriptor, os.fstat(self._descriptor).st_size, 0)
        offset = CHECKSUM_BYTES + _LENGTH_BYTES
        value = data[offset : offset + int.from_bytes(data[CHECKSUM_BYTES:offset], "little")]
        return value if compute_checksum([value]) == data[:CHECKSUM_BYTES] else None


def find_supervisor_memory() -> SupervisorMemory | None:
    descriptor = os.environ.get(DESCRIPTOR_VARIABLE)
    return None if descriptor is None else SupervisorMemory(int(descriptor))
