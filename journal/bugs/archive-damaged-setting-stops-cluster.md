# One damaged setting of the archive stops all acknowledgments

Status: fixed.

## Found by

The independent, model-run test of buckets and archives.

## How it showed

With one bad sector in `settings/layout`, every erasure stayed `queued` after a failover, and nothing was served after a power loss.

## Cause

The scrub repaired the file only in an open archive, and opening it read the file. No scrub covered `successor` or `disks`. By reading, a flipped bit could also change a
claim's location or lease unnoticed.

## Fix

Each setting and claim has a second copy with a digest, which is read if the file is damaged (`storage/archive/json_files.py`). The scrub repairs either from the other, and adds
the copies to an archive of 0.8.0, which ignores them. Writing the file again from the configuration was rejected: a restore has no proof that its configuration is the
archive's, and no configuration has the successor.

A claim also has a checksum as a last key, which 0.8.0 ignores. The settings have none, because that release would take the other bytes for damage. For a flipped bit that
leaves a setting valid, see [the later fix](archive-flipped-bit-beats-intact-copy.md).

## Cost

One more write for each change of such a file, and about four listings and eight reads more for each scrubbed block.

## Tests

- `tests/storage/archive/test_damaged_files.py::test_damaged_setting_is_read_from_its_copy_and_repaired`
- `tests/storage/archive/test_damaged_files.py::test_scrub_adds_the_copies_that_an_earlier_release_did_not_write`
- `tests/storage/archive/test_damaged_files.py::test_no_flipped_bit_changes_a_claim`
- `tests/storage/archive/test_damaged_files.py::test_checksum_detects_several_flipped_bits_in_a_claim`
