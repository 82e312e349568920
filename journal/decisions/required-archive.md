# No cluster without an archive, and no disk without its ledger

## Problem

Three open bugs of 0.7.0 needed a cluster without a ledger archive: [an old member's erasures were ignored](../bugs/restore-ignores-ledger-of-old-member.md),
[an emptied ledger went unnoticed](../bugs/restore-lost-ledger-directory.md), and [a second restore lowered the epoch](../bugs/restore-twice-lowers-the-epoch.md).
Such a cluster was easy to get: an upgraded `expunge node` without the key ran without one. It had its own consent flag, its own version
numbers and its own place for the states of erasures. Nor did `up` say that it had an archive, so a snapshot of the home directory
included it, and a rollback returned a purged user.

## Options

| Option | Result |
|---|---|
| Count the ledgers more exactly, with a marker in one that started empty | Tried on a branch. It fixed two bugs, needed a consent in more restores, and caused three regressions, because each exception needed another. |
| Require the archive | Chosen. An acknowledgment already waits for it, so it has every acknowledged erasure, and no count of ledgers adds anything. |
| Warn only if the archive is on the data's device | Rejected. A snapshot of a machine covers several devices, so the absence of the warning would mislead. The sentence is always printed. |

## Rules

1. `node` refuses to start without `ledger_archive`, and `"none"` is refused. A directory of `up` that has stored `"none"` resumes with the default.
2. A restore reads the ledger of every disk whose records it reads, with no exception for a cluster that has an archive: that archive may
   be a later one. The store reads the file, because the ledger node of a former member never catches up without its peers.
3. A ledger with erasures for which no archive is found, as after an upgrade that has not yet started, counts as one whose archive is lost.

Deleted: `--allow-two-ledgers` with its four checks, the versions from the clock, and the copies of each state of an erasure in the ledger.

One mechanism stays, and now always applies: each leader skips the attempt ids up to the clock. It was meant for a cluster without an archive,
but a rollback that includes the archive looks the same, and a disk that starts late would otherwise lose its later records to the sweep.

In the simulation, half of the seeds had no archive, and all now have one. The seeds of a recovery without one now lose it in the disaster.

## Other cases of the same kind

These were known only by name, from a branch that is lost. Each now has a test.

| Case | Result |
|---|---|
| A later archive excuses a lost ledger | [A bug](../bugs/restore-later-archive-excuses-ledger.md), in three places. |
| A damaged ledger is rebuilt from old peers, and skips the consent | Rule 1: the archive supplies the erasure, or the restore needs `--skip-archive-check`. `tests/system/test_replacement_consent.py` |
| An old member's ledger is skipped although the archive was lost, or lagged | Rule 2 has no exception. `tests/system/test_merge_of_old_ledger.py` |
| A member that a restore has filled counts as lost in the next | The count of ledgers is gone. `tests/system/test_replacement_consent.py` |
| A repeated restore applies a rehearsal's ledger | A disk's ledger is read exactly if its records are. A disk whose ledger names another cluster id is refused. `tests/cluster/test_restore_foreign_ledger.py` |
| A restore ignores the promotion that only its backup has | Not reproduced after a rollback, an automatic recovery, empty disks or the restore of an earlier backup (`tests/recovery/test_shards.py`). A later change of the ensembles does win over it, by design. |

## Cost and limits

- An upgrade must add the key, and acknowledgments then wait for the archive.
- A rollback of the disks together with the archive leaves a state that the cluster really had. No program can tell it from that state.
- After the loss of every disk and of the archive, nothing knows the last version. The clock used to order two such restores of one backup if no
  other restore lay between them. It did so only under `"none"`, and never for a lost archive.
