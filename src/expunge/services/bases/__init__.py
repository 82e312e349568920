"""Keeps a copy of each pretrained base on every node and worker (journal/decisions/pretrained-bases.md)."""
