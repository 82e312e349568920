"""A restore that is overtaken or killed before its commit has deleted nothing that another restore needs."""

from contextlib import nullcontext
from unittest.mock import AsyncMock, MagicMock

import pytest

from expunge.recovery import execution
from expunge.storage.metadata.commit_log import LeadershipLostError

SEGMENT_KEY, MODEL_KEY = "shard-0/1-segment-0", "shard-0/1-model"


@pytest.mark.parametrize(
    ("has_metadata", "is_overtaken", "expected_keys"),
    [
        (True, True, set()),
        (False, True, {MODEL_KEY}),
        (True, False, {SEGMENT_KEY, MODEL_KEY}),
        (False, False, {SEGMENT_KEY, MODEL_KEY}),
    ],
)
async def test_records_are_deleted_only_after_the_commit(monkeypatch, has_metadata, is_overtaken, expected_keys):
    monkeypatch.setattr(execution, "_select_unchecked_keys", lambda *arguments: {SEGMENT_KEY, MODEL_KEY})
    monkeypatch.setattr(execution, "create_recovery_commit", MagicMock())
    evidence, plan, objects, log = MagicMock(), MagicMock(), AsyncMock(), AsyncMock()
    evidence.metadata.stored = {"header": b""} if has_metadata else {}
    evidence.inventory.copies, plan.shards.conditions = {}, {}
    plan.shards.list_fill_sources.return_value = []
    log.replace_state.side_effect = LeadershipLostError("overtaken") if is_overtaken else None
    with pytest.raises(LeadershipLostError) if is_overtaken else nullcontext():
        await execution.PlanExecutor(AsyncMock(), log, AsyncMock()).execute_restore(
            evidence, plan, objects, MagicMock()
        )
    assert {key for call in objects.delete_objects.await_args_list for key in call.args[0]} == expected_keys
