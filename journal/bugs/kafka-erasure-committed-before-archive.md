# A restore loses an erasure whose Kafka offset is committed

The offset was committed at `queued`, before the ledger archive had the erasure.

Status: fixed.

## Found by

The independent, model-run test of suspected bugs.

## How it showed

After an outage of the archive and the loss of every disk, the user voted again, no offset was uncommitted, and the health was `healthy`.

## Cause

`queued` survives the loss of a machine, but not that of all disks.

## Fix

The consumer stores an offset only once `POST /v1/archive-checks` confirms the erasure, and submits an erasure again that the cluster has lost. The leader's feed page has a new field, `archived_sequence`. A leader of 0.8.0 omits it, and a gateway of 0.8.0 lacks the route. The consumer then waits for the acknowledgment, which implies the archive.

Always waiting for the acknowledgment was rejected. A wave delays it for minutes, so the lag's alert would fire in plain use, and a restart would repeat the whole wave ahead of new erasures.

## Cost

An erasure's offset is stored about 0.1 s later, for up to ten small requests a second. In an outage of the archive the lag grows, and a consumer stops reading at 100,000 unconfirmed messages.

## Tests

- `tests/consumer/test_pipeline.py::test_erasure_that_the_archive_lacks_is_not_committed_and_is_repeated_after_its_loss`
- `tests/consumer/test_delivery.py::test_erasure_is_confirmed_only_by_the_archive`
- `tests/services/test_state_feed.py::test_archive_check_confirms_a_queued_erasure_only_once_a_shared_archive_has_its_entry`
