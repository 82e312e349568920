"""The leader's state, and its stored form."""
