"""Users' files: record files, erasure lists and synthetic data. Only the command line uses them."""
