"""A clone has its original's id, location and archive."""

import contextlib
import shutil

import pytest

from expunge import Client
from expunge.cluster.temporary import TemporaryCluster
from expunge.errors import NotFoundError, UnavailableError
from expunge.services.controller.clone_check import BOOT_ID_FILE_NAME
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import count_suppressed_records
from tests.system.test_ledger_archive_checks import purge_user_without_records
from tests.system.test_ledger_archive_recovery import create_archive_config, list_problem_codes

# Gives each process the original's path as its location, which a bind mount could do only with root's privileges.
SITE_CUSTOMIZATION = """
import pathlib
from expunge.storage.archive import location
create_location = location.create_directory_location
location.create_directory_location = lambda _: create_location(pathlib.Path({path!r}))
"""


@pytest.fixture
def original_and_clone(start_cluster, tmp_path, monkeypatch):
    """The original runs, and the clone has not started."""
    original = start_cluster(create_archive_config(tmp_path / "archive"), node_count=1)
    purge_user_without_records(original, "u0")
    original.stop()
    shutil.copytree(original.data_directory, tmp_path / "clone")
    original.start()
    purge_user_without_records(original, "u1")
    (tmp_path / "sitecustomize.py").write_text(SITE_CUSTOMIZATION.format(path=str(original.data_directory)))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    clone = TemporaryCluster(tmp_path / "clone", original.config_text, node_count=1)
    yield original, clone
    clone.close()


def has_erasure(client, erasure_id):
    with contextlib.suppress(NotFoundError):
        return client.get_erasure(erasure_id)


def test_clone_starts_only_once_its_original_has_stopped(original_and_clone):
    original, clone = original_and_clone
    (path,) = clone.data_directory.rglob(BOOT_ID_FILE_NAME)
    path.write_bytes(b"another machine")
    clone.start()
    wait_until(lambda: "identity_conflict" in list_problem_codes(clone))
    wait_until(lambda: "the cluster serves nothing (identity_conflict)" in clone.log_path.read_text())
    description = clone.read_description()
    client = Client(description.gateway_urls, description.token, timeout_seconds=5)
    with client, pytest.raises(UnavailableError):
        client.erase(["trial"])
    purge_user_without_records(original, "u2")
    clone.stop()
    original.stop()
    original.start()  # A start applies every erasure that the archive has.
    purge_user_without_records(original, "u4")
    assert count_suppressed_records(original, "trial") == 0
    original.stop()
    clone.start()  # It is now a rollback of the original on a rebooted machine.
    purge_user_without_records(clone, "u3")
    assert [count_suppressed_records(clone, user_id) for user_id in ("u1", "u2")] == [1, 1]


def test_running_leader_applies_the_erasures_of_a_second_writer(original_and_clone):
    original, clone = original_and_clone
    clone.start()  # It has the original's boot id, so it sends no challenge.
    with clone.create_client() as client:
        erasure_id = client.erase(["u2"]).id
    clone.stop()
    with original.create_client() as client:
        wait_until(lambda: has_erasure(client, erasure_id))
    assert count_suppressed_records(original, "u2") == 1
