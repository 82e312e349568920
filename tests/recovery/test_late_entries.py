"""A replaced leader's entry reaches the archive after the replacement has read it."""

import dataclasses

import pytest
from msgspec.structs import replace

from expunge.control.state.recovery_report import describe_findings
from expunge.errors import ArchiveForkedError
from expunge.recovery.evidence import Consent, Inventory, LedgerContents
from expunge.recovery.plan import plan_recovery
from tests.control.test_restored_ensembles import create_driver
from tests.recovery.test_history import EPOCH, OLD, purge_erasures
from tests.recovery.test_ledger_merge import join_erasure_ids
from tests.support.recovery import collect_evidence, create_archive, create_evidence

REPLACEMENT = dataclasses.replace(OLD, commit_number=EPOCH + 10)
LATE_ENTRIES = purge_erasures(OLD, 20, "x").entries


def create_start_evidence(nodes, archived_ledger, archived_version=EPOCH + 5, absent_names=(), **options):
    evidence = create_evidence(nodes, metadata=nodes, inventory=Inventory(absent_names=absent_names))
    evidence.metadata.version_history = replace(evidence.metadata.version_history, version=EPOCH + 5)
    archives = [create_archive(archived_ledger, archived_version, **options)]
    return dataclasses.replace(evidence, archives=archives, consent=Consent())


def create_ledger(entries):
    return LedgerContents(entries, 0, max(entries, key=lambda head: (head.sequence, entries[head].commit_number)))


@pytest.mark.parametrize("absent_names", [[], ["node-1"]], ids=str)
def test_late_entry_is_applied_without_a_refusal_or_a_finding(absent_names):
    plan = plan_recovery(create_start_evidence(REPLACEMENT, create_ledger(LATE_ENTRIES), absent_names=absent_names))
    assert plan.refusal is None and plan.replaces_state
    assert [details.status.id for details in plan.erasures.list_unfinished()] == ["x"]
    assert not any(describe_findings(plan.record.report)) and not plan.history.is_rollback_archived


@pytest.mark.parametrize(
    ("entries", "options"),
    [
        (purge_erasures(OLD, EPOCH + 20, "x").entries, {}),
        (LATE_ENTRIES, {"archived_version": EPOCH + 6}),
        (LATE_ENTRIES, {"archived_version": 2 * EPOCH + 1}),
        (LATE_ENTRIES, {"change_number": EPOCH + 20}),
        (LATE_ENTRIES, {"archived_version": 20}),
    ],
    ids=["own entry", "later version", "later epoch", "later ingest", "epoch started without the archive"],
)
def test_rollback_still_waits_for_an_absent_store(entries, options):
    plan = plan_recovery(create_start_evidence(REPLACEMENT, create_ledger(entries), absent_names=["node-1"], **options))
    assert "do not answer" in str(plan.refusal) and plan.history.is_rollback_archived


def test_late_entry_drops_no_object_that_an_absent_store_may_hold():
    evidence = create_start_evidence(REPLACEMENT, create_ledger(LATE_ENTRIES), absent_names=["node-1"])
    evidence.metadata.shards = collect_evidence(create_driver()).metadata.shards
    plan = plan_recovery(evidence)
    assert plan.shards.missing_keys and not evidence.is_state_rolled_back()
    assert "do not answer" in str(plan.refusal)


def test_rollback_merges_a_late_entry_beside_the_entry_of_the_replacement():
    own_entries = purge_erasures(OLD, EPOCH + 20, "b").entries
    plan = plan_recovery(create_start_evidence(REPLACEMENT, create_ledger(own_entries | LATE_ENTRIES)))
    assert plan.refusal is None and plan.replaces_state
    assert join_erasure_ids(plan.history.ledger.chain.values()) == "abx"


@pytest.mark.parametrize(
    ("nodes", "entries"),
    [
        (purge_erasures(OLD, EPOCH + 20, "b"), LATE_ENTRIES),
        (REPLACEMENT, purge_erasures(OLD, EPOCH + 20, "b").entries | purge_erasures(OLD, EPOCH + 15, "x").entries),
        (purge_erasures(OLD, EPOCH + 20, "b"), purge_erasures(OLD, EPOCH + 20, "b").entries | LATE_ENTRIES),
    ],
    ids=["own entry is not archived", "two writers of one epoch", "no new epoch applies it"],
)
def test_other_forks_are_still_refused(nodes, entries):
    assert isinstance(plan_recovery(create_start_evidence(nodes, create_ledger(entries))).refusal, ArchiveForkedError)
