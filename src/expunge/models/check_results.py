"""Tells a plug-in's failure from a kill of its process. The leader uses this too, so it needs no model."""

import signal

# The exit statuses of a process that an operator or the OOM killer has ended. They say nothing about its model.
KILLED_STATUSES = (-signal.SIGKILL, -signal.SIGTERM, -signal.SIGINT, -signal.SIGHUP)
_KILLED_SUFFIXES = (
    *(f"`expunge check-model`: the plug-in's process ended with status {status}" for status in KILLED_STATUSES),
    "(separate_process): training failed in another process: ",
)


def is_killed_check(check_error: str | None) -> bool:
    """Return whether `check_error` is what 0.8.0 stored if a process of the checks was killed."""
    return check_error is not None and check_error.endswith(_KILLED_SUFFIXES)
