# A flipped bit in a cached kernel makes an erasure erase nobody

Status: fixed.

## Found by

The independent, model-run test of suspected bugs.

## How it showed

With one bit of a SipHash constant flipped in one node's cache, an erasure through its gateway became `purged` with no match, and all records stayed. A zeroed
sector in another kernel ended every start.

## Cause

Numba's cache has no checksum, and the check at the start looked only at each file's last byte.

## Fix

A class replaces Numba's storage of cache entries (`data/kernels/verified_cache.py`). Each entry is one file with a BLAKE3 digest, its key and its source's stamp, all verified
at each load. A damaged one is compiled again. Each process that imports the hash also tests it against a known answer.

A scan of the cache at the start was rejected: processes load kernels long after that. The class is private to Numba, so a test fails if a release stops using it.

## Cost

The kernels of an installation are compiled once more, as after any upgrade. The class also stores the cached kernels of plug-ins in the same process.

## Tests

- `tests/cluster/test_kernel_cache.py::test_damaged_cache_file_is_replaced`
- `tests/cluster/test_kernel_cache.py::test_module_with_cached_kernels_imports_the_verification`
- `tests/cluster/test_kernel_cache.py::test_hash_that_misses_its_known_answer_is_refused`
