"""I9: the one recovery, for a start from rolled-back disks and for `expunge restore`.

The caller collects the `Evidence`, gets a `RecoveryPlan` from `plan_recovery`, writes the plan's ledger
(`ledger_copies.py`), and replaces the control state with `create_recovery_commit`. No other module performs I/O.
"""
