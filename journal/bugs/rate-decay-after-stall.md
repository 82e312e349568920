# One stall slowed bulk writes for minutes on a disk whose syncs vary

If some, but not all, of a disk's latency probes were late at any rate, one stall made its store slow bulk writes to a fraction of the disk's speed for minutes.

Status: fixed.

## Found by

An independent check of the fix for disks with jitter, as a lead from a model.

## How it showed

The real scheduler ran for 280 s on a modeled disk, with 0 to 22 ms added to each sync and one stall of 3 s. From about 200 MB/s, the lowest rate over 20 s
was 7.9, 49 and 66 MB/s in three runs. `RateController` alone, with 30% to 70% of its windows congested, still had under 2 MB/s after 20 minutes.
On a whole cluster, the load of the test machine hid the effect.

## Cause

A stall measures a capacity near 0, to which the rate's floor then decays. The capacity grew again only after 10 s of uninterrupted congestion, but the
rate falls as soon as about a quarter of the windows are congested.

## Fix

An uncongested window subtracts a quarter of its length from that time, instead of resetting it. In two runs, the scheduler then kept at least 157 MB/s from the
second period of 20 s after the stall on, and the controller alone reached 62 of 125 MB/s with any share from 20% to 90%.

A weight of 0.5 still left 1.8 MB/s with 30% congested. With 0.1, a disk without jitter whose limit had fallen was overloaded in 29% of the windows instead of 20%.

## Cost

None in the model of a disk without jitter. A disk with jitter whose limit has fallen runs nearer to that limit: with half of the windows congested, at 109 of 125 MB/s
instead of 63, and above the limit in 27% of the windows instead of none. No real volume was measured.

## Tests

- `tests/services/store/test_io_scheduler.py::test_rate_recovers_from_a_stall_although_only_some_windows_have_late_probes`
