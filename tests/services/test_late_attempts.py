"""A late attempt whose fallback fails."""

import asyncio
from unittest.mock import AsyncMock, Mock

from expunge.errors import UnreadableModelsError
from expunge.services.predictor.fallback import FAILURE_GRACE_SECONDS, Fallback


async def test_late_attempt_continues_after_its_fallback_has_found_an_unreadable_model():
    async def load_late_model():
        with fallback.start_after(0):
            await asyncio.sleep(FAILURE_GRACE_SECONDS + 0.2)
        return "ensemble"

    fallback = Fallback(AsyncMock(side_effect=UnreadableModelsError("shard-1/1-model")), Mock(), may_overlap=True)
    assert await asyncio.gather(fallback.run_attempt(load_late_model()), return_exceptions=True) == ["ensemble"]
