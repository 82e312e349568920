"""I9: runs the real decisions of a restore on what the ledger's disks hold at one moment, and checks the result."""

from expunge.cluster.backup.ledger_history import LedgerSource
from expunge.control import restore, restore_plan
from expunge.control.invariants import check_invariants
from expunge.control.machine import ControlMachine
from expunge.control.restore_catalog import select_restored_catalog
from expunge.control.shards import load_shards
from expunge.control.state import decode_shard_indexes
from expunge.errors import InvalidInputError
from expunge.formats import ShardCopy
from tests.simulation.checker import ViolationError
from tests.simulation.storage import decode_tombstones


def check_restore(cluster, backup_state):
    """Restore a backup that was made at the control state `backup_state`, as if the cluster had just stopped."""
    checker = cluster.checker
    plan = _plan_restore(cluster)
    shards = load_shards(backup_state, cluster.config, 0)
    copies = [_copy_shard(cluster, shard.record, plan) for shard in shards]
    state = restore.RestoredState(plan.epoch_start + 1, plan.ledger.head, 0)
    state.add_shards(select_restored_catalog([shards.catalog], ()), copies, cluster.config.serving.threshold)
    state.add_erasures(plan.ledger.chain.values(), plan.find_finished_ids(), plan.erasures, [], counted_ids=())
    machine = ControlMachine(cluster.config, state.take_changes().state, plan.epoch_start + 2, 0, 0)

    if min(machine.versions.header.version, machine.last_attempt_id) <= checker.commit_number:
        raise ViolationError("I9", f"the restore reuses versions or attempt ids: {plan.epoch_start=}")
    if not plan.ledger.has_head(checker.ledger_head):
        raise ViolationError("I9", f"the restored chain lacks the committed {checker.ledger_head}")
    for erasure_id in checker.statuses.keys() - plan.find_finished_ids() - machine.erasures.unfinished.keys():
        raise ViolationError("I9", f"the restore loses erasure {erasure_id}")
    erased_users = cluster.ledger.get_erased_users(checker.ledger_head, checker.ledger_head.sequence)
    for model in (shard.record.model for shard in machine.shards if shard.is_voting):
        if stale_users := cluster.catalog[model.reference.key].users & erased_users:
            raise ViolationError("I9", f"the restore serves the erased users {sorted(stale_users)}")
    check_invariants(machine)
    checker.counters["restore"] += 1
    checker.counters["restore with an uncommitted entry"] += plan.ledger.head != checker.ledger_head


def _plan_restore(cluster):
    """The restore reads every ledger node. Half of the time, the metadata store is lost."""
    checker, nodes, others = cluster.checker, LedgerSource(key_fingerprint=b""), []
    items = [item for disk in cluster.ledger.disks.values() for item in disk.list_items()]
    nodes.add_items(sorted(items, key=lambda item: item.get_precedence()))
    if cluster.world.random.random() < 0.5:
        old = restore.load_old_state(checker.state, checker.commit_number, cluster.config)
        others.append(restore_plan.LedgerContents({}, old.commit_number, old.ledger_head, old.erasures))
    disks = restore_plan.DiskEvidence(max((content.attempt_id for content in cluster.catalog.values()), default=0))
    try:
        plan = restore_plan.plan_restore(nodes.contents, others, disks, accepts_lost_ledger=False)
    except InvalidInputError as error:
        raise ViolationError("I9", f"the restore refuses an intact ledger: {error}") from error
    if plan.revoked_statuses:
        raise ViolationError("I9", f"the restore revokes the true {plan.revoked_statuses[0]}")
    return plan


def _copy_shard(cluster, record, plan):
    """A model of ShardCopier, which needs real objects."""
    users = cluster.catalog[record.model.reference.key].users if record.model else set()
    is_named = any(
        record.index in decode_shard_indexes(erasure.shard_indexes)
        or not users.isdisjoint(decode_tombstones(erasure.tombstones))
        for entry in plan.ledger.chain.values()
        if entry.sequence > record.trained_sequence
        for erasure in entry.erasures
    )
    model = None if is_named else record.model
    return ShardCopy(
        record.index, record.manifest, model, record.trained_sequence, plan.ledger.head, record.record_count, 1, []
    )
