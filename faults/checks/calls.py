"""Checks of status codes, of the counts of ingests, and of the exports that follow recoveries."""

from collections.abc import Iterator

import numpy as np

from faults.checks.facts import Facts, Violation
from faults.history import Call, ErasureCall, IngestCall, PredictCall, ReceiptCall, RecordListing, RecoveryFailure

_VALID_STATUSES = (0, 200, 202, 429, 503)


def check_replies(facts: Facts) -> Iterator[Violation]:
    for call in facts.history.select_events(Call):
        # erasures.py and receipts.py decide whether a 404 is true.
        is_unknown_erasure = call.status == 404 and isinstance(call, ErasureCall | ReceiptCall)
        # Shadow traffic follows an earlier status, so its ensemble may be deleted, or too new for a stale predictor.
        # It may also have no voter, for as long as `check_shadow_voters` allows.
        is_shadow = isinstance(call, PredictCall) and call.is_shadow
        is_unserved_ensemble = is_shadow and (
            call.status == 404 or (call.status == 409 and "no_clean_model" in call.error)
        )
        if call.status not in _VALID_STATUSES and not is_unknown_erasure and not is_unserved_ensemble:
            yield Violation(
                "API", f"{type(call).__name__} to {call.url} at {call.sent_at:.3f}: {call.status} {call.error}"
            )
    for failure in facts.history.select_events(RecoveryFailure):
        yield Violation("P7", failure.message)


def check_ingest_calls(facts: Facts) -> Iterator[Violation]:
    for call in facts.history.select_events(IngestCall):
        if call.status != 200:
            continue
        facts.counts["acknowledged ingests"] += 1
        facts.counts["suppressed records"] += call.suppressed
        min_count = np.count_nonzero(facts.acknowledged_at[call.record_indexes] < call.sent_at)
        max_count = np.count_nonzero(facts.erasure_sent_at[call.record_indexes] < call.replied_at)
        if call.suppressed < min_count:
            yield Violation("P2", f"an ingest accepted erased records: {min_count=}, {call}")
        if call.suppressed > max_count or call.accepted + call.suppressed != len(call.record_indexes):
            yield Violation("P7", f"an ingest dropped records that were not erased: {max_count=}, {call}")


def check_listings(facts: Facts) -> Iterator[Violation]:
    record_texts = [record.text for record in facts.records]
    for listing in facts.history.select_events(RecordListing):
        facts.counts["listed records"] += len(listing.texts)
        is_listed, label = np.isin(record_texts, listing.texts), f"{listing.source} at {listing.ended_at:.3f}"
        is_ingested = facts.ingested_at[facts.get_epoch_at(listing.ingested_before)] < listing.ingested_before
        if indexes := np.flatnonzero(is_ingested & (facts.removal_sent_at > listing.ended_at) & ~is_listed).tolist():
            yield Violation("P7", f"{label} lacks the records {indexes[:10]}")
        if indexes := np.flatnonzero(is_listed & (facts.acknowledged_at < listing.erased_before)).tolist():
            yield Violation("P1", f"{label} has the erased records {indexes[:10]}")
