"""Keyed hashes of erased users and records, and their indexes."""
