"""A starting node waits for DNS, its peers and its bucket, because an orchestrator starts them in any order."""

import logging
import math
import time
from collections.abc import Callable
from typing import TypeVar

from expunge.errors import UnavailableError

logger = logging.getLogger(__name__)

Result = TypeVar("Result")

RETRY_DELAY_SECONDS = 1.0
WARNING_INTERVAL_SECONDS = 15.0


class WaitReporter:
    """Logs the reason for a wait at most once in WARNING_INTERVAL_SECONDS."""

    def __init__(self) -> None:
        self._warning_time = -math.inf

    def report_reason(self, reason: object) -> None:
        if time.monotonic() > self._warning_time + WARNING_INTERVAL_SECONDS:
            self._warning_time = time.monotonic()
            logger.warning("waiting to start: %s", reason)


def retry_until_available(function: Callable[[], Result]) -> Result:
    """Call `function` until it raises no UnavailableError."""
    reporter = WaitReporter()
    while True:
        try:
            return function()
        except UnavailableError as error:
            reporter.report_reason(error)
        time.sleep(RETRY_DELAY_SECONDS)
