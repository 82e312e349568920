"""The index and the exit status of `receipt --file`."""

import json
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from expunge.cli.commands import receipt
from expunge.cli.main import run_command
from tests.privacy.test_receipt_files import SIGNER, create_receipt


@pytest.mark.parametrize(
    ("erasures", "expected_result", "expected_status"),
    [
        ([("records", "purged", 1)], "records_only", 1),
        ([("records", "purged", 0)], "records_only", 1),
        ([("records", "purged", 1), ("user", "purged", 4)], "purged", 0),
        ([("user", "queued", None), ("records", "purged", 0)], "queued", 0),
        ([("user", "purged", 0)], "no_match", 0),
    ],
)
def test_user_is_purged_only_if_the_whole_user_is(
    monkeypatch, tmp_path, capsys, erasures, expected_result, expected_status
):
    template = create_receipt().receipt
    parts = [
        replace(template.erasures[0], scope=scope, state=state, matched_records=count)
        for scope, state, count in erasures
    ]
    signed = SIGNER.sign_receipt(replace(template, erasures=parts))
    client = SimpleNamespace(get_user_receipts=lambda *_, **__: [signed])
    monkeypatch.setattr(receipt, "open_client", lambda _: nullcontext(client))
    (path := tmp_path / "requests.csv").write_text("user_id\nu2\n")
    status = run_command(["receipt", "--file", str(path), "--output", str(tmp_path / "receipts"), "--json"])
    assert (json.loads(capsys.readouterr().out)["results"], status) == ({expected_result: 1}, expected_status)
