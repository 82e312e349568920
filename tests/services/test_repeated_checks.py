"""A failure of the background checks counts only if it repeats."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from expunge.catalog import ModelFingerprint
from expunge.services.trainer import plug_in_runner


@pytest.mark.parametrize(
    ("loaded_digests", "check_errors", "expected_error"),
    [
        ("a", [""], ""),
        ("aa", ["fails", "fails"], "fails"),
        ("aaa", ["fails", "", ""], ""),
        ("aaa", ["fails", "", "fails"], "fails"),
        ("abb", ["fails", "", ""], ""),
        ("abbb", ["fails", "fails", "", ""], ""),
        ("abc", ["fails"] * 3, "fails"),
    ],
)
async def test_failure_of_the_checks_is_reported_only_if_it_repeats(
    monkeypatch, loaded_digests, check_errors, expected_error
):
    process, leader = AsyncMock(), AsyncMock()
    process.call_in_thread.side_effect = check_errors
    fingerprints = [ModelFingerprint("", (("base", digest.encode()),), b"") for digest in loaded_digests]
    propose_pin = AsyncMock(side_effect=[(process, SimpleNamespace(fingerprint=item), None) for item in fingerprints])
    monkeypatch.setattr(plug_in_runner, "PlugInRunner", lambda *arguments: Mock(propose_pin=propose_pin))
    await plug_in_runner.check_plug_in(SimpleNamespace(id=0, name="default"), None, leader)
    assert [call.args[0].error for call in leader.call.await_args_list] == [expected_error]
    assert (propose_pin.await_count, process.call_in_thread.await_count) == (len(loaded_digests), len(check_errors))
