"""The order of a plan's writes. After a crash at any point, the next recovery plans again, with a later epoch."""

import contextlib
import dataclasses
from collections.abc import Callable, Set
from typing import Protocol

from msgspec import msgpack
from msgspec.structs import replace

from expunge.control.state.recovery_report import RECOVERY_KEY
from expunge.control.state.write_batch import Changes
from expunge.data.objects.object_kinds import ObjectKind, get_object_kind
from expunge.errors import UnavailableError
from expunge.recovery.commit import create_recovery_commit
from expunge.recovery.evidence import Evidence, Inventory, OldState
from expunge.recovery.ledger_copies import LedgerCopies
from expunge.recovery.plan import RecoveryPlan, plan_recovery
from expunge.storage.ledger.client import Ledger
from expunge.storage.metadata.commit_log import CommitLog


class RestoreObjects(Protocol):
    """The changes of a restore to the object store."""

    async def write_shards(self, plan: RecoveryPlan, inventory: Inventory) -> Inventory:
        """Write the shards of `plan` that `inventory` has no copy of, and return it with what they have shown."""

    async def fill_ensemble(self, plan: RecoveryPlan, inventory: Inventory) -> Inventory:
        """Add the records of `ShardPlan.list_fill_sources` to the copies of the promoted ensemble."""

    async def delete_objects(self, keys: Set[str]) -> None:
        """Delete every listed copy of `keys`."""


@dataclasses.dataclass(frozen=True)
class PlanExecutor:
    ledger: Ledger
    log: CommitLog
    # It has read the ledgers of the evidence.
    copies: LedgerCopies

    async def execute_start(self, evidence: Evidence, plan: RecoveryPlan, leader_id: bytes) -> OldState:
        """Return the control state from which a controller takes over."""
        await self.copies.write_chain(self.ledger, evidence, plan)
        if not plan.replaces_state:
            return evidence.metadata
        changes = create_recovery_commit(evidence, plan)
        # Several controllers get this far at once. The takeover lets only one of them continue.
        await self.log.take_over(leader_id)
        await self.log.replace_state(plan.first_number, changes)
        # This follows the commit, because only a restore can continue from a ledger that is ahead of the metadata.
        await self.copies.start_epoch(self.ledger, evidence, plan)
        stored = {key: value for key, value in changes.state.items() if value is not None}
        return OldState(evidence.config, stored, plan.first_number)

    async def execute_restore(
        self,
        evidence: Evidence,
        plan: RecoveryPlan,
        objects: RestoreObjects,
        print_report: Callable[[Evidence, RecoveryPlan], None],
    ) -> UnavailableError | None:
        """Return the error of the deletion of the old objects, which prevents neither the commit nor the report.

        `print_report` is called after the commit. The report counts as seen once it has returned.
        """
        await self.copies.write_chain(self.ledger, evidence, plan)
        # From here on the old metadata counts as rolled back, so no controller leads.
        await self.copies.start_epoch(self.ledger, evidence, plan)
        await self.log.stop_serving()
        listed_keys = evidence.inventory.readable_keys
        # Reading a shard can show that it is lost, and the next plan may then need the records of another ensemble.
        while True:
            if plan.shards.conditions.keys() - evidence.inventory.copies.keys():
                inventory = await objects.write_shards(plan, evidence.inventory)
            elif plan.shards.list_fill_sources(evidence.inventory.copies):
                inventory = await objects.fill_ensemble(plan, evidence.inventory)
            else:
                break
            evidence = dataclasses.replace(evidence, inventory=inventory)
            plan = plan_recovery(evidence)
        keys = _select_unchecked_keys(listed_keys, evidence.inventory, plan)
        # Only the commit shows that no other restore needs the records, and stored metadata names the checkpoints.
        early_keys = {key for key in keys if not evidence.metadata.stored and get_object_kind(key).is_training_output}
        with contextlib.suppress(UnavailableError):  # The deletion after the commit repeats it.
            await objects.delete_objects(early_keys)
            keys -= early_keys
        await self.log.replace_state(plan.first_number, create_recovery_commit(evidence, plan))
        deletion_error = None
        try:
            await objects.delete_objects(keys)
        except UnavailableError as error:
            deletion_error = error
            await self._reopen_purged_erasures(evidence, plan)
        print_report(evidence, plan)
        if plan.record.state == "new":
            changes = Changes({RECOVERY_KEY: msgpack.encode(replace(plan.record, state="printed"))}, {})
            await self.log.commit(changes)
        return deletion_error

    async def _reopen_purged_erasures(self, evidence: Evidence, plan: RecoveryPlan) -> None:
        """P8: an unchecked object that remains may hold the data of any erasure, so a sweep must confirm each purge.

        Call this after the commit of `plan`.
        """
        if not (purged_ids := {details.status.id for details in plan.erasures.list_finished()}):
            return
        inventory = dataclasses.replace(evidence.inventory, erasure_ids=purged_ids | evidence.inventory.erasure_ids)
        evidence = dataclasses.replace(evidence, inventory=inventory)
        plan = plan_recovery(evidence)
        state = create_recovery_commit(evidence, plan).state
        # The commit comes first, because a leader purges only the erasures of its control state.
        await self.log.commit(Changes({key: value for key, value in state.items() if key not in self.log.state}, {}))
        await self.ledger.put_erasures([plan.erasures.erasures[erasure_id] for erasure_id in sorted(purged_ids)])


def _select_unchecked_keys(listed_keys: Set[str], inventory: Inventory, plan: RecoveryPlan) -> set[str]:
    """Return the garbage that the restore has not compared with the ledger: checkpoints, models and unused records.

    P8: one disk may predate a purge that the metadata and the ledger know, so these cannot wait for the first sweep.
    """
    keys = listed_keys - inventory.readable_keys - (plan.unread_data.damaged_keys if plan.unread_data else set())
    # The records of a partial copy were merged, and a concurrent restore may still need them.
    return {key for key in keys if get_object_kind(key) is not ObjectKind.PARTIAL_COPY}
