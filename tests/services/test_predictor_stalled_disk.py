"""A predictor's event loop does no file I/O, so a stalled disk cannot stall its requests."""

import os
import threading
from pathlib import Path

import msgspec
from msgspec.structs import replace

from expunge.config import ProcessSettings
from expunge.format_versions import QUORUM_FILE_FORMAT
from expunge.services.predictor.metrics import PredictorMetrics
from expunge.storage import quorum_view
from tests.support.fake_serving import SECRETS, create_config, start_predictor
from tests.support.store_cluster import run_store_cluster
from tests.support.waiting import wait_until, wait_until_async


def record_loop_accesses(monkeypatch, directory):
    """Return a list that receives each path under `directory` that this thread opens or looks up."""
    paths, loop_thread = [], threading.current_thread()
    for name in ("open", "stat"):

        def record_access(path, *arguments, function=getattr(os, name), **options):  # noqa: B008
            if threading.current_thread() is loop_thread and str(path).startswith(str(directory)):
                paths.append(path)
            return function(path, *arguments, **options)

        monkeypatch.setattr(os, name, record_access)
    return paths


async def test_fence_opens_no_file_on_the_event_loop(tmp_path, monkeypatch):
    async with start_predictor(tmp_path) as running:
        paths = record_loop_accesses(monkeypatch, tmp_path)
        version = running.plane.commit_version({5: None})
        await wait_until_async(lambda: running.predictor.get_version() == version)
        assert paths == []


async def test_model_is_mapped_from_another_node_while_reads_of_its_local_file_block(tmp_path, monkeypatch):
    async with run_store_cluster(tmp_path) as cluster:
        objects = cluster.open_objects()
        reference = await objects.put("shard-0/1-model", b"weights")
        await wait_until_async(lambda: len(cluster.list_holders(reference.key)) == 3)
        await cluster.stop_nodes(0)
        path = cluster.get_path(0, reference.key)
        path.unlink()
        os.mkfifo(path)
        try:
            assert bytes(await objects.map(reference)) == b"weights"
        finally:
            os.close(os.open(path, os.O_RDWR))


def test_quorum_file_is_followed_without_waiting_for_the_disk(tmp_path, monkeypatch):
    config = create_config()
    settings = ProcessSettings(
        role="predictor", node=config.cluster.nodes[0], node_directory=f"{tmp_path}/a", config=config, secrets=SECRETS
    )
    view, reading_threads, read_bytes = quorum_view.open_quorum_view(settings), set(), Path.read_bytes
    monkeypatch.setattr(Path, "read_bytes", lambda path: reading_threads.add(threading.get_ident()) or read_bytes(path))
    content = quorum_view.QuorumFile(QUORUM_FILE_FORMAT.version, replace(view.get_quorum(), generation=7))
    (tmp_path / quorum_view.QUORUM_FILE_NAME).write_bytes(msgspec.json.encode(content))
    wait_until(lambda: view.get_quorum().generation == 7)
    assert threading.get_ident() not in reading_threads


def test_metrics_are_shared_without_a_file_that_writeback_could_lock(tmp_path):
    first, second = (PredictorMetrics(tmp_path, process_index, process_count=2) for process_index in range(2))
    first.set_values(version=7)
    assert b'expunge_predictor_version{process="0"} 7.0' in second.encode_text()
    assert list(tmp_path.iterdir()) == []
