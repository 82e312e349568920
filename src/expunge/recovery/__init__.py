"""I9: the one recovery, for a start from rolled-back disks and for `expunge restore`.

The caller collects the `Evidence`, gets a `RecoveryPlan` from `plan_recovery`, and passes it to a `PlanExecutor`. Only
`execution.py`, `ledger_copies.py` and `nodes.py` perform I/O.
"""
