"""The gateway's backup routes, with a fake in place of the copy of a shard."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from expunge.catalog import create_default_catalog
from expunge.cluster.backup import download
from expunge.cluster.credentials import generate_secrets
from expunge.errors import EnsembleBusyError, ExpungeError
from expunge.formats import LedgerHead, ShardCopy
from expunge.services.gateway import backups
from expunge.storage.backup_files import ArchiveReader, ArchiveWriter
from tests.support.fake_serving import create_config
from tests.support.recovery import create_copy

RECORD_TEXT = "a private message"


async def start_shard_backup(
    monkeypatch: pytest.MonkeyPatch, copy_shard: Callable[[ArchiveWriter], object], awaits_copies: bool = False
) -> AsyncIterator[bytes]:
    """Return the body of a backup whose worker thread runs `copy_shard`."""

    def create_copier(specification, model, tombstones, source, destination, attempt_id, hides_last_job):
        return SimpleNamespace(copy_shard=lambda snapshot: copy_shard(destination))

    async def load_index(head):
        return None

    async def fetch_ensemble(name):
        return create_default_catalog(create_config().get_specification()).get_ensemble(name)

    monkeypatch.setattr(backups, "ShardCopier", create_copier)
    pin = SimpleNamespace(id=1, snapshot=SimpleNamespace(ledger_head=LedgerHead()))

    def pin_shard(shard_index, needs_all_records=False):
        if needs_all_records and awaits_copies:
            raise EnsembleBusyError("records are still being copied")
        return contextlib.nullcontext(pin)

    shards = SimpleNamespace(pin_shard=pin_shard)
    context = SimpleNamespace(
        fetch_ensemble=fetch_ensemble,
        objects=None,
        settings=SimpleNamespace(config=create_config(), secrets=generate_secrets(), model_version=""),
        tombstones=SimpleNamespace(load_index=load_index),
    )
    response = await backups.BackupRoutes(context, shards).back_up_shard(
        SimpleNamespace(path_params={"index": 0}, query_params={})
    )
    return response.body_iterator


async def test_failure_is_logged_without_the_message_of_a_foreign_exception(tmp_path, monkeypatch, caplog):
    def raise_with_record_text(writer):
        raise ValueError(RECORD_TEXT)

    body = await start_shard_backup(monkeypatch, raise_with_record_text)
    (tmp_path / "archive").write_bytes(b"".join([part async for part in body]))
    with pytest.raises(ExpungeError, match="the backup failed"):
        ArchiveReader(tmp_path / "archive", ShardCopy)
    (record,) = caplog.records
    logged_text = caplog.text + str(vars(record))
    assert RECORD_TEXT not in logged_text
    assert "ValueError" in logged_text and "raise_with_record_text" in logged_text


async def test_client_that_stops_reading_holds_no_thread_of_the_default_executor(monkeypatch):
    """Ingests and large erasures need those threads, and a machine with four cores has only eight."""

    def write_parts(writer):
        for index in range(2 * backups.MAX_QUEUED_PARTS):
            writer.start_put(f"part-{index}", b"data")

    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
    async with contextlib.aclosing(await start_shard_backup(monkeypatch, write_parts)) as body:
        await anext(body)
        assert await asyncio.wait_for(asyncio.to_thread(lambda: "finished"), 10) == "finished"


async def test_backup_waits_until_the_ensemble_has_received_its_copies(tmp_path, monkeypatch):
    bodies = []
    for record_count in [99] * 5 + [100]:
        copy = create_copy(0, record_count)
        body = await start_shard_backup(monkeypatch, lambda writer, copy=copy: copy, awaits_copies=record_count < 100)
        bodies.append(b"".join([part async for part in body]))
    monkeypatch.setattr(download, "RETRY_DELAY_SECONDS", 0)
    destination = download.DirectoryDestination(tmp_path)
    archive = download._download_archive(lambda file: file.write(bodies.pop(0)), destination, "archive", ShardCopy)
    assert archive.contents.record_count == 100
