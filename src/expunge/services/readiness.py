"""A condition for which requests wait briefly before they are refused."""

import asyncio

from expunge.errors import UnavailableError

_WAIT_SECONDS = 3


class Readiness:
    def __init__(self, refusal_message: str) -> None:
        self._refusal_message = refusal_message
        self._event = asyncio.Event()

    def set(self) -> None:
        self._event.set()

    def clear(self) -> None:
        self._event.clear()

    def is_set(self) -> bool:
        return self._event.is_set()

    async def wait(self) -> None:
        """Return while the condition is set, or raise UnavailableError."""
        if self.is_set():
            return
        try:
            async with asyncio.timeout(_WAIT_SECONDS):
                while not self.is_set():
                    await self._event.wait()
        except TimeoutError:
            raise UnavailableError(self._refusal_message) from None
