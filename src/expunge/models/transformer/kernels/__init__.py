"""The encoder's Numba kernels, whose results have the same bits on every CPU.

They follow the rules of `expunge.models.kernels`, and also use explicit fused multiply-adds, which IEEE 754 rounds
correctly. Matrices are contiguous, and their widths are multiples of 64. A kernel may read and overwrite up to
SLACK_ROW_COUNT rows after the last one in use. No value of those rows reaches a result.
"""

SLACK_ROW_COUNT = 32
