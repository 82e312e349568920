"""The record schema, ids, request decoders and placement."""
