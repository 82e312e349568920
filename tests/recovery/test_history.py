"""I9: the epoch of a recovery, the losses that it refuses, and the statuses that it revokes."""

import dataclasses
import math

import pytest
from msgspec import msgpack

from expunge.control.state.entities import UNREAD_DATA_KEY
from expunge.control.state.recovery_report import describe_findings
from expunge.errors import ArchiveForkedError, InvalidInputError, RolledBackError
from expunge.formats import EPOCH_SHIFT, ErasureDetails, ErasureStatus, LedgerEntry, LedgerHead
from expunge.protocol import UnreadData
from expunge.recovery.evidence import Consent, Inventory, LedgerContents, StoredManifest
from expunge.recovery.history import MAX_EPOCH, SKIPPED_EPOCH_COUNT
from expunge.recovery.ledger_copies import LedgerCopies
from expunge.recovery.ledger_merge import compute_head
from expunge.recovery.plan import plan_recovery
from tests.recovery.test_ledger_merge import append_entries, join_erasure_ids
from tests.simulation.recovery.execution import DirectStorage, run_without_waiting
from tests.simulation.recovery.survivors import Disks
from tests.support.control import ControlDriver
from tests.support.recovery import (
    USED_DISKS,
    collect_evidence,
    create_archive,
    create_backup,
    create_evidence,
    plan_restore,
)

EPOCH = 1 << EPOCH_SHIFT


def create_plan(*arguments, **options):
    return plan_recovery(create_evidence(*arguments, **options))


def create_disks(erasure_sequence):
    return Inventory(last_attempt_id=1, manifests={0: {"shard-0/1-manifest": StoredManifest(erasure_sequence, [])}})


def list_unrevoked_ids(plan):
    return {key for key, details in plan.erasures.erasures.items() if details.status.acknowledged_at}


def purge_erasures(parent, first_commit_number, erasure_ids):
    """Return the ledger `parent` after one more purged erasure for each of `erasure_ids`."""
    entries = dict(parent.entries)
    heads = append_entries(entries, parent.head, first_commit_number, erasure_ids)
    erasures = [
        ErasureDetails(ErasureStatus(erasure_id, head.sequence, 1, 0, entries[head].commit_number, 1, 2, 3), [])
        for erasure_id, head in zip(erasure_ids, heads, strict=True)
    ]
    return LedgerContents(entries, first_commit_number + len(heads), heads[-1], parent.erasures + erasures)


OLD = purge_erasures(LedgerContents(), 10, "a")
NEW = purge_erasures(OLD, 20, "bc")
NEW_METADATA = LedgerContents({}, NEW.commit_number, NEW.head, NEW.erasures)


@pytest.mark.parametrize(
    ("nodes", "metadata", "disks"),
    [
        (OLD, NEW_METADATA, USED_DISKS),
        (LedgerContents(OLD.entries, NEW.commit_number, NEW.head), None, USED_DISKS),
        (LedgerContents(OLD.entries | {NEW.head: NEW.entries[NEW.head]}), None, USED_DISKS),
        (OLD, None, create_disks(2)),
        (purge_erasures(OLD, 30, "xy"), NEW_METADATA, USED_DISKS),
    ],
    ids=["metadata", "watermark", "later entry", "manifest", "metadata of another branch"],
)
def test_any_evidence_of_a_lost_entry_is_refused_unless_a_copy_has_it(nodes, metadata, disks):
    plan = create_plan(nodes, [], metadata, disks)
    assert plan.history.lost_sequence in (2, 3) and "gap" in str(plan.refusal)
    plan = create_plan(nodes, [NEW], metadata, disks)
    assert set(join_erasure_ids(plan.history.ledger.chain.values())) >= set("abc")
    assert (plan.refusal, plan.record.report.lost_erasure_ids) == (None, [])


def test_purged_erasure_without_its_entry_is_revoked_and_reported():
    plan = create_plan(LedgerContents(), [OLD], NEW_METADATA, Inventory(), accepts_lost_ledger=True)
    assert (list_unrevoked_ids(plan), plan.record.report.lost_erasure_ids) == ({"a"}, ["b", "c"])
    assert {status.id for status in plan.erasures.revoked_statuses} == {"b", "c"}
    assert plan.history.epoch == SKIPPED_EPOCH_COUNT + 1


