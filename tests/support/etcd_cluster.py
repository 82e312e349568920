"""Real managed etcd members, run by the real supervisor on a background thread."""

import asyncio
import signal
import threading
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from unittest.mock import AsyncMock

import psutil
from aetcd import rpc

from expunge.cluster.deployment import resolve_local_deployment, write_quorum_file
from expunge.cluster.ports import reserve_ports
from expunge.cluster.supervisor import Supervisor
from expunge.errors import UnavailableError
from expunge.storage.metadata.backends import open_metadata_store
from expunge.storage.metadata.etcd_connection import EtcdMember, get_managed_url, issue_managed_credentials
from expunge.storage.metadata.interface import MetadataStore
from tests.support.waiting import wait_until


async def write_with_retries(store: MetadataStore, writes: dict[str, bytes | None]) -> None:
    async with asyncio.timeout(90):
        while True:
            try:
                assert await store.compare_and_write({}, writes)
                return
            except UnavailableError:
                await asyncio.sleep(0.05)


class EtcdCluster:
    def __init__(self, data_directory: Path, member_count: int = 3, commits_starts: bool = True) -> None:
        """Without `commits_starts`, the supervisors write nothing, so the test is the store's only writer."""
        self._commits_starts = commits_starts
        self._reservations = ExitStack()
        base_port = reserve_ports(member_count, self._reservations)
        deployment = resolve_local_deployment(
            data_directory, node_count=member_count, metadata="etcd", base_port=base_port
        )
        self.deployment = replace(deployment, roles=("etcd",))
        write_quorum_file(deployment, deployment.read_quorum())
        self.settings = self.deployment.list_processes()
        self._threads: dict[int, tuple[threading.Thread, threading.Event, Supervisor]] = {}

    def __enter__(self) -> "EtcdCluster":
        self.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        with self._reservations:
            self.stop()

    def start(self, *indexes: int, trusts_disk: bool = False) -> None:
        """Start one supervisor for each of `indexes` (by default all), as `expunge node` does, without waiting."""

        async def supervise_node(supervisor: Supervisor, stop: threading.Event) -> None:
            async def run_processes() -> None:
                async with supervisor.run_processes():
                    await asyncio.Future()

            task = asyncio.create_task(run_processes())
            await asyncio.to_thread(stop.wait)
            task.cancel()
            await asyncio.wait([task])
            assert task.cancelled(), task.exception()

        for index in indexes or range(len(self.settings)):
            deployment = replace(self.deployment, node_name=f"node-{index}", trusts_disk=trusts_disk)
            supervisor, stop = Supervisor(deployment), threading.Event()
            if not self._commits_starts:
                supervisor._synchronizer.commit_start = AsyncMock()
            thread = threading.Thread(target=asyncio.run, args=(supervise_node(supervisor, stop),), daemon=True)
            self._threads[index] = (thread, stop, supervisor)
            thread.start()

    def stop(self, *indexes: int) -> None:
        for index in indexes or list(self._threads):
            thread, stop, _ = self._threads.pop(index)
            stop.set()
            thread.join()

    def get_pid(self, index: int) -> int | None:
        processes = self._threads[index][2].describe_cluster().processes
        return processes[0].pid if processes else None

    def signal_member(self, index: int, signal_number: signal.Signals) -> None:
        wait_until(lambda: self.get_pid(index))
        process = psutil.Process(self.get_pid(index))
        process.send_signal(signal_number)
        # Signals are asynchronous: on a busy machine, the member's threads can answer a request after SIGSTOP was sent.
        if signal_number == signal.SIGSTOP:
            wait_until(lambda: process.status() == psutil.STATUS_STOPPED)

    def get_directory(self, index: int) -> Path:
        return Path(self.settings[index].node_directory)

    def open_store(self, index: int = 0) -> MetadataStore:
        return open_metadata_store(self.settings[index])

    def connect_to_member(self, index: int) -> EtcdMember:
        settings = self.settings[index]
        return EtcdMember(get_managed_url(settings.node), issue_managed_credentials(settings.node, settings.secrets))

    async def read_status(self, index: int) -> rpc.StatusResponse:
        """Return the status of member `index` once it has caught up with a leader."""
        member = self.connect_to_member(index)
        async with member.channel, asyncio.timeout(90):
            while True:
                try:
                    await member.kv.Range(rpc.RangeRequest(key=b"x"), timeout=2)
                    return await rpc.MaintenanceStub(member.channel).Status(rpc.StatusRequest(), timeout=2)
                except rpc.AioRpcError:
                    await asyncio.sleep(0.1)

    async def find_leader_index(self) -> int:
        statuses = [await self.read_status(index) for index in range(len(self.settings))]
        return [status.header.member_id for status in statuses].index(statuses[-1].leader)
