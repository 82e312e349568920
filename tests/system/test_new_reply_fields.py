"""The SDK and the commands ignore the fields that a later release adds to a reply, unless they train with them."""

import json

import pytest

from expunge import Client
from expunge.cli.main import run_command
from expunge.client.session import HttpSession
from expunge.errors import ExpungeError
from tests.support.system import create_config, create_records
from tests.support.waiting import WAIT_SECONDS


def add_field(fields):
    return fields | {"later_field": 1} if fields else fields


def test_new_field_in_every_object_is_ignored_except_by_local_training(start_cluster, monkeypatch, tmp_path, capsys):
    description, send = start_cluster(create_config(), node_count=1).read_description(), HttpSession.send

    async def send_to_later_release(session, request, base_url):
        body = await send(session, request, base_url)
        return json.dumps(json.loads(body, object_hook=add_field)).encode() if body.startswith(b"{") else body

    with Client(description.gateway_urls, description.token) as client:
        specification = client.get_specification()
        monkeypatch.setattr(HttpSession, "send", send_to_later_release)
        client.ingest(create_records())
        assert client.erase(["u1"], wait="retrained").matched_records
        assert client.wait_until_settled(WAIT_SECONDS).ensembles[0].specification == specification
        assert client.get_specification() == specification
        assert client.get_version(client.predict(["hello"]).version).voters
        assert client.get_erasure_report().erasure_count == 1
        assert client.create_ensemble("next").name == client.get_ensemble("next").name == "next"
        assert len(client.list_ensembles()) == 2
        with pytest.raises(ExpungeError, match="later_field"):
            client.get_specification(needs_all_fields=True)
    monkeypatch.setenv("EXPUNGE_GATEWAY_URLS", description.gateway_urls[0])
    monkeypatch.setenv("EXPUNGE_TOKEN", description.token)
    path = str(tmp_path / "records.parquet")
    assert run_command(["export", "--output", path]) == 0
    assert run_command(["import", path]) == 0
    assert run_command(["audit", "--records", path]) == 1
    assert "later_field" in capsys.readouterr().err
