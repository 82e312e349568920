"""I7 for concurrent requests: a client returns predictions in non-decreasing version order.

A reply that a newer one has overtaken is requested again. A slow request among fast ones could be overtaken for ever,
so its last attempt holds a reservation: a lower bound of its version. No reply above a reservation is returned, and
the lowest reservation never waits for another, so every request finishes.

A shadow prediction names another ensemble than the client's own. Only other shadow predictions wait for its
reservation, because a slow shadow model would otherwise delay every call of the client (P4).
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable

from expunge.api import Prediction
from expunge.errors import InvariantError, UnavailableError

UNRESERVED_ATTEMPT_COUNT = 2

RequestPrediction = Callable[[int | None], Awaitable[Prediction]]


class VersionOrder:
    def __init__(self, min_version: int | None) -> None:
        self.min_version = min_version
        # Without an initial token, none is sent until a prediction has returned, so the grantors are asked. The
        # version of an erasure cannot replace that: it may be far older than replies to other clients.
        self._sends_token = min_version is not None
        self._returned_version = 0
        self._reservations: dict[object, int] = {}
        self._shadow_reservations: dict[object, int] = {}
        self._reservations_changed = asyncio.Event()

    def copy_token(self) -> "VersionOrder":
        """Return an order for another event loop, which sends the token only if this one does."""
        order = VersionOrder(self.min_version)
        order._sends_token = self._sends_token
        return order

    async def observe_version(self, version: int) -> None:
        """Call this before returning `version` in an erasure or a status. It overtakes the older predictions too."""
        self._raise_token(version)
        await self._admit_version(version, waits_for_shadows=False)

    def _raise_token(self, version: int) -> None:
        self.min_version = max(self.min_version or 0, version)

    async def get_prediction(self, request_prediction: RequestPrediction) -> Prediction:
        """Call `request_prediction` until its reply is in order, three times at most with the version token."""
        return await self._request_in_order(request_prediction, is_shadow=False)

    async def get_shadow_prediction(self, request_prediction: RequestPrediction, timeout_seconds: float) -> Prediction:
        """Like `get_prediction`, which does not wait for this call, so it is repeated for up to `timeout_seconds`."""
        deadline, is_repetition = time.monotonic() + timeout_seconds, False

        async def request_within_timeout(min_version: int | None) -> Prediction:
            nonlocal is_repetition
            if not is_repetition:  # The first request has its own timeout, whose error names the predictors.
                is_repetition = True
                return await request_prediction(min_version)
            if (remaining_seconds := deadline - time.monotonic()) > 0:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(remaining_seconds):
                        return await request_prediction(min_version)
            raise UnavailableError(
                f"replies with newer versions overtook this prediction for {timeout_seconds:.3g} s;"
                " use a separate client for this ensemble"
            )

        return await self._request_in_order(request_within_timeout, is_shadow=True)

    async def _request_in_order(self, request_prediction: RequestPrediction, is_shadow: bool) -> Prediction:
        for _ in range(UNRESERVED_ATTEMPT_COUNT):
            prediction = await self._request(request_prediction)
            if await self._admit_version(prediction.version, waits_for_shadows=is_shadow):
                return prediction
        key, reservations = object(), self._shadow_reservations if is_shadow else self._reservations
        try:
            while True:
                reservations[key] = self.min_version or 0
                self._notify_waiters()
                prediction = await self._request(request_prediction)
                reservations[key] = prediction.version
                self._notify_waiters()
                if await self._admit_version(prediction.version, waits_for_shadows=is_shadow):
                    return prediction
        finally:
            del reservations[key]
            self._notify_waiters()

    async def _request(self, request_prediction: RequestPrediction) -> Prediction:
        if not self._sends_token:
            prediction = await request_prediction(None)
            self._sends_token = True
            self._raise_token(prediction.version)
            if prediction.version == self.min_version:
                return prediction
        min_version = self.min_version
        prediction = await request_prediction(min_version)
        if min_version is not None and prediction.version < min_version:
            raise InvariantError(f"a predictor ignored Expunge-Min-Version: {prediction.version=}, {min_version=}")
        self._raise_token(prediction.version)
        return prediction

    async def _admit_version(self, version: int, waits_for_shadows: bool) -> bool:
        """Wait until no reservation is below `version`. Return False if a higher version has been returned."""
        shadow_reservations = self._shadow_reservations if waits_for_shadows else {}
        while min([version, *self._reservations.values(), *shadow_reservations.values()]) < version:
            await self._reservations_changed.wait()
        self._returned_version = max(self._returned_version, version)
        return version == self._returned_version

    def _notify_waiters(self) -> None:
        self._reservations_changed.set()
        self._reservations_changed.clear()
