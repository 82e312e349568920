import random

import numpy as np
import pytest

from expunge.data.objects.binary_diff import find_copies


@pytest.mark.parametrize("seed", range(40))
def test_copies_are_disjoint_and_equal_in_both_files(seed: int) -> None:
    generator = random.Random(seed)
    parts = [bytes(300), *(generator.randbytes(generator.choice([1, 15, 130, 900])) for _ in range(6))]
    old, new = (b"".join(generator.choices(parts, k=generator.randrange(9))) for _ in range(2))
    end = 0
    for offset, old_offset, size in find_copies(np.frombuffer(old, np.uint8), np.frombuffer(new, np.uint8)).tolist():
        assert end <= offset <= len(new) - size and old_offset >= 0
        assert new[offset : (end := offset + size)] == old[old_offset : old_offset + size]
