# A power loss in a purge can damage the same page of all three copies

Status: fixed.

## Found by

The model-run review of the stated limits of 0.8.0.

## How it showed

In a test whose power loss leaves garbage in each page that is being written, the segment was corrupt after the restart. All owners sweep the same pages in the same round, so one loss of power could do that to each copy.
A2 excludes such a disk, but the records that it loses are other users'.

## Cause

The overlay is a redo log of the zeros, and not of the records that share their pages.

## Fix

Before it overwrites, a store writes the new content of those pages to one file and syncs it, as InnoDB's doublewrite buffer does (`services/store/page_log.py`). A start replays that file. So each node has a durable copy of
every page that is not being written. The file has no erased byte, and its name is that of a base without an overlay, which 0.8.0 deletes after a rollback. On a full disk, the purge goes on without it.

| Option | Verdict |
|---|---|
| One owner waits until another has swept | Not built. It adds a round to each purge, needs a rule for an absent owner, and leaves one good copy. |
| One owner writes whole files | Not built. By estimate 37 MB for 49 users, against a target of 20, and the owners must agree on which. |
| **A log of the pages** | Chosen. It needs no message, and protects a single node too. |

## Cost

From `experiments/purge_bytes.py`, for a shard of 293,000 records: the mean megabytes of three copies, and the writes of one.

| Users in each purge | Before, gap of 32 KiB | Log, 32 KiB | **Log, 16 KiB** | Log, 8 KiB |
|---|---|---|---|---|
| 1 | 1.1; 34 | 1.3; 35 | **1.2; 37** | 1.2; 37 |
| 49 | 8.1; 218 | 16.9; 224 | **11.6; 247** | 9.7; 271 |
| 122 | 18.2; 338 | 35.4; 346 | **24.8; 412** | 20.5; 463 |
| 390 | 47.1; 429 | 93.3; 452 | **59.0; 662** | 44.5; 832 |

The pages in a gap are now written twice, so the gap was halved. On a standard volume, with 3,000 operations and 125 MB a second, I estimate that a copy takes 13% longer for 49 users and 54% longer for 390.
On the medium profile, [a uniform wave's purge takes 27 s instead of 18](../decisions/cost-of-fixes-0.9.0.md). In `experiments/overlay_power_loss.py`, 20 power losses after 144 purges lost no record, and brought none back.

## Tests

- `tests/services/store/test_overlays.py::test_power_loss_that_destroys_the_written_pages_loses_no_record`
- `tests/services/store/test_overlays.py::test_damaged_page_log_is_not_replayed`
- `tests/services/store/test_overlays.py::test_base_is_cleared_on_a_full_disk`
