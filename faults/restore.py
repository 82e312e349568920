"""Backs up the running cluster and restores it, with the commands that docs/backup.md gives for several machines."""

import asyncio
import contextlib
import json
import logging
import os
import random
import shutil
import sys
import time
from asyncio.subprocess import PIPE

from faults.cluster import Cluster
from faults.history import Restore
from faults.workload import RECOVERY_TIMEOUT_SECONDS

logger = logging.getLogger(__name__)


async def back_up_and_restore(cluster: Cluster, generator: random.Random, is_interrupted: bool) -> Restore:
    """The workload continues between the backup and the crash that precedes the restore. No node runs afterwards."""
    directory, config = cluster.run_directory / "backup", cluster.config.cluster
    environment = os.environ | {
        "EXPUNGE_GATEWAY_URLS": ",".join(config.list_urls("gateway")),
        "EXPUNGE_TOKEN": cluster.secrets.token,
    }
    async with asyncio.timeout(RECOVERY_TIMEOUT_SECONDS):
        backup_started_at = time.monotonic()
        while await _run_command(["backup", "--output", directory], environment) is None:
            shutil.rmtree(directory, ignore_errors=True)
        await asyncio.sleep(generator.uniform(0, 5))
        await asyncio.gather(*(node.kill() for node in cluster.nodes))
        stopped_at = time.monotonic()
        cluster.start_nodes(cluster.nodes, "--restore")
        arguments = ["restore", "--backup", directory, "--config", cluster.config_path]
        arguments += ["--data-directory", cluster.nodes[0].disk_directory]
        if is_interrupted:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(_run_command(arguments, environment), generator.uniform(3, 9))
        while (result := await _run_command(arguments, environment)) is None:
            pass
        await asyncio.gather(*(node.stop() for node in cluster.nodes))
    shutil.rmtree(directory)
    return Restore(backup_started_at=backup_started_at, stopped_at=stopped_at, version=result["version"])


async def _run_command(arguments: list[object], environment: dict[str, str]) -> dict | None:
    """Return the JSON output of `expunge`, or None if it failed. Cancellation kills it."""
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "expunge", *map(str, arguments), "--json", env=environment, stdout=PIPE, stderr=PIPE
    )
    try:
        output, errors = await process.communicate()
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()
    if process.returncode:
        logger.warning("expunge %s failed, and is repeated: %s", arguments[0], (output + errors).decode().strip())
        return None
    return json.loads(output)
