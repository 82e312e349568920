# From a wave's last job to `retrained`

## Problem

On [48 machines](large-runs.md), 1.7 to 2.9 s passed between the last job of a wave and `retrained`. The means in ms were: commit 270-440, load 420-1,230, leases 180-370, and report 240-420.

**Roofline.** One whole sum takes 0.19 s on links of 45 MB/s ([rows](sums-in-rows.md)), and the last commit runs beside it. The activation, two rounds, two commits and one write to the archive take 0.15 s more. With the
announcement, that is about 0.45 s.

## The leader's bytes

| Found | Change |
|---|---|
| A model adds one result for each request of the wave, so a last group of 3,050 models was a commit of 4.1 MB, in ten transactions in series | An entry of 128 KiB or more is compressed |
| `retrained` waits for the archive's copy of all results, which is 5 MB for ten requests | A file of records of 1 MiB or more is compressed |
| That write waited for the archive to have the *newest* version. With seven versions a second it never had, so the write followed one of the version, and so did the acknowledgments in its batch | It waits for the version of its models, whose write starts with that commit |
| The leader sent each changed voter to every node twice: in the announcement, and in the version | The version names those by their shard, with a digest. A predictor whose announcement differs asks again |
