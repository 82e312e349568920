# An import can fill the disks before it pauses, and live records are then refused

Status: open.

## Found by

[The fifth large run](../decisions/large-runs.md#the-fifth-run), in which one node reported `disk_full`. A model-run [experiment](../decisions/unexamined-limits.md) reproduced it.

## How it showed

`expunge import` sent records of 4 kB, while another client ingested one record at a time.

| Nodes and disks | Import | Nodes with `disk_full` | Live records refused | Highest use of a disk |
|---|---|---|---|---|
| 3 of 1 GiB | 490 MB | All, in 20 of 103 statuses | **18 of 78**, with 503 | 792 MiB |
| 4 of 1 GiB | 570 MB | Three, in up to 12 of 117 | 0 of 90 | 781 MiB |
| 3 of 4 GiB, the control | 490 MB | None in 91 | 0 of 72 | 1,075 MiB |

Each import finished, every accepted record was counted, and the health returned to `healthy`. No disk used its reserve.

## Cause

A store [asks for the pause](../decisions/bounded-import.md#space) with a margin of a quarter of its batches, or 512 MiB at most. The file sizes on one of three disks of 1 GiB, sampled every 0.3 s, show two errors. The first round of batches fitted, and the refusals came in the second compaction.

- **Late requests.** Six requests of up to 64 MiB are open at once. By the store's rule the second round should end at about 150 MiB of batches, and it reached 210 MiB.
- **A later compaction takes more space than its batches**, although the rule assumes the same amount. It also rewrites segments, and the old ones remain until they are swept. For 163 MiB of batches, the segments grew by at least 226 MiB before any batch was deleted.

By reading, the leader also waits until most stores ask, so on many nodes the fullest one can exceed the margin. That would explain the large run, and was not traced.

## Attempts

Each run imports the same 490 MB into three nodes on tmpfs, on two to four CPUs of a shared machine. The times are those of `expunge import` without `--wait`, and are rough.

| Change | Disks | Live records refused, by run | Import |
|---|---|---|---|
| None | 1 GiB | 13 of 70, 11 of 58, 7 of 39 | 18, 15 and 9 s |
| None | 1.5 GiB | 5 of 52 | 14 s |
| The margin equals the batches, up to 512 MiB | 1 GiB | **19 of 64, 14 of 59, 13 of 53** | 16, 16 and 13 s |
| The same | 1.5 GiB | 0 of 55 | 13 s |
| The margin is always 512 MiB | 1 GiB | 0 of 791 | **Stopped after 252 s, at 28% of the records** |
| The client sends one request of 8 MiB at a time | 1 GiB | **1 of 83** | 25 s |

## Why it remains

- The proportional margin only moves the fault to smaller disks. By its arithmetic it also pauses at 1/5 of a small disk's room instead of 2/7, so some imports that fit would get another compaction.
- The constant margin is never met on a small disk, so the import pauses after every few requests.
- The last row stands in for a leader that limits the bytes of open bulk requests. It removes the late requests, but not the second error.

A fix needs both that limit and an estimate of the segments that a compaction rewrites. The limit needs each store's room for batches in its report, and the size of a request in `OpenIngest`. Neither message has it, so none of the changes was kept.

## Tests

`tests/services/store/test_disk_reserve.py::test_store_asks_for_compaction_before_it_refuses_batches[4]`, which is expected to fail: after four late batches and their compaction, the stores refuse a live one. The rule of the majority has no such test.
