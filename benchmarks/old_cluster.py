"""Give a cluster years of individual erasures, then time its start, its first requests and the rebuild of a ledger.

The history is written straight into the ledgers, one entry for each erasure. Only the last year has the records of
finished erasures, and the leader back-fills the ledger archive. Ten years take about 18 GB without the archive.
Compare with `--days 30`.
"""

import argparse
import asyncio
import contextlib
import random
import shutil
import signal
import sqlite3
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import psutil
from msgspec import msgpack

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness.clusters import Endpoints, wait_until_settled
from benchmarks.harness.output import print_progress, print_result
from expunge import formats
from expunge.cluster.deployment import resolve_local_deployment
from expunge.cluster.temporary import TemporaryCluster
from expunge.config import ProcessSettings
from expunge.control.state.entities import HEADER_KEY, HeaderRecord, encode_shard_indexes
from expunge.control.state.write_batch import Changes
from expunge.data.tombstones.keys import compute_key_fingerprint
from expunge.errors import UnavailableError
from expunge.format_versions import LEDGER_ENTRY_FORMAT
from expunge.services.tombstone_follower import TombstoneFollower
from expunge.storage.ledger.check import VERIFIED_SEQUENCE_KEY
from expunge.storage.ledger.client import Ledger, create_entry_item, get_entry_head, paginate_erasures
from expunge.storage.ledger.protocol import LedgerItem, create_item
from expunge.storage.metadata.backends import open_metadata_store
from expunge.storage.metadata.commit_log import CommitLog, read_position
from expunge.transport.rpc import RpcPool

CONFIG_TEXT = 'model.name = "logistic"\n[training]\nslots_per_node = 1'
SECONDS_PER_DAY = 86_400
FINISHED_RECORD_DAYS = 365
TIMEOUT_SECONDS = 1800
# A job of the `full` profile.
JOB_SLICE_COUNT, JOB_RECORD_COUNT = 36, 290_000
WAVE_SIZE = 50_000


class History:
    def __init__(self, settings: ProcessSettings, arguments: argparse.Namespace) -> None:
        self._settings = settings
        self._arguments = arguments
        self.head = formats.LedgerHead()

    def generate_items(self) -> Iterator[LedgerItem]:
        arguments, generator, now = self._arguments, random.Random(self._arguments.seed), time.time()
        fingerprint = compute_key_fingerprint(bytes.fromhex(self._settings.secrets.tombstone_key))
        for remaining_count in range(arguments.days * arguments.erasures_per_day, 0, -1):
            age_days, sequence = remaining_count / arguments.erasures_per_day, self.head.sequence + 1
            shard_index = sequence % self._settings.config.ensemble.shard_count
            erasure = formats.LedgerErasure(
                generator.randbytes(formats.ERASURE_ID_BYTES).hex(),
                received_at=now - age_days * SECONDS_PER_DAY,
                tombstones=generator.randbytes(16) + bytes(16),
                shard_indexes=encode_shard_indexes([shard_index]),
            )
            entry = formats.LedgerEntry(
                LEDGER_ENTRY_FORMAT.version, sequence, self.head.digest, 1, fingerprint, [erasure]
            )
            yield (item := create_entry_item(entry))
            self.head = get_entry_head(item)
            if age_days <= FINISHED_RECORD_DAYS:
                times = [erasure.received_at + seconds for seconds in (0.05, 1, 3)]
                status = formats.ErasureStatus(erasure.id, sequence, 1, erasure.received_at, 1, *times, 3)
                result = formats.ShardResult(erasure.id, shard_index, 3, (3).to_bytes(4, "little"), 0, bytes(32))
                yield from next(paginate_erasures([formats.ErasureDetails(status, [result])]))
        yield create_item(VERIFIED_SEQUENCE_KEY, 1, msgpack.encode(self.head.sequence))

    def write_ledgers(self, data_directory: Path) -> None:
        path, *other_paths = sorted(data_directory.glob("node-*/ledger/ledger.sqlite"))
        with contextlib.closing(sqlite3.connect(path)) as connection, connection:
            connection.executescript("PRAGMA journal_mode = OFF; PRAGMA cache_size = -500000;")
            rows = ((item.key, item.rank, item.checksum, item.value) for item in self.generate_items())
            connection.executemany("INSERT OR REPLACE INTO items VALUES (NULL, ?, ?, ?, ?)", rows)
            # The nodes have merged these rows from one another.
            connection.execute("DELETE FROM peer_cursors")
            connection.executemany(
                "INSERT INTO peer_cursors SELECT ?, (SELECT id FROM sessions ORDER BY number DESC),"
                " max(row_id) FROM items",
                [(node.name,) for node in self._settings.config.cluster.nodes],
            )
        for other_path in other_paths:
            shutil.copy(path, other_path)


def measure_seconds(function: Callable[[], object]) -> float:
    """Repeat `function` until it does not raise UnavailableError, and return the time that took."""
    start_time = time.monotonic()
    while time.monotonic() < start_time + TIMEOUT_SECONDS:
        with contextlib.suppress(UnavailableError):
            function()
            return round(time.monotonic() - start_time, 3)
        time.sleep(0.02)
    raise TimeoutError(f"the cluster stayed unavailable: {TIMEOUT_SECONDS=}")


