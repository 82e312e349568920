# The receipt of a reset shard says that its model was retrained

Status: fixed.

## Found by

The independent, model-run test of erasures and recoveries.

## How it showed

Every train job of a promoted shard failed. After 40 s the shard was reset and purged. The signed receipt said "the models were retrained without the data", and the shard had no model.

## Cause

A reset advances `trained_sequence`, so that the purge can finish. The page had one text for both outcomes.

## Fix

A reset loses the erasure's counts. A receipt with lost counts now has format 7, which says "retrained or discarded", and its signed note on the counts names a failed training.
Formats 1 to 6 render as before, so every issued page verifies. Until the upgrade is finalized, only the note changes, because 0.8.0 cannot verify format 7.

## Rejected options

A flag for each reset shard would be exact, and needs a new field in the ledger, the archive and the sealed results.
The new text in every receipt would keep 0.8.0 from verifying any. The state keeps its name `retrained`, on which programs wait.

## Cost

A receipt whose counts were lost in a recovery has the weaker text too. A reset in an ensemble that is not promoted loses no count, so its receipt keeps the old text, and has no digest for that shard.

## Tests

- `tests/privacy/test_receipt_files.py::test_receipt_of_a_reset_shard_does_not_claim_a_retraining`
