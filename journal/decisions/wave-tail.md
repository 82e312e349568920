# From a wave's last job to `retrained`

## Problem

On [48 machines](large-runs.md), 1.7 to 2.9 s passed between the last job of a wave and `retrained`. The means in ms were: commit 270-440, load 420-1,230, leases 180-370, and report 240-420.

**Roofline.** One whole sum takes 0.19 s on links of 45 MB/s ([rows](sums-in-rows.md)), and the last commit runs beside it. The activation, two rounds, two commits and one write to the archive take 0.15 s more. With the
announcement, that is about 0.45 s.

## What the traces of 48 machines show

These are the adjacent and the uniform wave at 9bb8d382, which has none of the changes below. Times are seconds from the wave's start.

| | Adjacent | Uniform | What it waited for |
|---|---|---|---|
| The last group is announced | 5.73 | 5.78 | It had 1,958 and 1,866 models |
| The first predictor asks for its sum | 6.01 | 6.05 | An announcement is sent only after the offer of a fence has ended. The polls that end it waited for the next iteration, which published the group in 0.2 s |
| The group's commit has landed | 6.50 | 6.48 | Writes of 512 KiB in series, each 40 to 90 ms |
| The version is active | 6.70 | 6.85 | The sum. Its slowest owner read its models for up to 0.8 s, where the median read took 0.04 s |
| It is enforced | 6.97 | 7.30 | The last predictor |
| `retrained` is committed | 7.25 | 7.61 | Two commits, and the archive's version and records in series |

For the 81 versions that an acknowledgment required in the three waves, the median time from the commit was 0.08 to 0.13 s until the activation, 0.17 to 0.25 s until 90% of the predictors served it, and **0.37 to 0.43 s** until the last did. In
each wave, four machines had the last predictor for four fifths of the versions or more. Their hosts took 30 to 53% of their CPU time, against a median of 5 to 10%.

## The leader's bytes

| Found | Change | Gain by itself |
|---|---|---|
| A model adds one result for each request of the wave, so the last group is a commit of several MB | An entry of 128 KiB or more is compressed | 1,500 models with ten results each: 2.02 MB become 0.48 MB, so four writes become one |
| `retrained` waits for the archive's copy of all results | A file of records of 1 MiB or more is compressed | Not timed |
| That write waited for the archive to have the *newest* version. With seven versions a second it seldom had, and the acknowledgments in its batch waited too | It waits for the version of its models, whose write starts with that commit | One call to the archive less in series. That call took 0.10 s in the uniform wave. Not timed again |
| The leader sent each changed voter to every node twice: in the announcement, and in the version | The version names those by their shard, with a digest. A predictor whose announcement differs asks again | About 3 bytes for a voter in place of 95, by calculation |
| A predictor that had skipped the active offer got all pages, which are 400 kB | It gets the difference | Not timed |

Not built: writing the parts of an entry concurrently, since compression leaves one or two; and one key for a group's results, which would halve the leader's 0.1 to 0.2 ms for a model, but changes what recoveries read.

## The order of groups and sums

[`tail_model.py`](../experiments/tail_model.py) runs the real leader, and six predictors with the real polls and loaders, in simulated time. A whole sum takes 0.5 to 0.65 s there, and commits have 6 MB/s. Before any trace
existed, it showed the extra sums that the traces then confirmed. Each figure is the mean of ten seeds, for 500,000 ids in ten requests, beside 3.5 individual erasures a second.

| Change | Wave, s | After the last job, s | An individual acknowledgment, s |
|---|---|---|---|
| None | 5.77 | 1.62 | 0.52 |
| No group is announced in the iteration that publishes models | 5.50 | 1.22 | 0.46 |
| Few last models are announced too, if their commit is large | 5.77 | 1.62 | 0.51 |
| A wave's finished job is published before an individual erasure's fence | 5.75 | 1.59 | 0.49 |
| Up to 16 changed models need no whole sum, in place of 8 | 5.63 | 1.47 | 0.47 |
| One iteration publishes 30,000 changes, in place of 20,000 | 5.61 | 1.46 | 0.50 |
| All five | 5.27 | 1.02 | 0.40 |
| **All but the fourth, as released** | 5.33 | 1.05 | 0.45 |
| With sums that take 0.4 s longer: none; the first four; all five | 6.58; 6.37; 5.85 | 2.78; 2.55; 2.04 | 0.72; 0.66; 0.51 |

