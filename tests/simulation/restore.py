"""I9: runs the real decisions of a restore on what the ledger's disks hold at one moment, and checks the result."""

import dataclasses

from expunge.control.machine import ControlMachine
from expunge.control.shards import load_shards
from expunge.control.state.entities import ShardRecord, decode_shard_indexes
from expunge.formats import ShardCopy
from expunge.recovery.commit import create_recovery_commit
from expunge.recovery.evidence import Consent, Evidence, Inventory, LedgerContents, OldState
from expunge.recovery.ledger_copies import LedgerCopies
from expunge.recovery.plan import plan_recovery
from tests.simulation.checker import ViolationError
from tests.simulation.storage import decode_tombstones
from tests.support.invariants import check_invariants


def check_restore(cluster, backup_state):
    """Restore a backup that was made at the control state `backup_state`, as if the cluster had just stopped."""
    checker = cluster.checker
    evidence = _collect_evidence(cluster)
    plan = plan_recovery(evidence)
    if plan.refusal or plan.erasures.revoked_statuses:
        raise ViolationError(
            "I9", f"the restore of an intact ledger has {plan.refusal=}, {plan.erasures.revoked_statuses=}"
        )
    records = {shard.record.index: shard.record for shard in load_shards(backup_state, cluster.config, 0)}
    copies = {
        index: _copy_shard(cluster, records.get(index, ShardRecord(index)), plan) for index in plan.shards.conditions
    }
    evidence = dataclasses.replace(evidence, inventory=dataclasses.replace(evidence.inventory, copies=copies))
    plan = plan_recovery(evidence)
    machine = ControlMachine(cluster.config, create_recovery_commit(evidence, plan).state, plan.first_number + 1, 0, 0)

    if min(machine.versions.header.version, machine.header.reserved_attempt_id) <= checker.commit_number:
        raise ViolationError("I9", f"the restore reuses versions or attempt ids: {plan.first_number=}")
    if not plan.history.ledger.has_head(checker.ledger_head):
        raise ViolationError("I9", f"the restored chain lacks the committed {checker.ledger_head}")
    for erasure_id in (
        checker.statuses.keys()
        - {item.status.id for item in plan.erasures.list_finished()}
        - machine.erasures.unfinished.keys()
    ):
        raise ViolationError("I9", f"the restore loses erasure {erasure_id}")
    erased_users = cluster.ledger.get_erased_users(checker.ledger_head, checker.ledger_head.sequence)
    for model in (shard.record.model for shard in machine.shards if shard.is_voting):
        if stale_users := cluster.catalog[model.reference.key].users & erased_users:
            raise ViolationError("I9", f"the restore serves the erased users {sorted(stale_users)}")
    check_invariants(machine)
    checker.counters["restore"] += 1
    checker.counters["restore with an uncommitted entry"] += plan.history.ledger.head != checker.ledger_head


def _collect_evidence(cluster):
    """The restore reads every ledger node. Half of the time, the metadata store is lost."""
    checker, nodes = cluster.checker, LedgerContents()
    items = [item for disk in cluster.ledger.disks.values() for item in disk.list_items()]
    LedgerCopies(key_fingerprint=b"").add_items(nodes, sorted(items, key=lambda item: item.get_precedence()))
    metadata = (checker.state, checker.commit_number) if cluster.world.random.random() < 0.5 else ({}, 0)
    return Evidence(
        config=cluster.config,
        unix_time=0,
        nodes=nodes,
        metadata=OldState(cluster.config, *metadata),
        inventory=Inventory(last_attempt_id=max((item.attempt_id for item in cluster.catalog.values()), default=0)),
        consent=Consent(is_restore=True),
    )


def _copy_shard(cluster, record, plan):
    """A model of ShardCopier, which needs real objects."""
    users = cluster.catalog[record.model.reference.key].users if record.model else set()
    is_named = any(
        record.index in decode_shard_indexes(erasure.shard_indexes)
        or not users.isdisjoint(decode_tombstones(erasure.tombstones))
        for entry in plan.history.ledger.chain.values()
        if entry.sequence > record.trained_sequence
        for erasure in entry.erasures
    )
    model = None if is_named else record.model
    return ShardCopy(
        record.index,
        record.manifest,
        model,
        record.trained_sequence,
        plan.history.ledger.head,
        record.record_count,
        1,
        [],
    )
