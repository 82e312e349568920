"""The progress of erasures, from admission to purge."""