def measure_restart(cluster: TemporaryCluster, user_id: str) -> dict[str, float]:
    cluster.stop()
    start_time = time.monotonic()
    cluster.start()
    with cluster.create_client() as client:
        measure_seconds(lambda: client.predict(["w1"]))
        since = datetime.now(UTC) - timedelta(days=30)
        result = {
            "start_seconds": round(time.monotonic() - start_time, 3),
            "first_ingest_seconds": measure_seconds(
                lambda: client.ingest([{"user_id": user_id, "text": "w", "label": 1}])
            ),
            "first_retrain_seconds": measure_seconds(lambda: client.erase([user_id], wait="retrained")),
            "first_receipt_seconds": measure_seconds(lambda: client.get_receipt(user_id=user_id)),
        }
        for process in cluster.read_description().processes:
            memory, name = psutil.Process(process.pid).memory_info(), f"{process.role}_private_mb"
            result[name] = max(result.get(name, 0), round((memory.rss - memory.shared) / 1e6))
        return result | {"month_report_seconds": measure_seconds(lambda: client.get_erasure_report(since=since))}


async def commit_head(settings: ProcessSettings, head: formats.LedgerHead) -> None:
    store = open_metadata_store(settings)
    log = CommitLog(store, await read_position(store))
    await log.take_over(b"benchmark")
    header = msgpack.decode(log.state[HEADER_KEY], type=HeaderRecord)
    header.ledger_head = head
    await log.commit(Changes({HEADER_KEY: msgpack.encode(header)}, {}))
    await store.close()


async def read_last_ledger_node(settings: ProcessSettings) -> None:
    pool = RpcPool(settings.secrets.internal_token, None)
    try:
        await Ledger(pool, settings.config.cluster.nodes[-1:]).read_watermark()
    finally:
        await pool.close()


async def measure_job_lookups(
    settings: ProcessSettings, head: formats.LedgerHead, seed: int, clean_sequence: int
) -> list[float]:
    """Return the milliseconds in which each of five jobs matches the tombstones after `clean_sequence`."""
    pool = RpcPool(settings.secrets.internal_token, None)
    ledger, key = Ledger(pool, settings.config.cluster.nodes), bytes.fromhex(settings.secrets.tombstone_key)
    index = await TombstoneFollower(ledger, key, settings.node_directory).load_index(head)
    await pool.close()
    shape, durations = (5, JOB_SLICE_COUNT, JOB_RECORD_COUNT // JOB_SLICE_COUNT, 2), []
    for slices in np.random.default_rng(seed).integers(2**64, size=shape, dtype=np.uint64):
        start_time = time.monotonic()
        for user_hashes in slices:
            index.match_records(user_hashes, None, head.sequence, clean_sequence)
        durations.append(round(1000 * (time.monotonic() - start_time), 1))
    return durations


def run_benchmark(cluster: TemporaryCluster, arguments: argparse.Namespace) -> dict[str, object]:
    settings = resolve_local_deployment(cluster.data_directory).list_processes()[0]
    description, history = cluster.read_description(), History(settings, arguments)
    endpoints = Endpoints(description.gateway_urls, description.token)

    def wait_for_trainers() -> None:
        wait_until_settled(endpoints, TIMEOUT_SECONDS, trainer_count=cluster.node_count)

    wait_for_trainers()
    cluster.stop()
    print_progress("writing the history")
    history.write_ledgers(cluster.data_directory)
    cluster.start()
    wait_for_trainers()
    cluster.signal_processes(signal.SIGSTOP, role="controller")
    time.sleep(1)  # A commit in progress lands.
    asyncio.run(commit_head(settings, history.head))
    print_progress("starting without tombstone files")
    cluster.stop()
    new_node_seconds = measure_seconds(lambda: (cluster.start(), wait_for_trainers()))
    result: dict[str, object] = {"entries": history.head.sequence, "new_node_seconds": new_node_seconds}
    with cluster.create_client() as client:
        client.ingest([{"user_id": f"u{index}", "text": f"w{index}", "label": index % 2} for index in range(500)])
        client.wait_until_settled(TIMEOUT_SECONDS)
    print_progress("restarting")
    restarts = [measure_restart(cluster, f"u{index}") for index in range(arguments.restarts)]
    result |= {name: [restart[name] for restart in restarts] for name in restarts[0]}
    for name, sequence in (("wave_lookup_ms", max(0, history.head.sequence - WAVE_SIZE)), ("full_lookup_ms", 0)):
        result[name] = asyncio.run(measure_job_lookups(settings, history.head, arguments.seed, sequence))
    print_progress("rebuilding a ledger")
    ledger_directory = cluster.data_directory / settings.config.cluster.nodes[-1].name / "ledger"
    shutil.rmtree(ledger_directory)
    while not ledger_directory.exists():  # The process exits, and its successor creates the directory.
        time.sleep(0.01)
    return result | {"ledger_rebuild_seconds": measure_seconds(lambda: asyncio.run(read_last_ledger_node(settings)))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=int, default=3653)
    parser.add_argument("--erasures-per-day", type=int, default=2738)
    parser.add_argument("--restarts", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="expunge-old-cluster-") as directory,
        TemporaryCluster(Path(directory), CONFIG_TEXT, metadata="etcd") as cluster,
    ):
        result = run_benchmark(cluster, arguments)
    print_result(result, arguments.json)


if __name__ == "__main__":
    main()