def test_erasure_that_an_interrupted_restore_has_revoked_is_still_reported():
    nodes = LedgerContents(OLD.entries, 33 * EPOCH, OLD.head, revocation_epochs={"b": 33})
    assert create_plan(nodes).record.report.lost_erasure_ids == ["b"]


@pytest.mark.parametrize(
    ("nodes", "disks", "expected_chain", "expected_ids"),
    [
        (OLD, USED_DISKS, "abc", "abc"),
        (LedgerContents(commit_number=500), Inventory(), "abc", "abc"),
        (LedgerContents(OLD.entries, 500, OLD.head), USED_DISKS, "abc", "a"),
        (purge_erasures(OLD, 12, "x"), USED_DISKS, "axbc", "a"),
        (purge_erasures(OLD, 33 * EPOCH, "x"), USED_DISKS, "axbc", "ax"),
    ],
    ids=["old disks", "empty cluster", "ran without the entries", "fork in one epoch", "fork in a later epoch"],
)
def test_erasure_stays_acknowledged_only_if_no_later_version_lacked_it(nodes, disks, expected_chain, expected_ids):
    plan = create_plan(nodes, [NEW], None, disks, accepts_lost_ledger=True)
    assert join_erasure_ids(plan.history.ledger.chain.values()) == expected_chain
    assert list_unrevoked_ids(plan) == set(expected_ids)
    assert {status.id for status in plan.erasures.revoked_statuses} == set(expected_chain) - set(expected_ids)


def test_entry_of_a_deposed_leader_revokes_nothing():
    entries = dict(NEW.entries)
    append_entries(entries, LedgerHead(), 5, "x")
    plan = create_plan(LedgerContents(entries, NEW.commit_number, NEW.head, NEW.erasures))
    assert (join_erasure_ids(plan.history.ledger.chain.values()), plan.erasures.revoked_statuses) == ("abcx", [])


def test_revoked_status_does_not_return_from_an_old_copy():
    plan = create_plan(LedgerContents(NEW.entries, EPOCH, NEW.head, revocation_epochs={"c": 1}), [NEW])
    assert (list_unrevoked_ids(plan), plan.erasures.erasures["c"].status.first_clean_version) == ({"a", "b"}, None)


def test_loss_that_an_earlier_restore_accepted_is_not_refused_again():
    plan = create_plan(LedgerContents(OLD.entries, 33 * EPOCH, OLD.head), [], NEW_METADATA, create_disks(3))
    assert (plan.refusal, plan.history.epoch) == (None, 34)


def test_epoch_is_above_every_known_number_and_keeps_versions_below_2_to_the_53():
    assert create_plan(OLD, inventory=Inventory(last_attempt_id=2 * EPOCH + 1)).history.epoch == 3
    with pytest.raises(InvalidInputError):
        create_plan(OLD, inventory=Inventory(last_attempt_id=MAX_EPOCH * EPOCH))


def test_start_repairs_a_ledger_without_a_new_epoch_and_refuses_a_fork():
    evidence = create_evidence(OLD, metadata=NEW_METADATA)
    evidence = dataclasses.replace(evidence, consent=Consent(), archives=[create_archive(NEW, version=1)])
    plan = plan_recovery(evidence)
    assert (plan.refusal, plan.replaces_state, plan.history.ledger.head) == (None, False, NEW.head)
    fork = create_archive(purge_erasures(OLD, 12, "x"))
    assert isinstance(
        plan_recovery(dataclasses.replace(evidence, nodes=NEW, archives=[fork])).refusal, ArchiveForkedError
    )


def append_cutoff(parent):
    entry = LedgerEntry(1, parent.head.sequence + 1, parent.head.digest, 15, b"", [], cutoff_day=900)
    return LedgerContents(parent.entries | {compute_head(entry): entry}, 16, compute_head(entry), parent.erasures)


