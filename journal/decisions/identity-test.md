# The independent test of replacements

This test was run by a model that had not written [the declared identity](declared-identity.md). That work was simulated, and tested with `up` on one node.
No running cluster of several nodes had been replaced, and none had been paused.

## Method

Each cluster had three `expunge node` processes with TLS and managed etcd, on loopback (`tests/support/machines.py`). The original had 7,004 records and a
backup. A replacement had other ports, and was restored with `--backup --allow-lost-ledger --replace`. Every reply of every cluster was recorded, with its times.
The load was a loop of predictions at each predictor, a loop of erasures at each gateway, and a loop of ingests. In the runs with a pause it had only the predictions.

An acknowledged erasure counted as kept if the replacement had its status and suppressed a new record of its user. To pause a leader between its check of the
claims and its write, an audit hook in `sitecustomize` raised SIGSTOP when the process opened an entry's file in the archive.

## A running original

| Run | Erasures that the original acknowledged | Lost | From its last prediction to the end of the restore | To the replacement's first acknowledgment |
|---|---|---|---|---|
| One replacement | 41 | 0 | 3.4 s | 15.6 s |
| Two at once | 30 | 0 | 5.5 s | 40.0 s |
| Two at once, with the archive in Garage | 20 | 0 | 5.8 s | 50.5 s |

The original then refused erasures and ingests with `cluster_replaced`, and still did after a restart. Of two restores one succeeded, and the other exited with
"another replacement has claimed the ledger archive meanwhile". The loser's nodes served nothing when they were started.

**Bug, fixed.** In each run, three erasure requests waited at the original until its gateways were stopped, up to 67 s later. They were committed and would never be
acknowledged, and a request without a timeout waits for that. A gateway now ends its waiting requests with `cluster_replaced`, so that the client repeats them at the
replacement. An outage still ends none (`tests/services/test_erasure_waiters.py`). In a run with the fix, no request was left waiting.

## A paused original

With only the leading controller paused, a standby took over and archived the entry, so the late write forked nothing, and the replacement had the erasure.

Then the whole original was paused, and resumed after the replacement had started. Its leader made the late write in each run, and never acknowledged it. No
acknowledged erasure was lost. The running replacement noticed nothing, and the rest depended on the late entry's sequence:

| The late entry is | At the replacement's next failover or start |
|---|---|
| Below the replacement's head | Nothing. The entry stays in the archive, and its erasure is not applied. |
| The next of the replacement's chain | It recovers by itself, and applies the erasure. |
| At the replacement's head | **Bug, fixed.** In two of three runs, a healthy replacement stopped every prediction with `archive_forked`. |

`restore --from-disks` merged both forks, with the late erasure, as the design had expected. But it needs a stop of the cluster, for an erasure that nobody was promised.
Of two files with the last sequence, the archive took the one with the lower digest for its head. It now takes the one with the higher version, which is the
replacement's, because a restore starts an epoch (`test_late_entry_of_a_replaced_leader_does_not_displace_the_head`). With the fix, the replacement
stayed healthy through a failover and a restart in five of five runs. In two of them the late entry had the lower digest.

A late write of several entries can still end above the replacement's head, and gives `archive_forked` until the replacement has as many. [A later test](../bugs/identity-late-entries-fork-the-archive.md) ran that. Preferring the
later epoch whatever the sequence would cover it, but would also hide the acknowledged erasures of an original of a release before 0.8.0, which no claim stops.

**Bug, since fixed.** After it resumes, the original [serves for about 6 s](../bugs/identity-paused-original-serves.md).

## A backup under other id rules

A cluster with `user_id_type = "string"` was backed up, and founded again with `auto`. `Ann@Example.com` was erased, and the backup was restored with `--replace`. The
earlier reproduction waited for `purged` after emptying a disk, and so never reached the restore. It now waited for the acknowledgment.

| Run | Result |
|---|---|
| Into another directory, or into the emptied one | Refused, with the archive's id rules in the message. |
| Founded again with `string`, as a control | Restored. The user has no record, and the erasure is `purged`. |
| With `--skip-archive-check` | Restored with the user's record and two warnings. The start is refused with `archive_unreadable`. |

`test_backup_is_refused_after_its_cluster_was_founded_again_with_other_values` in `tests/identity/test_restores.py` covers the refusal, so no test was added.
The message could be clearer: it calls the archive unreadable, and names `--skip-archive-check`, although the archive is intact.

## A claim that the original cannot read

`restore --replace` as root writes a claim of mode 0600. To test that, the original ran without root's file capabilities, and the claim got another owner. At 8225ec9d the original
listed the higher claim, failed to read it, and took that for an outage of the archive. It still answered predictions 30 s after the replacement had acknowledged an erasure, which breaks P2. Its health had only `archive_lagging`.

## Not tried

The `s3` object store, a paused leader with the archive in a bucket, `--copy` and `--moved` beside a running cluster of several nodes, and a network partition.
