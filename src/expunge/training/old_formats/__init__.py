"""Readers of the objects that earlier releases stored. Nothing writes these formats."""
