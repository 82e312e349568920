"""The store role: the objects on one node's disk."""
