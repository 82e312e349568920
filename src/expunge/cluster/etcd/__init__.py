"""Managed etcd: a member, its start checks and its registration."""
