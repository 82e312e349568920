"""Durable writes of local files."""
