"""`python -m faults.lifecycle`."""

import asyncio
import logging
import sys
import tempfile
from pathlib import Path
from typing import Annotated

from cyclopts import App, Parameter

from expunge.services.process_group import ProcessGroup
from expunge.services.store.options import StoreOptions
from faults.__main__ import HISTORY_FILE_NAME, report_history
from faults.commands import run_command
from faults.disk_search import DiskSearcher, list_background_indexes
from faults.history import History
from faults.lifecycle.phases import Lifecycle
from faults.lifecycle.platform import SEED_COUNT, Platform
from faults.namespaces import enter_private_namespaces
from faults.workload import Workload

PHASES = {
    "replace": Lifecycle.replace_machines,
    "grow": Lifecycle.grow_cluster,
    "shrink": Lifecycle.shrink_cluster,
}
# The second replacement finds the cluster without any seed.
DEFAULT_PHASES = ("replace", "grow", "shrink", "replace")
_SEARCH_INTERVAL_SECONDS = 2

app = App(name="faults.lifecycle", help="Operate a cluster under load as a platform does, and check the history.")


async def run_phases(platform: Platform, phases: tuple[str, ...], seed: int, history: History) -> None:
    await run_command(["init-secrets", "--output", platform.secrets_path], {})
    certificate_directory = await platform.issue_certificates("first")
    platform.mount_tls_files(certificate_directory, [certificate_directory])
    await asyncio.gather(*map(platform.start_node, platform.nodes[:SEED_COUNT]))
    workload = Workload(platform.config, platform.read_secrets().token, seed, history, has_shipped_defaults=True)
    lifecycle = Lifecycle(platform, workload, history)
    lifecycle.route_clients()
    ignored_indexes = list_background_indexes(workload.records)
    searchers = {node: DiskSearcher(node.name, node.disk_directory, ignored_indexes) for node in platform.nodes}

    async def search_disks() -> None:
        for node, searcher in searchers.items():
            history.add_event(await asyncio.to_thread(searcher.search_files, node.disk_directory))

    async def search_repeatedly() -> None:
        while True:
            await asyncio.sleep(_SEARCH_INTERVAL_SECONDS)
            await search_disks()

    async def operate_cluster() -> None:
        searches = asyncio.create_task(search_repeatedly())
        try:
            for phase in phases:
                await PHASES[phase](lifecycle)
                await workload.wait_for(f"a purge after the phase {phase}", workload.purge_user())
                logging.info("the phase %s has ended", phase)
            await lifecycle.check_nodes()
        finally:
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
    output_directory: Path | None = None,
) -> None:
    """Start five nodes, run `phases` under load, and check the history.

    Parameters
    ----------
    seed
        Selects the records and the requests.
    phases
        Any of replace, grow and shrink, in order.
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

    async def run_platform() -> None:
        with ProcessGroup() as process_group:
            platform = Platform(run_directory, process_group)
            try:
                await run_phases(platform, phases, seed, history)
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
