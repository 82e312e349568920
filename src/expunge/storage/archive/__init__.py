"""The ledger archive: a copy of the ledger outside the nodes' disks."""
