"""Which cluster a disk, a backup or a ledger archive belongs to. There is no I/O here."""
