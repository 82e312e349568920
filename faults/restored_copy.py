"""Restores a backup as a second cluster beside the running one, as docs/operating/test-restore.md describes."""

import asyncio
import shutil
import time
from asyncio.subprocess import DEVNULL, PIPE
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager
from pathlib import Path

import msgspec

from expunge import AsyncClient
from expunge.cluster.ports import reserve_ports
from expunge.services.process_group import ProcessGroup
from faults.clients import export_rows
from faults.cluster import Cluster, read_prefix_name
from faults.commands import CommandError, create_command, create_environment, run_command
from faults.history import RecordListing
from faults.injection import Target
from faults.restore import select_backup


@asynccontextmanager
async def restore_copy(target: Target) -> AsyncIterator[str]:
    """The copy erases the retained users, whose records the checker requires in the original."""
    cluster, backup = target.cluster, await select_backup(target)
    directory = cluster.run_directory / f"copy-{time.monotonic_ns()}"
    data_directory = directory / "data"
    data_directory.mkdir(parents=True)
    shutil.copy(cluster.run_directory / "secrets.json", data_directory)
    variables = {"XDG_STATE_HOME": str(directory / "state")}
    has_config = target.generator.random() < 0.7
    node_count = target.generator.choice([1, 1, 3])
    with ExitStack() as ports:
        arguments = ["restore", "--backup", backup.directory, "--data-directory", data_directory, "--allow-lost-ledger"]
        arguments += ["--copy", "--base-port", reserve_ports(node_count, ports), "--nodes", node_count]
        # The restore also applies the erasures in the original's ledger archive.
        erased_before = time.monotonic() if has_config or not cluster.bucket else backup.started_at
        if has_config:
            await _restore_with_config(cluster, arguments, variables)
        else:
            # Without the configuration, it has no keys for an archive in a bucket.
            await run_command([*arguments, *["--skip-archive-check"] * bool(cluster.bucket)], variables)
        async with run_copy(cluster.process_group, cluster.secrets.token, data_directory, variables) as client:
            await client.wait_until_settled()
            texts = [text for _, _, text, _ in await export_rows(client)]
            times = {"ingested_before": backup.started_at, "erased_before": erased_before, "ended_at": time.monotonic()}
            target.history.add_event(RecordListing(source="a copy", texts=texts, **times))
            retained_user_ids = [record.user_id for record in target.workload.records if record.kind == "retained"]
            await client.erase(retained_user_ids, wait="purged")
            await run_command(["audit", "--data-directory", data_directory], variables)
    if cluster.bucket and has_config:
        await asyncio.to_thread(cluster.bucket.delete_prefix, read_prefix_name(data_directory))
    shutil.rmtree(directory)
    yield f"on {node_count} node(s), {'with' if has_config else 'without'} the original's configuration"


async def _restore_with_config(cluster: Cluster, arguments: list[object], variables: dict[str, str]) -> None:
    # Beside the original file, its relative paths name the same secrets and the same ledger archive.
    config_path = cluster.config_path.with_name("copy.toml")
    config_text = cluster.config_path.read_text().partition("[[cluster.nodes]]")[0]
    config_path.write_text(config_text)
    arguments = [*arguments, "--config", config_path]
    if cluster.existing_etcd:
        try:
            await run_command(arguments, variables)
        except CommandError as error:
            if "another etcd_prefix" not in str(error):
                raise
        else:
            raise CommandError("a copy was restored into the original's etcd_prefix")
        config_path.write_text(f'{config_text}etcd_prefix = "/copy-{time.monotonic_ns()}/"\n')
    else:
        arguments += ["--metadata", "sqlite"]
    await run_command(arguments, variables)


@asynccontextmanager
async def run_copy(
    group: ProcessGroup, token: str, data_directory: Path, variables: dict[str, str]
) -> AsyncIterator[AsyncClient]:
    log_path = data_directory.with_name("supervisor.log")
    with log_path.open("wb") as log_file:
        process = await asyncio.create_subprocess_exec(
            *create_command(["up", "--data-directory", data_directory]),
            env=create_environment(variables),
            stdin=DEVNULL,
            stdout=PIPE,
            stderr=log_file,
            process_group=group.id,
        )
    try:
        try:
            output = await process.stdout.readuntil(b"}")
        except asyncio.IncompleteReadError as error:
            output = error.partial
        if b"gateway_urls" not in output:
            raise CommandError(f"`expunge up` failed in a copy: {output.decode()} {log_path.read_text()}")
        async with AsyncClient(msgspec.json.decode(output)["gateway_urls"], token) as client:
            yield client
    finally:
        if process.returncode is None:
            process.terminate()
        await process.communicate()
