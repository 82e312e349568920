# On a Python without `lzma`, three large ensembles end every leader

Status: fixed.

## Found by

The model-run review of the design of 0.8.0.

## How it showed

In process only. The commit of a version with three ensembles of 4,096 shards raised `ImportError`, as it would in each successor. Debian's Python, and so the image, has the module.

## Cause

A page of voters above 16 KiB is [compressed with xz](leader-transaction-limit.md), and Python can be built without it.

## Fix

The pages are compressed and read with `cramjam`, whose wheels contain xz. The stored format is the same, so 0.8.0 and 0.9.0 read each other's pages.

Rejected:

- zlib needs 65 bytes for a voter, where a transaction has room for 63. Any other codec would also leave the pages that 0.8.0 has stored unreadable without xz.
- A refusal at the start would stop small clusters that work. A refusal of `ensemble create` needs a report from every controller, predictor and worker.

## Cost

One more dependency of 4.4 MB, which has none of its own. Only a process that meets such a page imports it, for 3.5 MB of memory.
A page of 320 voters has the same size, and takes 3.5 ms to compress in place of 2.6 ms, and 1.4 ms to read, as before.

## Tests

In `tests/storage/metadata/test_largest_version.py`:

- `test_three_largest_ensembles_are_committed_by_a_python_without_lzma`
- `test_compressed_page_is_compatible_with_the_lzma_module`
