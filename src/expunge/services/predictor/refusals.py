"""Bounds the share of the event loop that overload refusals take, so that the rest is left to answers.

Reading and refusing a request costs about as much as reading and answering it, apart from the model. A client sends its
next request on a connection once it has the reply, so delaying a refusal also delays the next read.
journal/decisions/overload.md has the measurements.
"""

import asyncio
import math
import time
from collections import deque

from expunge.errors import OverloadedError
from expunge.services.predictor.request_groups import RequestGroup, Responder

MAX_REFUSAL_SHARE = 0.2
INTERVAL_SECONDS = 0.002
# The time that a stalled event loop has missed is not made up for.
MAX_INTERVAL_SECONDS = 0.05
# The weight of the earlier intervals in the cost of a request.
COST_DECAY = 0.9
# What an HTTP request costs the event loop, without TLS, on the machines of docs/reference/serving-performance.md.
TYPICAL_REQUEST_SECONDS = 20e-6
OVERLOAD_ERROR = OverloadedError("this predictor is at its capacity; retry at another one, or later")


class RefusalPacer:
    """The scoring queues add to `answer_count`, and to `model_seconds` the CPU time of a model on the event loop."""

    def __init__(self, tasks: asyncio.TaskGroup) -> None:
        self.answer_count = 0
        self.model_seconds = 0.0
        self._tasks = tasks
        self._requests: deque[tuple[Responder, int]] = deque()
        self._is_sending = False

    def refuse_requests(self, group: RequestGroup) -> None:
        self._requests.extend((connection, index) for connection, index, _, _, _ in group.requests)
        if not self._is_sending:
            self._is_sending = True
            self._tasks.create_task(self._send_refusals())

    async def _send_refusals(self) -> None:
        """The cost of a request is the event loop's CPU time outside the model, over the recent replies."""
        cpu_seconds, reply_count, interval_seconds = TYPICAL_REQUEST_SECONDS, 1.0, INTERVAL_SECONDS
        while self._requests:
            max_count = math.ceil(MAX_REFUSAL_SHARE * interval_seconds * reply_count / cpu_seconds)
            start_time, start_cpu_seconds = time.monotonic(), time.thread_time()
            self.answer_count, self.model_seconds = 0, 0.0
            refusal_count = min(max_count, len(self._requests))
            for _ in range(refusal_count):
                connection, index = self._requests.popleft()
                connection.send_error(index, OVERLOAD_ERROR)
            await asyncio.sleep(INTERVAL_SECONDS)
            thread_seconds = time.thread_time() - start_cpu_seconds
            # An event loop that runs the model is never idle, so its other time went to other processes.
            interval_seconds = thread_seconds if self.model_seconds else time.monotonic() - start_time
            interval_seconds = min(interval_seconds, MAX_INTERVAL_SECONDS)
            loop_seconds = max(thread_seconds - self.model_seconds, TYPICAL_REQUEST_SECONDS)
            cpu_seconds = COST_DECAY * cpu_seconds + loop_seconds
            reply_count = COST_DECAY * reply_count + refusal_count + self.answer_count
        self._is_sending = False
