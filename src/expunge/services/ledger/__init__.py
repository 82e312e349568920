"""The ledger service: one quorum node's copy of the erasure ledger."""
