"""Evidence for `plan_recovery`, without processes or objects."""

import dataclasses

from msgspec.structs import replace

from expunge.config import Config
from expunge.control.state.entities import HEADER_KEY, ErasureRecord, HeaderRecord, get_erasure_key, get_result_key
from expunge.control.state.write_batch import WriteBatch
from expunge.formats import ObjectReference, ShardCopy
from expunge.recovery.commit import create_recovery_commit
from expunge.recovery.evidence import (
    ArchiveContents,
    BackupContents,
    Consent,
    Evidence,
    Inventory,
    LedgerContents,
    OldState,
    StoredManifest,
)
from expunge.recovery.plan import plan_recovery

CONFIG = Config()
USED_DISKS = Inventory(last_attempt_id=1)


def create_old_state(ledger=None):
    """Return a control state without shards that has the commit number, the head and the erasures of `ledger`."""
    if ledger is None:
        return OldState(CONFIG, {}, 0)
    write_batch = WriteBatch()
    write_batch.save(HEADER_KEY, HeaderRecord(ledger_head=ledger.head))
    for details in ledger.erasures:
        write_batch.save(get_erasure_key(details.status.id), ErasureRecord(details.status, b""))
        for result in details.results:
            write_batch.save(get_result_key(result), result)
    return OldState(CONFIG, write_batch.take_changes().state, ledger.commit_number)


def create_archive(ledger, version=None, change_number=0):
    return ArchiveContents(ledger, ledger.commit_number if version is None else version, change_number)


def create_evidence(nodes, archives=(), metadata=None, inventory=USED_DISKS, **consent):
    """Return the evidence of a restore. `archives` and `metadata` are LedgerContents."""
    return Evidence(
        config=CONFIG,
        unix_time=0,
        nodes=nodes,
        metadata=create_old_state(metadata),
        inventory=inventory,
        archives=list(map(create_archive, archives)),
        consent=Consent(is_restore=True, **consent),
    )


def collect_evidence(driver, **changes):
    """Return the evidence of a start of the stopped `driver`, all of whose objects are on the disks."""
    state = OldState(driver.config, driver.stored, driver.commit_number)
    manifests = {
        shard.record.index: {shard.record.manifest.key: StoredManifest(0, [])}
        for shard in state.shards
        if shard.record.manifest
    }
    evidence = Evidence(
        config=driver.config,
        unix_time=driver.now,
        nodes=LedgerContents(
            dict(driver.entries), driver.commit_number, state.header.ledger_head, list(driver.copied_records.values())
        ),
        metadata=state,
        inventory=Inventory(last_attempt_id=1, readable_keys=set(state.list_root_keys()), manifests=manifests),
    )
    return dataclasses.replace(evidence, **changes)


def create_backup(driver, record_count=100):
    """`record_count` is that of each shard."""
    catalog, evidence = driver.machine.shards.catalog, collect_evidence(driver)
    copies = [create_copy(shard.record.index, record_count) for shard in driver.machine.shards]
    return BackupContents(evidence.nodes, catalog, copies, driver.now, is_known=True)


def create_copy(shard_index, record_count, head=None, results=()):
    manifest = ObjectReference(f"shard-{shard_index}/1-restored", 1, b"")
    return ShardCopy(shard_index, manifest, None, 0, head or LedgerContents().head, record_count, 1, list(results))


def plan_restore(evidence, count_records=lambda shard_index: 100, results=(), **consent):
    """Return the final evidence and plan of a restore, which writes `count_records(shard_index)` records."""
    evidence = dataclasses.replace(evidence, consent=Consent(is_restore=True, **consent))
    plan = plan_recovery(evidence)
    copies = {
        index: create_copy(
            index,
            count_records(index),
            plan.history.ledger.head,
            [item for item in results if item.shard_index == index],
        )
        for index in plan.shards.conditions
    }
    evidence = dataclasses.replace(evidence, inventory=dataclasses.replace(evidence.inventory, copies=copies))
    plan = plan_recovery(evidence)
    if sources := plan.shards.list_fill_sources(copies):
        target = plan.shards.catalog.get_ensemble(None)
        missing_count = sum(copy.record_count for copy in sources) - sum(map(count_records, target.shard_indexes))
        index = target.shard_indexes[0]
        copies[index] = replace(copies[index], record_count=copies[index].record_count + max(missing_count, 0))
        inventory = dataclasses.replace(evidence.inventory, fill_attempt_ids={target.id: plan.first_number + 1})
        evidence = dataclasses.replace(evidence, inventory=inventory)
    return evidence, plan_recovery(evidence)


def execute_plan(driver, evidence):
    """Make `driver` lead from the recovered state, and return the plan."""
    plan = plan_recovery(evidence)
    assert plan.refusal is None and plan.replaces_state
    driver.stored, driver.commit_number = create_recovery_commit(evidence, plan).state, plan.first_number
    driver.entries = dict(plan.history.ledger.chain)
    driver.replace_leader()
    return plan
