# Numba's cache and code from other files

## Problem

Numba keys a cache entry by the file of its function, but the entry holds the machine code of every callee and the value of every
constant. After `load_word` in `data/siphash.py` was changed to return 7, a cached `unpack_integers` still gave the old result. The
kernels of `models/` already had a digest of their directory in their cache key, which missed the constants of `character_table.py`.

## Decision

`track_sources` adds the digest of named files to a kernel's key. A digest of the whole package would need no list, but any edit would then
compile every kernel again. A list is easy to forget, so a test finds each cached kernel that uses a name from another module, and requires
the decorator. A search by hand had found two files. The test found two more: `training/state_delta.py` inlines an intrinsic of
`models/kernels/`, and `data/sorted_index.py` a checksum. The test does not check that the named files are the right ones.
