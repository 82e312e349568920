"""What the dead-letter topic keeps of a user."""

import json

import pytest

from tests.consumer import test_pipeline

harness = test_pipeline.harness


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/dead-letters-keep-erased-data.md")
def test_dead_letter_holds_no_text_by_default(harness):
    harness.kafka.send_messages("records", [json.dumps({"user_id": "u1", "text": "private"}).encode()[:-1]])
    harness.start_consumer("records")
    harness.kafka.wait_until_committed("expunge-records", ["records"])
    (letter,) = harness.kafka.read_messages("dead")
    assert b"private" not in (letter.value() or b"")
