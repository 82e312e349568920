"""The formats of batches, segments and manifests."""
