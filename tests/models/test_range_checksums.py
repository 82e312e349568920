import numpy as np
from blake3 import blake3

from expunge.models.checksums import CHECKSUM_MODULUS, compute_checksum, compute_range_checksum


def test_checksum_of_several_blocks_has_the_stored_definition_and_adds_up_from_ranges():
    values = np.random.default_rng(0).integers(-(2**50), 2**50, 600_000)
    multipliers = np.frombuffer(blake3(b"weights").digest(4 * len(values)), "<i4") & 0x7FFFFFFF | 1
    expected = int(values.astype(object) @ multipliers.astype(object)) % CHECKSUM_MODULUS
    assert compute_checksum({"weights": values}) == expected
    ranges = [(0, 7), (7, 550_000), (550_000, 600_000)]
    checksums = (compute_range_checksum("weights", start, values[start:end]) for start, end in ranges)
    assert sum(checksums) % CHECKSUM_MODULUS == expected
