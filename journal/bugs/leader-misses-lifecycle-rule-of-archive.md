# A running cluster never notices a rule that expires its ledger archive

Status: fixed. No release checked such rules.

## Found by

The independent, model-run test of the checks of a bucket's rules, as an unconfirmed lead.

## How it showed

A rule that expires every object after a day was added to the archive's bucket, on a mock of S3. The cluster stayed `healthy` for 75 s, and sent no request for the rules.
Each node would have refused its next start.

## Cause

Only a starting node checked the archive's bucket. [The timer of the stores](idle-store-misses-lifecycle-rule.md) covers `[cluster.s3]` alone.

## Fix

The leader repeats the check once a minute, and the health has `archive_damaged` with the rule's name. Versioning and replication stay allowed, because the archive holds no records.

Acknowledgments do not wait. That would miss their deadline and save no file, and the scrub copies expired files from the ledger again.

## Cost

One request a minute.

## Tests

- `tests/identity/test_archive_rules.py`
