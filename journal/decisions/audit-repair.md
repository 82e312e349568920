# Invalid weights and failed audits

## Problem

A plug-in with a huge or non-finite bias was published, and predictions returned `null` scores. A shard that failed its audit
kept voting, and the runbook's repair stopped the cluster to move files.

## Decisions

- **The trainer validates.** A predictor that rejected a model would serve other voters than its version names. The check is
  that floats are finite and within float32, and that a probe's logit is within 10^6, above which one voter saturates any mean.
  A failure also discards the shard's checkpoints, since one may hold the invalid state.
- **A failed audit drops the shard only down to `min_voting_share`.** An unconditional drop would let `expunge audit` empty
  the vote of a nondeterministic plug-in. At the floor, the shard votes until its replacement is ready.
- **The repair ignores checkpoints.** An ordinary retrain resumes from a wrong checkpoint and reproduces the wrong weights.
- **Only the first repair is audited at once.** Otherwise a nondeterministic model would retrain for ever.

## A mistake

The first version decided the drop when the audit's result arrived. In 3 of 2,000 simulated seeds, another shard left the vote
in the same commit, and the vote ended below the floor. The dispatcher now decides after publications and deadline fences.
