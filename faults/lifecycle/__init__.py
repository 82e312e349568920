"""The acceptance run: a platform operates a cluster under load, with no operator. See README.md in `faults/`."""
