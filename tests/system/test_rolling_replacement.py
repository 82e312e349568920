"""An operator who waits for the readiness probes, or for `remove-node`, may delete one disk after another."""

import os
from contextlib import ExitStack, suppress

import pytest

from tests.support.commands import run_expunge
from tests.support.system import (
    compute_expected_digests,
    create_records,
    get_settled_digests,
    remove_users,
    send_request,
)
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.system.test_cluster_identity import NodeSet

NAMES = "abcde"
RECORDS = create_records(60)
# Each pull takes a second, as with a real amount of data, and none finishes while the file `paused` exists.
SLOW_REPAIR_MODULE = """
import asyncio, os
from expunge.services.store.repairer import Repairer

async def pull_slowly(self, reference, pull_copy=Repairer._pull_copy):
    await asyncio.sleep(1)
    if not os.path.exists(os.path.join(os.path.dirname(__file__), "paused")):
        await pull_copy(self, reference)

Repairer._pull_copy = pull_slowly
"""


@pytest.fixture
def pause_path(tmp_path, monkeypatch):
    (tmp_path / "site").mkdir()
    (tmp_path / "site" / "sitecustomize.py").write_text(SLOW_REPAIR_MODULE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site"), prepend=os.pathsep)
    return tmp_path / "site" / "paused"


@pytest.fixture
def nodes(tmp_path, pause_path):
    with ExitStack() as resources:
        yield NodeSet(tmp_path, resources)


def is_gateway_ready(nodes, name):
    with suppress(OSError):
        return send_request(f"http://127.0.0.1:{nodes.ports[name]}", "GET", "/health/ready", None).status == 200
    return False


def list_segments(nodes, name):
    return {(path.parent.name, path.name) for path in nodes.directory.glob(f"{name}/{name}/objects/*/*-segment*")}


def count_segment_copies(nodes, names):
    segments = [segment for name in names for segment in list_segments(nodes, name)]
    return set(map(segments.count, segments))


def start_with_records(nodes, names):
    nodes.start_nodes(names, names)
    with nodes.create_client() as client:
        client.ingest(RECORDS)
        client.wait_until_settled(WAIT_SECONDS)
    wait_until(lambda: count_segment_copies(nodes, names) == {3})
    wait_until(lambda: not list(nodes.directory.glob("*/*/objects/batches/*")))


def test_replacing_each_disk_after_its_gateway_is_ready_loses_nothing(nodes):
    start_with_records(nodes, NAMES)
    for name in NAMES:
        nodes.wipe_nodes(name)
        nodes.client_name = name  # It then runs a gateway.
        nodes.launch_nodes(name, NAMES)
        wait_until(lambda name=name: is_gateway_ready(nodes, name))
        assert count_segment_copies(nodes, NAMES) == {3}
    with nodes.create_client() as client:
        client.erase(["u0"], wait="retrained")
        assert get_settled_digests(client) == compute_expected_digests(remove_users(RECORDS, ["u0"]))


def test_remove_node_succeeds_only_once_the_copies_are_made(pause_path, nodes):
    start_with_records(nodes, "abcd")
    assert list_segments(nodes, "d")
    pause_path.touch()
    nodes.wipe_nodes("d")
    result = run_expunge("remove-node", "d", "--wait-seconds", 0, "--data-directory", nodes.directory / "c")
    assert (result.returncode, "Removed" in result.stdout) == (1, False) and "copies_missing" in result.stderr
    pause_path.unlink()
    assert nodes.run_command("remove-node", "d") == {"removed_node": "d"}
    assert count_segment_copies(nodes, "abc") == {3}
