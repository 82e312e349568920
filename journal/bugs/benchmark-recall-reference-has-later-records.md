# The recall check of a wave fails on a busy machine

`wave_recovery.py --profile many-shards` reported a loss of recall that had not occurred.

Status: fixed.

## Found by

The first runs of that profile since 0.2.0, where one busy run of six had failed at 88%.

## How it showed

On a busy machine, the lowest ratios were 89% in one run and 78% in another, against a limit of 90%. The window with 78% had 1,023 of 1,024 voters, and the
windows before the wave had 82 to 89%. The window with the fewest voters, 833, had 82%. With `--ingest-rate 0`, the check passed.

## Cause

The reference was the ensemble after the wave's purge. In those 100 s, live ingest had added a sixth to shards of 290 records, and recall had risen by a fifth.
A slower machine ingests for longer, so the check measured speed.

## Fix

The reference starts at the recall before the wave, and rises with the best earlier window up to the recall after it. A first version took the lower of the two
ensembles, and so missed a loss of the recall that ingest had added. The limit, the windows and the workload are unchanged.

## Cost

Recall that rises late, and never falls, is not reported.

## Tests

- `tests/benchmarks/test_checks.py::test_recall_is_not_measured_against_later_training`
