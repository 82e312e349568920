# The production profile in 0.8.0

## The question, written before the run

`production` was last run with 0.3.0, and [`large`](large-runs.md) costs too much for a run with faults on data that fits its checks. **Do 16 machines meet the targets for a wave and an import, and how long does a wave take when a
zone is cut off, or the leader's machine is lost?** The answer depends on separate disks and links, and on machines that fail as a whole. A valid run with the leader's loss also shows whether recall really falls then.
