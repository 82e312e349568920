"""Runs `erase` and `receipt` in this process, against a set of stored users."""

import contextlib
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from expunge.api import ErasureInfo
from expunge.cli.commands import erase, receipt
from expunge.cli.user_lists import UserFileOptions
from expunge.data.records.ids import normalize_id
from expunge.errors import InvalidInputError, UnavailableError
from expunge.privacy.bodies import UserMatches
from expunge.services.gateway.erasure_requests import normalize_json_ids


class InMemoryClient:
    def __init__(self):
        self.stored_ids, self.erased_ids, self.id_type, self.is_readable = set(), set(), "auto", True

    def preview_erasure(self, user_ids, verbatim_ids):
        user_ids = normalize_json_ids(user_ids, self.id_type, "user_ids[{}]", verbatim_ids)
        if not self.is_readable:
            raise UnavailableError("no store answers")
        counts = [int(user_id in self.stored_ids and user_id not in self.erased_ids) for user_id in user_ids]
        total_count = sum(dict(zip(user_ids, counts, strict=True)).values())
        return UserMatches(counts, [user_id in self.erased_ids for user_id in user_ids], total_count)

    def normalize_user_ids(self, user_ids, verbatim_ids):
        spellings = dict.fromkeys(user_ids)
        for user_id in spellings:
            with contextlib.suppress(InvalidInputError):
                spellings[user_id] = normalize_id(user_id, self.id_type, is_verbatim=verbatim_ids)
        return list(map(spellings.get, user_ids))

    def erase(self, user_ids, verbatim_ids, **options):
        self.erased_ids.update(normalize_json_ids(user_ids, self.id_type, "user_ids[{}]", verbatim_ids))
        info = ErasureInfo("e1", "queued", datetime.now(UTC), *[None] * 6)
        return SimpleNamespace(info=info, wait_until=lambda state: None)

    def find_damaged_ids(self, user_ids):
        return []


@pytest.fixture
def memory_client(monkeypatch):
    client = InMemoryClient()
    for module in (erase, receipt):
        monkeypatch.setattr(module, "open_client", lambda connection: contextlib.nullcontext(client))
    monkeypatch.setattr(erase, "describe_target", lambda connection: "the cluster")
    return client


@pytest.fixture
def erase_list(memory_client, tmp_path):
    """Return a function that erases the list `text`, and returns the erased ids."""
    client = memory_client

    def erase_list(text, stored_ids=(), name="list.csv", **options):
        client.stored_ids, client.erased_ids = set(stored_ids), set()
        (tmp_path / name).write_bytes(text.encode())
        assert erase.run_erase(file=[tmp_path / name], yes=True, file_options=UserFileOptions(**options)) == 0
        return client.erased_ids

    return erase_list
