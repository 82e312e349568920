# A rollback undoes an erasure that was acknowledged while the archive lagged

If the ledger archive was over 2 s behind, erasures were acknowledged without it. A rollback of every disk then brought the user back.

Status: fixed.

## Found by

The guarantees listed it as a window. The independent tests of recovery and of the suspected bugs both showed it on real processes.

## How it showed

With the archive unmounted, an erasure was acknowledged after 2 s and its receipt was signed. After the rollback, the user's records
and the old score were back, the erasure was 404, and the cluster was `healthy`.

## Cause

`ArchiveProgress.delays_acknowledgment` had a timeout, which put the reply's deadline above the erasure's durability. An
acknowledgment also trusted an archive that only the leader saw, which may be on the leader's own disk.

## Fix

The timeout is gone, and an acknowledgment also waits while the other members deny that they see the archive. Fences, retraining and
sweeps do not wait. An erasure that the grantors enforce moves to a queue of its own, so a long outage does not lengthen the list of
requirements that each commit copies. The health names the way out: restore the archive, or set another.

Rejected: waiting for every member's answer, as a purge does. Two frozen standbys would then delay a new leader's acknowledgments by
30 s. Members that are silent for the first 2 s of a term count as no denial.

## Cost

- During an outage or a back-fill of the archive, erasures stay `queued` and `erase` blocks. If that outlasts the deadline, they are
  reported as missed, although no prediction uses their records.
- A new leader's first acknowledgment waits for one member's read of the archive.

## Tests

- tests/control/test_archive.py::test_acknowledgment_outwaits_an_outage_and_the_health_degrades replaces the test of the timeout.
- tests/control/test_archive.py::test_acknowledgment_waits_while_only_the_leader_sees_the_archive
- tests/system/test_ledger_archive_recovery.py::test_erasure_is_enforced_without_its_archive_and_acknowledged_once_a_new_one_is_set
- The simulation rolls back after every acknowledgment; it used to skip those near a fault. During a fault of the archive, it requires
  enforcement by the deadline in place of the acknowledgment. The recovery simulation requires every acknowledged erasure to survive,
  not only the purged ones.
