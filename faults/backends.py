"""The services outside the nodes: an etcd that Expunge does not manage, and an S3 bucket on Garage."""

import contextlib
import subprocess
import threading
import time
from collections.abc import Container
from contextlib import ExitStack
from pathlib import Path
from typing import Literal

import obstore
import psutil

from expunge.cluster.ports import reserve_ports
from expunge.services.process_group import ProcessGroup
from faults.disk_search import DiskSearcher, list_files
from faults.history import DiskSearch
from tests.support.garage import run_garage

Backend = Literal["managed_etcd", "existing_etcd", "s3"]


class ExistingEtcd:
    """One member, whose `directory` is on none of the nodes' disks."""

    def __init__(self, directory: Path, host: str, group: ProcessGroup, resources: ExitStack) -> None:
        self.directory = directory
        port = reserve_ports(1, resources)
        self._client_url, self._peer_url = f"http://{host}:{port}", f"http://127.0.0.1:{port + 1}"
        self._group = group
        self.start()
        resources.callback(self.kill)

    def format_keys(self) -> str:
        return f'etcd_endpoints = ["{self._client_url}"]\n'

    def start(self) -> None:
        flags = {
            "data-dir": self.directory,
            "listen-client-urls": self._client_url,
            "advertise-client-urls": self._client_url,
            "listen-peer-urls": self._peer_url,
            "initial-advertise-peer-urls": self._peer_url,
            "initial-cluster": f"default={self._peer_url}",
            "auto-compaction-retention": "5m",
        }
        with self.directory.with_suffix(".log").open("ab") as log_file:
            command = ["etcd", *(f"--{name}={value}" for name, value in flags.items())]
            self.process = psutil.Popen(
                command, stdout=log_file, stderr=subprocess.STDOUT, process_group=self._group.id
            )

    def kill(self) -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            self.process.kill()
        self.process.wait()


class Bucket:
    """Holds the objects and, under a prefix of its own, the ledger archive."""

    def __init__(self, directory: Path, host: str, resources: ExitStack) -> None:
        self._garage = resources.enter_context(run_garage(directory / "garage", host))
        self._store = self._garage.open_store()
        # The search reads copies of the objects, so that it is the same code as on a node's disk.
        self.mirror_directory = directory / "mirror"
        # The thread of a cancelled search may still be running when the last search starts.
        self._search_lock = threading.Lock()

    def format_keys(self) -> str:
        config = self._garage.config
        names = ("endpoint", "bucket", "region", "access_key_id", "secret_access_key")
        values = ", ".join(f'{name} = "{getattr(config, name)}"' for name in names)
        return f'object_store = "s3"\ns3 = {{ {values} }}\nledger_archive = {{ {values}, prefix = "archive" }}\n'

    def search_objects(self, searcher: DiskSearcher, prefix_names: Container[str]) -> DiskSearch:
        """Search the objects under `prefix_names`. Objects are immutable, so each is downloaded once."""
        with self._search_lock:
            started_at, directory = time.monotonic(), self.mirror_directory / "objects"
            self._update_mirror(directory, prefix_names)
            search = searcher.search_files(directory)
        search.started_at = started_at
        return search

    def delete_prefix(self, prefix_name: str) -> None:
        obstore.delete(self._store, self._list_keys(prefix_name))

    def _update_mirror(self, directory: Path, prefix_names: Container[str]) -> None:
        keys = {key for key in self._list_keys() if key.partition("/")[0] in prefix_names}
        mirrored_keys = {str(path.relative_to(directory)) for path in list_files(directory)}
        for key in mirrored_keys - keys:
            (directory / key).unlink()
        for key in keys - mirrored_keys:
            (directory / key).parent.mkdir(parents=True, exist_ok=True)
            with contextlib.suppress(FileNotFoundError):  # It was swept after the listing.
                (directory / key).write_bytes(obstore.get(self._store, key).bytes())

    def _list_keys(self, prefix_name: str | None = None) -> list[str]:
        return [item["path"] for item in obstore.list(self._store, prefix_name).collect()]
