"""Start a cluster or attach to one, and import records into it."""

import dataclasses
import itertools
import os
import shutil
import signal
import tempfile
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path

import pyarrow as pa

from benchmarks.harness.drivers import DriverGroup
from benchmarks.harness.output import print_progress
from benchmarks.harness.profiles import Profile
from expunge import Client
from expunge.cli.bulk_ingest import send_tables
from expunge.cluster.temporary import TemporaryCluster

IMPORT_REQUEST_BYTES = 96 * 1024**2
IMPORT_REQUESTS_PER_GATEWAY = 2


@dataclass(frozen=True)
class Endpoints:
    gateway_urls: list[str]
    token: str = dataclasses.field(repr=False)
    # None for an attached cluster.
    temporary_cluster: TemporaryCluster | None = None

    def create_client(self) -> Client:
        return Client(self.gateway_urls, token=self.token)


@dataclass(frozen=True)
class ImportResult:
    record_count: int
    # Both include the time to generate the records.
    durable_seconds: float
    trained_seconds: float


def read_attached_endpoints() -> Endpoints | None:
    """Return the running cluster that EXPUNGE_GATEWAY_URLS and EXPUNGE_TOKEN name, if they are set."""
    urls = os.environ.get("EXPUNGE_GATEWAY_URLS")
    return Endpoints(urls.split(","), os.environ["EXPUNGE_TOKEN"]) if urls else None


def check_cluster_is_empty(client: Client) -> None:
    """Exit if the cluster has records, trained or not. Synthetic user ids are small integers, as real ones may be."""
    status = client.get_status()
    if status.record_count or not status.is_settled:
        raise SystemExit(
            f"the cluster is not empty ({status.record_count=}, {status.is_settled=}), and this run would erase its "
            "users. Check EXPUNGE_GATEWAY_URLS or --config."
        )


def start_cluster(cluster: TemporaryCluster, cpus: list[int], cluster_cpu_count: int) -> Endpoints:
    """Start or restart `cluster` on the first `cluster_cpu_count` of `cpus`, and move this thread to the others.

    An empty share means all of `cpus`. Processes and threads inherit the affinity of the thread that starts them.
    """
    os.sched_setaffinity(0, cpus[:cluster_cpu_count] or cpus)
    cluster.start()
    os.sched_setaffinity(0, cpus[cluster_cpu_count:] or cpus)
    description = cluster.read_description()
    return Endpoints(description.gateway_urls, description.token, cluster)


def copy_logs(cluster: TemporaryCluster, log_directory: str) -> None:
    """An empty `log_directory` selects a new temporary directory, which is not deleted."""
    output_directory = Path(log_directory or tempfile.mkdtemp(prefix="expunge-logs-"))
    for directory in cluster.data_directory.glob("node-*/logs"):
        shutil.copytree(directory, output_directory / directory.parent.name, dirs_exist_ok=True)
    print_progress(f"the cluster's logs are in {output_directory}")


@contextmanager
def open_loaded_cluster(
    profile: Profile, tables: Iterable[pa.Table], drivers: DriverGroup | None = None
) -> Iterator[tuple[Endpoints, ImportResult]]:
    """Import `tables` into the attached cluster, or else into a temporary one."""
    if endpoints := read_attached_endpoints():
        drivers = drivers or DriverGroup(profile)
        if profile.stage != "waves" and not profile.allow_existing_records:
            with endpoints.create_client() as client:
                check_cluster_is_empty(client)
        drivers.gather_values("ready", bool)
        started_at = time.monotonic()
        record_count = import_share(profile, endpoints, drivers, tables) + sum(drivers.gather_values("imported", int))
        result = finish_import(endpoints, record_count, started_at, profile.timeout_seconds)
        yield endpoints, ImportResult(record_count, 0, 0) if profile.stage == "waves" else result
        return
    if profile.driver_count > 1:
        raise SystemExit(f"several drivers need EXPUNGE_GATEWAY_URLS and EXPUNGE_TOKEN: {profile.driver_count=}")
    cpus = sorted(os.sched_getaffinity(0))
    # The pace does not change the weights, so the first training runs without it.
    config_text = dataclasses.replace(profile, min_slice_seconds=0).format_config()
    with (
        tempfile.TemporaryDirectory(prefix="expunge-benchmark-") as directory,
        closing(TemporaryCluster(Path(directory), config_text, profile.nodes, profile.metadata)) as cluster,
        ExitStack() as cleanup,
    ):
        # By default, the SIGTERM of `timeout` would leave the data directory behind: 36 GB at the medium size.
        cleanup.callback(signal.signal, signal.SIGTERM, signal.signal(signal.SIGTERM, signal.default_int_handler))

        @cleanup.push
        def keep_logs(error_type: type[BaseException] | None, *details: object) -> None:
            if error_type or profile.log_directory:
                copy_logs(cluster, profile.log_directory)

        endpoints = start_cluster(cluster, cpus, profile.cluster_cpus)
        result = import_tables(endpoints, tables, profile.timeout_seconds)
        if profile.min_slice_seconds:
            cluster.config_text = profile.format_config()
            start_cluster(cluster, cpus, profile.cluster_cpus)
            wait_until_settled(endpoints, profile.timeout_seconds, profile.nodes * max(profile.slots_per_node, 1))
        yield endpoints, result


