"""The order of a plan's writes. After a crash at any point, the next recovery plans again, with a later epoch."""

import dataclasses
from collections.abc import Awaitable, Callable

from msgspec import msgpack
from msgspec.structs import replace

from expunge.control.recovery_report import RECOVERY_KEY
from expunge.control.write_batch import Changes
from expunge.recovery.commit import create_recovery_commit
from expunge.recovery.evidence import Evidence, Inventory, OldState
from expunge.recovery.ledger_copies import LedgerCopies
from expunge.recovery.plan import RecoveryPlan, plan_recovery
from expunge.storage.commit_log import CommitLog
from expunge.storage.ledger import Ledger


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
        write_shards: Callable[[RecoveryPlan, Inventory], Awaitable[Inventory]],
        print_report: Callable[[Evidence, RecoveryPlan], None],
    ) -> None:
        """`write_shards` writes the shards that the inventory has no copy of, and returns it with those copies."""
        await self.copies.write_chain(self.ledger, evidence, plan)
        # From here on the old metadata counts as rolled back, so no controller leads.
        await self.copies.start_epoch(self.ledger, evidence, plan)
        await self.log.stop_serving()
        # Reading a shard can show that it is lost, and the next plan may then need the records of another ensemble.
        while plan.shards.conditions.keys() - evidence.inventory.copies.keys():
            evidence = dataclasses.replace(evidence, inventory=await write_shards(plan, evidence.inventory))
            plan = plan_recovery(evidence)
        await self.log.replace_state(plan.first_number, create_recovery_commit(evidence, plan))
        print_report(evidence, plan)
        if plan.record.state == "new":
            changes = Changes({RECOVERY_KEY: msgpack.encode(replace(plan.record, state="printed"))}, {})
            await self.log.commit(changes)
