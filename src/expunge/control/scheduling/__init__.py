"""Decides which shards are fenced, which jobs run, and when their models are published."""
