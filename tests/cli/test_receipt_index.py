"""The index and the exit status of `receipt --file`."""

import json
import os
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from expunge.cli.commands import receipt
from expunge.cli.main import run_command
from expunge.cli.receipt_files import write_receipts
from expunge.cli.user_lists import Source, UserChunk
from expunge.storage.disk import durability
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


def test_receipts_are_durable_before_the_index_has_its_name(monkeypatch, tmp_path):
    directory, synced_inodes = tmp_path / "receipts", []
    monkeypatch.setattr(
        durability,
        "sync_descriptor",
        lambda descriptor: synced_inodes.append((os.fstat(descriptor).st_ino, (directory / "index.csv").exists())),
    )
    client = SimpleNamespace(get_user_receipts=lambda *_, **__: [create_receipt()] * 2)
    write_receipts(client, [UserChunk(["u1", "u2"], [Source("", 1), Source("", 2)])], directory, "json")
    assert len(paths := [directory, *directory.iterdir()]) == 4
    assert set(synced_inodes) == {(path.stat().st_ino, False) for path in paths} | {(directory.stat().st_ino, True)}
