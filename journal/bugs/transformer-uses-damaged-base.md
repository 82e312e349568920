# `transformer` serves and trains from a damaged base

Status: fixed.

## Found by

The independent, model-run test of models.

## How it showed

After one sector of a node's word embeddings was zeroed, that node gave another score for the same version, and the shards that it retrained failed their audits.
It still did after the store had repaired the file.

## Cause

A process verified the base once, and then read the embeddings through a mapping of the file in every call.

## Fix

The encoder reads its three files into memory, and the base's digest is computed from those bytes (`read_base_files`). On a mismatch the copy is set aside and downloaded
again. The store's daily verification first evicts the files from the page cache, and `EIO` counts as damage.

A checksum for each row of the mapping was rejected: an unreadable sector would still end the process with SIGBUS.

## Cost

Each process has its own word embeddings: 47 MB for 30,522 tokens of 384 floats, and 768 MB for 250,002 of 768. While it loads, it also holds the whole file, and hashes it once more.

## Tests

- `tests/models/transformer/test_model.py::test_damage_to_a_loaded_base_changes_no_weight_or_logit`
- `tests/models/transformer/test_model.py::test_base_that_is_damaged_after_its_verification_is_downloaded_again`
