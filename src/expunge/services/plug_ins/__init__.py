"""Runs a plug-in in a child process, so that its hangs, crashes and global state affect only its own ensemble."""
