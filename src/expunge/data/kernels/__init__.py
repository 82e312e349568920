"""Column kernels, and their shared support code."""
