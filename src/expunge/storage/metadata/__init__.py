"""The metadata stores, and the commit log in them."""
