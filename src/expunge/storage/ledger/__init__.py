"""The quorum client of the ledger, and a node's cache of its tombstones."""
