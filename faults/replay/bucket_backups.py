"""Backs up to a bucket during the faults, and afterwards restores some of the backups as copies."""

import asyncio
import contextlib
import random
import shutil
import time
from pathlib import Path

from expunge.cluster.ports import reserve_ports
from expunge.services.process_group import ProcessGroup
from faults.clients import export_rows
from faults.commands import CommandError, run_command
from faults.disk_search import decode_file
from faults.replay.clients import Clients
from faults.replay.events import BACKUP_KEEP_SECONDS, EventLog
from faults.restored_copy import run_copy
from tests.support.garage import Garage
from tests.support.machines import MachineCluster

_KILLED_SHARE = 0.25


class BucketBackups:
    def __init__(self, cluster: MachineCluster, garage: Garage, log: EventLog, seed: int) -> None:
        self._cluster, self._garage, self._log = cluster, garage, log
        self._random = random.Random(f"backups-{seed}")
        self._bucket_path = cluster.directory / "bucket.toml"
        self._bucket_path.write_text("[bucket]\n" + garage.format_config().partition("[cluster.s3]\n")[2])
        self._variables = {
            "EXPUNGE_GATEWAY_URLS": ",".join(map(cluster.get_url, cluster.nodes)),
            "EXPUNGE_TOKEN": cluster.secrets.token,
            "EXPUNGE_CA_FILE": str(cluster.ca_file),
        }

    async def run_backups(self, clients: Clients) -> None:
        arguments = ["backup", "--bucket", self._bucket_path, "--keep-days", BACKUP_KEEP_SECONDS / 86_400]
        while clients.is_running:
            start, is_killed = time.monotonic(), self._random.random() < _KILLED_SHARE
            try:
                timeout_seconds = self._random.uniform(1, 6) if is_killed else None
                reply = await asyncio.wait_for(run_command(arguments, self._variables), timeout_seconds)
            except (CommandError, TimeoutError) as error:
                self._log.add_event("failed_backup", start=start, error=repr(error))
            else:
                tokens = await asyncio.to_thread(self._find_tokens)
                self._log.add_event("backup", start=start, reply=reply, tokens=tokens)
            await asyncio.sleep(self._random.uniform(2, 10))

    def _find_tokens(self) -> dict[str, list[str]]:
        """Return the canary tokens in the objects of each backup, by its id."""
        tokens: dict[str, list[str]] = {}
        for key, data in self._garage.read_objects().items():
            tokens.setdefault(Path(key).parent.name, []).extend(decode_file(data).tokens)
        return tokens

    async def restore_backups(self) -> None:
        """Restore the newest complete backup and a random earlier one, and record every text of each copy."""
        listing = await run_command(["list-backups", "--bucket", self._bucket_path], {})
        *earlier_ids, newest_id = (item["id"] for item in listing["backups"] if item["state"] != "incomplete")
        for backup_id in [newest_id, *self._random.sample(earlier_ids, min(len(earlier_ids), 1))]:
            directory = self._cluster.directory / f"copy-{backup_id}" / "data"
            directory.mkdir(parents=True)
            shutil.copy(self._cluster.directory / "secrets.json", directory)
            start, variables = time.monotonic(), {"XDG_STATE_HOME": str(directory.parent / "state")}
            with contextlib.ExitStack() as resources:
                arguments = ["restore", "--backup-bucket", self._bucket_path, "--backup-id", backup_id, "--copy"]
                arguments += ["--allow-lost-ledger", "--data-directory", directory, "--nodes", 1]
                await run_command([*arguments, "--base-port", reserve_ports(1, resources)], variables)
                group = resources.enter_context(ProcessGroup())
                async with run_copy(group, self._cluster.secrets.token, directory, variables) as client:
                    await client.wait_until_settled()
                    texts = [text for _, _, text, _ in await export_rows(client)]
                    await run_command(["audit", "--data-directory", directory], variables)
            self._log.add_event("restored_copy", start=start, backup_id=backup_id, texts=texts)
