import functools

import pytest

from expunge.storage.archive import claims
from tests.support import identities
from tests.support.mock_s3 import run_mock_s3


@pytest.fixture(autouse=True)
def omit_lease_wait(monkeypatch):
    """`tests/simulation/test_replacements.py` checks the wait."""
    monkeypatch.setattr(claims, "compute_retention_seconds", lambda seconds: 0)


@pytest.fixture
def create_settings(tmp_path):
    return functools.partial(identities.create_settings, str(tmp_path / "archive"))


@pytest.fixture
def other_mock_s3():
    with run_mock_s3() as server:
        yield server
