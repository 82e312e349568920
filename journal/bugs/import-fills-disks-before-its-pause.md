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

By reading: a store [asks for the pause](../decisions/bounded-import.md#space) with a margin of a quarter of its batches, or 512 MiB at most. Requests of up to 64 MiB that the leader has already admitted can exceed that on a small disk.
The leader also waits until most stores ask, so on many nodes the fullest one can exceed it. That would explain the large run, and was not traced.

## Why it remains

No fix was attempted. The leader would have to limit the bytes of the open bulk requests by each store's room, which no report carries. Pausing for any one store would let a small disk force a compaction of the whole cluster
after every few requests, and only a run on many machines could time either change.

## Tests

`tests/services/store/test_disk_reserve.py::test_store_asks_for_compaction_before_it_refuses_batches[4]`, which is expected to fail: after four late batches and their compaction, the stores refuse a live one. The rule of the majority has no such test.