def wait_until_settled(endpoints: Endpoints, timeout_seconds: float, trainer_count: int = 0) -> None:
    """Wait until the cluster is settled and has `trainer_count` trainers."""
    deadline = time.monotonic() + timeout_seconds
    with endpoints.create_client() as client:
        while True:
            status = client.get_status()
            if status.is_settled and sum(node.trainer_count for node in status.nodes) >= trainer_count:
                return
            if time.monotonic() > deadline:
                raise TimeoutError(f"the cluster did not settle: {timeout_seconds=}")
            time.sleep(0.1)


def import_tables(endpoints: Endpoints, tables: Iterable[pa.Table], timeout_seconds: float) -> ImportResult:
    """Stream `tables` into the cluster, and wait until they are in the vote."""
    started_at = time.monotonic()
    return finish_import(endpoints, send_records(endpoints, tables), started_at, timeout_seconds)


def import_share(profile: Profile, endpoints: Endpoints, drivers: DriverGroup, tables: Iterable[pa.Table]) -> int:
    """Send `tables` once the first driver has checked the cluster, and return their record count."""
    drivers.publish_value("ready", True)
    drivers.wait_for_value("ready", bool)
    if profile.stage == "waves":
        record_count = sum(table.num_rows for table in tables)
    else:
        gateway_urls = endpoints.gateway_urls[drivers.index :: drivers.count] or endpoints.gateway_urls
        own_endpoints, record_count = dataclasses.replace(endpoints, gateway_urls=gateway_urls), 0
        remaining_tables = iter(tables)
        for round_index in itertools.count():
            round_tables = itertools.islice(remaining_tables, profile.import_round_tables or None)
            sent_count = send_records(own_endpoints, round_tables)
            record_count += sent_count
            if not profile.import_round_tables or not _finish_round(
                profile, endpoints, drivers, round_index, sent_count
            ):
                break
    drivers.publish_value("imported", record_count)
    return record_count


def _finish_round(
    profile: Profile, endpoints: Endpoints, drivers: DriverGroup, round_index: int, sent_count: int
) -> bool:
    """Wait until the records of all drivers are trained, and return whether any driver has sent some."""
    name = f"import-round-{round_index}"
    if drivers.index == 0:
        sent_count += sum(drivers.gather_values(name, int))
        print_progress(f"{name}: sent {sent_count:,} records")
        wait_until_settled(endpoints, profile.timeout_seconds)
    drivers.publish_value(name, sent_count)
    return drivers.wait_for_value(name, int) > 0


def send_records(endpoints: Endpoints, tables: Iterable[pa.Table]) -> int:
    max_pending = min(IMPORT_REQUESTS_PER_GATEWAY * len(endpoints.gateway_urls), 16)
    with endpoints.create_client() as client:
        results = send_tables(client, tables, IMPORT_REQUEST_BYTES, max_pending, client.get_specification().ensemble)
        return sum(result.accepted for result in results)


def finish_import(endpoints: Endpoints, record_count: int, started_at: float, timeout_seconds: float) -> ImportResult:
    durable_seconds = time.monotonic() - started_at
    wait_until_settled(endpoints, timeout_seconds)
    return ImportResult(record_count, round(durable_seconds, 2), round(time.monotonic() - started_at, 2))