The second and third changes gain nothing measurable by themselves here. The second needs a wave that ends with stragglers, as the real one of new accounts did, and the model has none.

**The fourth was withdrawn.** The model gives a load of changed models one duration at any count. With the real reducers in `benchmarks/version_distribution.py`, seven replaced models took 189, 137 and 144 ms through the trees,
and 161, 121 and 132 ms as a whole sum, with half the bytes.

- **The stale count.** A group is held if the wave should end before its load. That was judged in the iteration that published the preceding group, whose shards still counted as the rest of the wave. So a group was often announced just
  before the end, and the last sum queued behind it.
- **Discarded jobs.** With 1,500 unpublished models, an individual erasure hits one 1.3 times a second, and its fence discarded the result. The wave then waited for that shard's next job.
- **The limit.** 20,000 changes are 1,818 models at ten requests. The real adjacent wave's last group was cut there. 20,000 changes took the leader 0.20 to 0.23 s, and a standby takes over after 2 s.

The last commit now also waits until the announcement has been sent, for 0.25 s at most. That is for the second line of the traces' table. The model charges the leader no CPU time, so it cannot show this gain.

Built and removed, because neither changed any of the ten seeds beside the others: cancelling the sum of a group that the last one includes, and holding a group if the wave should end within two loads. The
second had gained 0.17 s before the stale count was found.

## One sum

The method is that of `benchmarks/version_distribution.py`, which now also models the leader's link. 48 nodes, 1,500 replaced models, alternately, three times:

| | Last node, ms | Mean CPU, ms |
|---|---|---|
| Before | 310, 312, 322 | 167-170 |
| Only the first caller of a reducer that lacks the voters sends them | 303, 317, 287 | 153-157 |
| A reducer starts its row's stripe before the root asks | 353, 317, 327 | 168-189 |
| Both, chosen | 302, 285, 276 | 152-158 |

**Wrong guess:** that the differences of voters between reducers were what made real sums two to four times as slow as simulated ones. The simulation reads models from memory, and the real cause was the slowest store. Its owner was then
late, and a substitute read all 85 of that node's models from other nodes, in 0.3 to 0.8 s.

| Change | Evidence |
|---|---|
| A trainer reports a finished model to its node's reducer, which tells the first owner. That reads it at once, if it evicts nothing | A test shows that the sum then reads nothing. It costs up to two calls for a job |
| A predictor adds a changed model of the default size on its event loop | The arithmetic takes 1.9 ms. With three transfers to a thread, it took 11 to 17 ms on ordinary machines, and 28 to 46 ms on the starved ones |
| A repeated announcement reuses its tuples | Ten repetitions of 1,800 models leave 1,900 new objects in place of 5,500. Each predictor had a collection of 40 ms about every 8 s. Whether this ends those is not known |
| A reducer caches the hash of a voter | It computed each four times. Not timed |

## The fleet afterwards

`benchmarks/fleet.py --quorum-cpus 7` at b601d431, three runs on an otherwise idle virtual machine with 32 cores. They were not alternated with older code, and stand-ins compute no sum, so most changes above do not show here.

| Acknowledgment p50, s | The leader, cores | 500,000 accounts, s | 5,000,000 accounts, s | Wait without a token, ms |
|---|---|---|---|---|
| 0.71, 0.91, 0.51 | 0.98, 0.99, 0.96 | 3.8, 4.1, 3.3 | 15.1, 14.9, 19.6 | 13.3, 12.9, 13.3 |

The first two runs passed every check. My timeout ended the third after its last wave, before its final checks. The one [earlier run](leader-thread.md#the-fleet) had an acknowledgment of 0.50 s. The leader's thread is still saturated. Whether the code or the machine made two of these runs slower is not known.

## What stands in the way

- **The slowest machine.** An acknowledgment needs every predictor with a lease, and a whole sum every owner. On the machines above, the last predictor alone costs 0.2 s more than the 90th percentile, so the target of 0.15 s is out of
  reach with any speed of the others. Only a [promise](acknowledgment-path.md#behind-the-slowest-predictor) at once, in place of a load, would end that wait, and it would stall that predictor's requests, which P4 forbids.
- **One commit at a time.** An acknowledgment needs three, and in a wave each waits for the one in progress. A small write to etcd took 13 to 30 ms at the median.
- **The archive.** Its write of a record, with the listing of the claims, took at least 30 to 40 ms at the median in the traces, and one is in progress at a time.
