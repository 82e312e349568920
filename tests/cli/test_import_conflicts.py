"""The search for conflicts that follows the import of one user's file."""

import json
from contextlib import nullcontext
from unittest.mock import Mock

import pytest

from expunge.cli.commands import import_records
from expunge.cli.main import run_command
from expunge.errors import EnsembleBusyError, ForbiddenError, UnavailableError
from tests.cli.test_import_records import RecordingClient


@pytest.mark.parametrize("error_type", [EnsembleBusyError, ForbiddenError, UnavailableError])
def test_import_succeeds_if_the_stored_records_cannot_be_searched(monkeypatch, tmp_path, capsys, error_type):
    client, read_records = RecordingClient(), Mock(side_effect=error_type("the read was refused"))
    client.search_conflicts = read_records
    monkeypatch.setattr(import_records, "open_client", lambda _: nullcontext(client))
    (path := tmp_path / "user.csv").write_text("user_id,record_id,text,label\na,1,hello,0\n")
    assert run_command(["import", str(path), "--wait", "--json"]) == 0
    result = json.loads(capsys.readouterr().out)
    assert (result["accepted"], result["is_trained"], read_records.call_count) == (1, True, 1)
