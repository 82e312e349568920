"""The supervisor, managed etcd, backup and restore."""
