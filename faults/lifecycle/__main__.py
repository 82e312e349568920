"""`python -m faults.lifecycle`."""

import asyncio
import gc
import logging
import multiprocessing
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Annotated

from cyclopts import App, Parameter

from expunge.services.store.options import StoreOptions
from faults.__main__ import HISTORY_FILE_NAME, report_history
from faults.cluster import read_prefix_name
from faults.commands import run_command
from faults.disk_search import list_background_indexes
from faults.history import BUCKET_NAME, History
from faults.lifecycle.phases import Lifecycle
from faults.lifecycle.platform import SEED_COUNT, Platform
from faults.lifecycle.search_process import RemoteSearcher
from faults.namespaces import enter_private_namespaces
from faults.workload import Workload

PHASES = {
    "replace": Lifecycle.replace_machines,
    "grow": Lifecycle.grow_cluster,
    "shrink": Lifecycle.shrink_cluster,
    "rotate": Lifecycle.rotate_secrets,
    "upgrade": Lifecycle.upgrade_cluster,
}
# The second replacement finds the cluster without any seed, and opens only connections with the new secrets.
DEFAULT_PHASES = ("replace", "grow", "shrink", "rotate", "upgrade", "replace")
_SEARCH_INTERVAL_SECONDS = 2

app = App(name="faults.lifecycle", help="Operate a cluster under load as a platform does, and check the history.")


async def report_stalls() -> None:
    """The clients send nothing during a stall of their own, which the reader of the log should know."""
    while True:
        start_time, start_cpu_time = time.monotonic(), time.process_time()
        await asyncio.sleep(0.1)
        if (seconds := time.monotonic() - start_time) > 1:
            cpu_seconds = time.process_time() - start_cpu_time
            logging.warning("the clients stalled at %.1f for %.1f s (CPU: %.1f s)", start_time, seconds, cpu_seconds)


async def run_phases(
    platform: Platform, phases: tuple[str, ...], seed: int, history: History, executor: ProcessPoolExecutor
) -> None:
    await run_command(["init-secrets", "--output", platform.secrets_path], {})
    certificate_directory = await platform.issue_certificates()
    platform.mount_tls_files(certificate_directory, [certificate_directory])
    await asyncio.gather(*map(platform.start_node, platform.nodes[:SEED_COUNT]))
    workload = Workload(platform.config, platform.read_secrets().token, seed, history, has_shipped_defaults=True)
    create_searcher = partial(RemoteSearcher, executor, ignored_indexes=list_background_indexes(workload.records))
    searchers = {node: create_searcher(node.name, node.disk_directory) for node in platform.nodes}
    lifecycle = Lifecycle(platform, workload, history, searchers)
    lifecycle.route_clients()
    if bucket := platform.bucket:
        bucket_searcher = create_searcher(BUCKET_NAME, bucket.mirror_directory)
        prefix_names = {read_prefix_name(platform.nodes[0].disk_directory)}

    async def search_disks() -> None:
        if bucket:
            history.add_event(await asyncio.to_thread(bucket.search_objects, bucket_searcher, prefix_names))
        for node, searcher in searchers.items():
            history.add_event(await asyncio.to_thread(searcher.search_files, node.disk_directory))

    async def search_repeatedly() -> None:
        while True:
            await asyncio.sleep(_SEARCH_INTERVAL_SECONDS)
            await search_disks()

    async def operate_cluster() -> None:
        searches, stall_reports = asyncio.create_task(search_repeatedly()), asyncio.create_task(report_stalls())
        try:
            for phase in phases:
                await PHASES[phase](lifecycle)
                await workload.wait_for(f"a purge after the phase {phase}", workload.purge_user())
                logging.info("the phase %s has ended", phase)
            await lifecycle.check_nodes()
        finally:
            stall_reports.cancel()
            if not searches.cancel():
                searches.result()

    await workload.run_clients(operate_cluster)
    # The last search needs the final models on the disks.
    await asyncio.sleep(StoreOptions().write_delay_seconds + _SEARCH_INTERVAL_SECONDS)
    await search_disks()


@app.default
def run_lifecycle(
    *,
    seed: int = 0,
    phases: Annotated[tuple[str, ...], Parameter(consume_multiple=True)] = DEFAULT_PHASES,
    s3: bool = False,
    output_directory: Path | None = None,
) -> None:
    """Start five nodes, run `phases` under load, and check the history.

    Parameters
    ----------
    seed
        Selects the records and the requests.
    phases
        Any of replace, grow, shrink, rotate and upgrade, in order.
    s3
        Keep the objects and the ledger archive in a bucket on Garage, which must be on PATH.
    output_directory
        A new directory for the history and the logs. By default, a temporary one.
    """
    if unknown_phases := set(phases) - PHASES.keys():
        sys.exit(f"unknown phases {sorted(unknown_phases)}; choose from {list(PHASES)}")
    if not enter_private_namespaces():
        sys.exit("this needs root, loop devices, ip and nft")
    run_directory = (output_directory or Path(tempfile.mkdtemp(prefix="expunge-lifecycle-"))).resolve()
    logging.info("writing the history and the logs to %s", run_directory)
    history = History()
    # A full collection would traverse the growing history, and pause the clients.
    gc.set_threshold(700, 10, 2**31 - 1)

    async def run_platform() -> None:
        with ExitStack() as resources:
            executor = resources.enter_context(ProcessPoolExecutor(1, multiprocessing.get_context("spawn")))
            platform = Platform(run_directory, s3, resources)
            try:
                await run_phases(platform, phases, seed, history, executor)
            finally:
                await platform.close()

    try:
        asyncio.run(run_platform())
    finally:
        history.write_file(run_directory / HISTORY_FILE_NAME)
    report_history(history)


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    app()
