# Which cases may stop predictions

## Problem

[The list of cases](../../docs/concepts/when-predictions-stop.md) should hold none that a fix could remove. It had gained three rows since 0.8.0, and lacked two more. Each was checked for a fix.

## The cases

| Case | In 0.8.0 | Why no fix removes it |
|---|---|---|
| The cluster was replaced | The same stop, unlisted | The replacement acknowledges erasures that the original never sees. Any answer of the original can then break P2. |
| A long pause | A pause of half a lease sufficed, unlisted | A process that resumes cannot know whether it was replaced meanwhile, and the replacement cannot wait for ever. Two fixes narrowed it: [an allowance of 20 s](../bugs/serving-short-pauses-stop-leases.md), and [a timeout for each pause](../bugs/serving-pauses-in-outage.md). What remains costs one listing of the archive, or 3 s. A larger allowance only moves the limit, and every replacement would wait as much longer. |
| The plug-in's process has crashed or hung | The predictor itself crashed or hung | Only the plug-in can compute its scores. A second, idle process would shorten the stop, at 60 MB and a copy of the weights in each predictor. It would not remove it, because the input that ended the first process is repeated and ends the second. |
| A start that cannot read the archive, or finds another location there | The same stop, unlisted | Only the archive shows that every disk was rolled back or copied, so serving without it can break P2. |
| The founding plug-in has failed its checks | [It was served](../bugs/models-nonconforming-founder-is-served.md) | Its scores or weights may differ between runs, which breaks P3 and P5, and a new cluster has no other ensemble to serve. `allow_nonconforming_model` accepts that. |

## Decision

All five stay, and are listed. The work on the list removed these instead: [workers that outvote the nodes](../bugs/serving-workers-outvote-nodes.md), [an erasure in an outage of the bucket](../bugs/serving-fence-needs-bucket.md),
[a metadata store without the active version](../bugs/serving-store-lacks-active-version.md), and two kinds of [restart](../bugs/serving-restarted-grantors.md).