@pytest.mark.parametrize(
    ("cluster", "archive", "archive_version", "expected"),
    [
        (NEW, NEW, 1, "current"),
        (NEW, OLD, 1, "current"),
        (NEW, NEW, 2, "recovered"),
        (OLD, NEW, 1, "recovered"),
        (NEW, append_cutoff(OLD), 1, "refused"),
        (append_cutoff(NEW), append_cutoff(OLD), 1, "current"),
        (purge_erasures(OLD, EPOCH, "xbc"), NEW, 1, "current"),
    ],
    ids=["equal", "behind", "later version", "later entry", "forked cutoff", "merged cutoff", "merged erasures"],
)
def test_start_recovers_only_if_the_archive_has_something_new(cluster, archive, archive_version, expected):
    evidence = create_evidence(cluster, metadata=cluster, inventory=Inventory())
    archives = [create_archive(archive, archive_version)]
    plan = plan_recovery(dataclasses.replace(evidence, consent=Consent(), archives=archives))
    assert ("refused" if plan.refusal else "recovered" if plan.replaces_state else "current") == expected


@pytest.mark.parametrize(
    ("changes", "expected_error"),
    [
        ({"absent_names": ["node-1"]}, "do not answer"),
        ({"last_attempt_id": 5000}, "later objects"),
        ({"readable_keys": set()}, "are gone"),
    ],
)
def test_start_refuses_objects_that_were_not_rolled_back_with_the_metadata(changes, expected_error):
    evidence = collect_evidence(ControlDriver(), archives=[create_archive(LedgerContents(), version=1000)])
    assert plan_recovery(evidence).refusal is None
    refusal = plan_recovery(
        dataclasses.replace(evidence, inventory=dataclasses.replace(evidence.inventory, **changes))
    ).refusal
    assert isinstance(refusal, RolledBackError) and expected_error in str(refusal)


def test_disk_stays_unread_until_a_restore_reads_it():
    driver = ControlDriver()

    def select_unread_data(**changes):
        evidence = collect_evidence(driver)
        inventory = dataclasses.replace(
            evidence.inventory, disk_ids=second.read_disk_ids, damaged_keys=second.damaged_keys, **changes
        )
        return plan_restore(dataclasses.replace(evidence, inventory=inventory))[1].unread_data

    first = UnreadData(EPOCH, frozenset("ab"), frozenset(["shard-0/1-segment-0"]))
    second = UnreadData(2 * EPOCH, frozenset("bc"), frozenset([f"shard-0/{EPOCH + 5}-segment-0"]))
    assert select_unread_data() is None
    driver.stored[UNREAD_DATA_KEY], driver.commit_number = msgpack.encode(first), EPOCH + 9
    assert select_unread_data(readable_keys=set()) == second
    assert select_unread_data() == UnreadData(EPOCH, frozenset("abc"), first.damaged_keys)


def test_interrupted_restore_leaves_the_old_metadata_current():
    driver = ControlDriver()
    disks, evidence = Disks(), dataclasses.replace(collect_evidence(driver), consent=Consent(is_restore=True))
    storage, copies = DirectStorage(disks, math.inf), LedgerCopies(key_fingerprint=b"")

    def read_evidence():
        return dataclasses.replace(
            evidence, nodes=run_without_waiting(copies.read_nodes(storage, reads_all_nodes=True))
        )

    for _ in range(2):
        run_without_waiting(copies.start_epoch(storage, evidence, plan_recovery(evidence)))
        evidence = read_evidence()
        assert plan_recovery(evidence).shards.is_metadata_current
    run_without_waiting(storage.write_watermark(evidence.nodes.commit_number + 5, LedgerHead()))
    assert not plan_recovery(read_evidence()).shards.is_metadata_current


@pytest.mark.parametrize("has_archive", [False, True])
def test_restore_whose_newest_ledger_is_the_backup_says_that_later_erasures_are_unknown(has_archive):
    driver = ControlDriver()
    backup = dataclasses.replace(create_backup(driver), started_at=86_400, is_known=False)
    backup.ledger.has_archive = has_archive
    evidence = create_evidence(LedgerContents(), [backup.ledger] * has_archive, inventory=Inventory())
    evidence = dataclasses.replace(evidence, config=driver.config, backup=backup)
    findings = " ".join(describe_findings(plan_restore(evidence, accepts_lost_ledger=True)[1].record.report))
    assert ("Any erasures since 1970-01-02 00:00:00 UTC are lost" in findings) == (not has_archive)
