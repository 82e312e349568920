"""Records, tombstones and the formats of stored objects."""
