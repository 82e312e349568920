"""Refuses erasures at the gateway while the leader admits them more slowly than they arrive.

An admission takes a few of the leader's iterations, so its delay shows an overload of any stage, and never the wait for
a retrain. A refusal costs the leader nothing (journal/bugs/erasure-overload-gets-no-429.md).
"""

import contextlib
import time
from collections.abc import Iterator

from expunge.errors import OverloadedError

MAX_DELAY_SECONDS = 0.5
# A stall or an election refuses nothing while a gateway has fewer waiting requests than its share of the first number,
# or than the second.
CLUSTER_WINDOW_SIZE = 2000
MIN_WINDOW_SIZE = 32


class AdmissionWindow:
    def __init__(self) -> None:
        # The arrival times of the requests that are not yet durable, oldest first.
        self._arrival_times: dict[object, float] = {}

    @contextlib.contextmanager
    def track_request(self, node_count: int) -> Iterator[None]:
        """Raise OverloadedError, or count the request until the block ends."""
        now, times = time.monotonic(), self._arrival_times
        is_full = len(times) >= max(MIN_WINDOW_SIZE, CLUSTER_WINDOW_SIZE / max(node_count, 1))
        if is_full and (delay_seconds := now - next(iter(times.values()))) > MAX_DELAY_SECONDS:
            raise OverloadedError(
                f"{len(times)} erasures at this gateway have waited up to {delay_seconds:.1f} s for the leader;"
                " repeat the request later, or send many ids in one request"
            )
        times[key := object()] = now
        try:
            yield
        finally:
            del times[key]
