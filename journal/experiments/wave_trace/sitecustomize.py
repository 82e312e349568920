"""With this directory on PYTHONPATH and $WAVE_TRACE set, each role that the fork server starts records its events."""

import os
import sys

if "expunge.cluster.fork_server" in sys.orig_argv and os.environ.get("WAVE_TRACE"):
    import trace_hooks

    trace_hooks.trace_roles()
