"""The bitmap in which a training kernel records the state rows that it writes.

Row `i` is bit `i % 64` of word `i // 64`. For 2^18 rows that is 32 KiB, which stays in the CPU cache beside the state.
"""

import numpy as np

from expunge.models.base import Array
from expunge.models.kernels.compiler import declare_input, declare_output, inline_kernel

# The arguments `ranges` and `changed_rows` of `IncrementalModel.train_ranges`.
RANGE_ARGUMENTS = (declare_input(np.int64, 2), declare_output(np.uint64))


@inline_kernel
def mark_row(changed_rows: Array, index: int) -> None:
    changed_rows[np.uint64(index) >> np.uint64(6)] |= np.uint64(1) << (np.uint64(index) & np.uint64(63))
