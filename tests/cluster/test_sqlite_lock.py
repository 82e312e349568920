"""Detection of a process that is stuck with SQLite's write lock."""

import asyncio
import subprocess
import sys

import pytest

from expunge.cluster.sqlite_lock import watch_write_lock
from expunge.errors import UnavailableError
from expunge.storage.metadata.sqlite_metadata import SqliteMetadataStore

WRITER_SCRIPT = """
import sqlite3, sys, time
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.executescript("PRAGMA journal_mode = WAL; CREATE TABLE IF NOT EXISTS numbers (number)")
connection.execute("BEGIN IMMEDIATE")
print(flush=True)
while True:
    connection.execute("INSERT INTO numbers VALUES (1)")
    time.sleep(float(sys.argv[2]))
    connection.execute("COMMIT")
    connection.execute("BEGIN IMMEDIATE")
"""


@pytest.fixture
def start_writer(tmp_path):
    processes = []

    def start_writer(transaction_seconds):
        command = [sys.executable, "-c", WRITER_SCRIPT, tmp_path / "database", str(transaction_seconds)]
        processes.append(subprocess.Popen(command, stdout=subprocess.PIPE))
        processes[-1].stdout.readline()
        return processes[-1]

    yield start_writer
    for process in processes:
        process.kill()
        process.communicate()


async def test_stuck_writer_is_reported(tmp_path, start_writer):
    writer = start_writer(600)
    assert await asyncio.wait_for(anext(watch_write_lock(tmp_path / "database", 0.3)), 60) == writer.pid


async def test_writer_that_keeps_committing_is_not_reported(tmp_path, start_writer):
    start_writer(0.01)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(anext(watch_write_lock(tmp_path / "database", 2)), 3)


async def test_stuck_writer_blocks_neither_reads_nor_the_event_loop(tmp_path, start_writer):
    store = SqliteMetadataStore(tmp_path / "database")
    assert await store.compare_and_write({}, {"key": b"1"})
    writer = start_writer(600)
    write = asyncio.create_task(store.compare_and_write({}, {"key": b"2"}))
    assert await store.read(["key"]) == [b"1"]
    assert not write.done()
    with pytest.raises(UnavailableError, match="locked"):
        await write
    writer.kill()
    writer.wait()
    assert await store.compare_and_write({"key": b"1"}, {"key": b"3"})
    await store.close()
