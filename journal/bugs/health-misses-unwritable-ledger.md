# Ledgers that cannot write are `healthy`

Status: fixed.

## Found by

The independent, model-run test of guards and alarms.

## How it showed

With one such ledger, another member was reported as stoppable, and erasures got 503 after its stop. With two, every erasure and ingest got 503 while the health was `healthy`.

## Cause

The probe was an empty read, and no problem covered a ledger command that is never confirmed.

## Fix

- The probe is an empty write. It writes nothing while the database is sound, so an idle cluster still leaves its disks alone, and 0.8.0 accepts it.
- After a failed write it fails for 2 s, because a nearly full disk may accept one page. From then on it rewrites the file's first page, and succeeds once that does.
  The member shows as `quorum_member_down`, which blocks the stop of the others.
- A ledger command that the leader has awaited for 5 s raises `ledger_failing`, which is `down`, whatever the cause.

While a failure stands, every write also rewrites that page. The standbys test the ledger by merging the watermark that they have read, which changes no page
and so succeeded on a broken disk.

| Rejected | Why |
|---|---|
| Fail until the next successful write of items | In an idle cluster none follows, and the repaired member would stay down. |
| Repeat the failed write in the probe | It could land after a change of the quorum, behind the check of its generation. |
| `down` if most ledger probes fail | Probes time out after 2 s on a slow disk, while erasures succeed. |

Cost: one `stat` for each probe, and a second fsync for each write in the 2 s after a failure.

## Tests

- `tests/services/store/test_unwritable_ledger.py`
- `tests/services/test_shared_status.py::test_status_is_down_while_the_ledger_confirms_no_command`
