"""Runs the deployment of the manual on loopback, injects one fault at a time, and records what its clients see."""

import asyncio
import contextlib
import itertools
import random
import shutil
import signal
import sqlite3
import subprocess
import sys
import time
import tomllib
from collections.abc import AsyncIterator, Coroutine
from dataclasses import dataclass
from pathlib import Path

import msgspec
import psutil

from expunge import AsyncClient
from expunge.config import PORTS_PER_NODE
from expunge.control.quorum.changes import MIN_MEMBER_COUNT
from expunge.errors import UnavailableError
from expunge.storage.ledger.client import ENTRY_PREFIX
from expunge.storage.ledger.entry_encoding import decode_entry_value
from faults.cluster import get_process_label, signal_processes
from faults.disk_search import DiskSearcher, decode_file
from faults.history import RECOVERY_TIMEOUT_SECONDS
from faults.namespaces import enter_private_namespaces
from faults.next_build import create_next_build
from faults.replay.bucket_backups import BucketBackups
from faults.replay.clients import FIRST_MAX_AGE_DAYS, SECOND_MAX_AGE_DAYS, Clients
from faults.replay.events import DEADLINE_SECONDS, LONG_LEASE_SECONDS, EventLog
from faults.replay.feed_readers import read_feeds
from faults.replay.grpc_clients import GrpcClient
from faults.replay.long_lease import WORKER_GROUP_ID, run_long_lease_worker
from tests.support.garage import Garage, run_garage
from tests.support.machines import MachineCluster

_FIRST_GROUP_ID = 60_000


@dataclass(frozen=True)
class Options:
    seed: int = 0
    fault_count: int = 12
    node_count: int = 3
    s3: bool = False
    """Keep the objects and the ledger archive in Garage, which must be on PATH."""
    ensembles: tuple[Path, ...] = ()
    """Files for `expunge ensemble create`. Each is built under load, and the ensembles are promoted in turn."""
    targets: tuple[str, ...] = ()
    """The roles to kill or freeze, or `node`, or `cluster`. By default, every role that a node runs, and those two.

    `network` cuts a node off from its peers, in one direction or both. It needs root and nft.
    `volume` gives a node an empty volume under `replaced_volumes_are_destroyed`, and then the old one again.
    `long_lease` cuts off a worker with a long lease while the quorum changes, the grantors restart, or a deadline
    passes without a leader. It needs root, nft and four nodes.
    """
    initial_record_count: int = 3000
    records_per_second: float = 100
    erasures_per_second: float = 5
    padding_id_count: int = 0
    """Unknown users in one of 20 erasures. From 4,097 on, a job reads only its shard's part of the ledger entry."""
    mixed_releases: bool = False
    """Each node that restarts runs this build or that of `next_build.py`, at random."""
    pipelines: bool = False
    """Also predict over gRPC, and read the erasure feed."""
    bucket_backups: bool = False
    """Keep backing up to Garage, and restore two of the backups at the end. Not with `s3`."""


class Recording:
    def __init__(self, directory: Path, options: Options, cluster: MachineCluster, garage: Garage | None) -> None:
        self._options, self._cluster, self._garage = options, cluster, garage
        self._log, self._random = EventLog(directory), random.Random(f"faults-{options.seed}")
        self._tables = {path.stem: tomllib.loads(path.read_text()) for path in options.ensembles}
        label_names = {
            name for item in self._tables.values() for name in item.get("ensemble", {}).get("label_names", [])
        }
        self._clients = Clients(cluster, self._log, options.seed, sorted(label_names))
        self._searchers = {name: DiskSearcher(name, cluster.get_data_directory(name)) for name in cluster.nodes}
        urls = [cluster.get_url(name) for name in cluster.nodes]
        self._backups = BucketBackups(cluster, garage, self._log, options.seed) if options.bucket_backups else None
        # Nodes whose old volume has yet to be swept.
        self._unswept_names: set[str] = set()
        self._long_lease_actions = itertools.cycle(["change_quorum", "outlast_deadline", "restart_grantors"])
        self._client = AsyncClient(urls, cluster.secrets.token, ca_file=cluster.ca_file, timeout_seconds=120)

    async def record_history(self) -> None:
        clients, options = self._clients, self._options
        async with clients.session, self._client as client:
            for name, tables in self._tables.items():
                await client.create_ensemble(name, tables)
            await clients.ingest_records(options.initial_record_count)
            for name in ("default", *self._tables):
                await client.wait_until_built(name, 2 * RECOVERY_TIMEOUT_SECONDS)
                await client.wait_until_settled(2 * RECOVERY_TIMEOUT_SECONDS, ensemble=name)
                specification = msgspec.to_builtins(await client.get_specification(ensemble=name))
                self._log.add_event("ensemble", name=name, specification=specification)
                clients.ensemble_names.append(name)
            await self._wait_until_ready()
            async with asyncio.TaskGroup() as tasks:
                for coroutine in (
                    clients.run_ingest(options.records_per_second),
                    clients.run_erasures(options.erasures_per_second, options.padding_id_count),
                    clients.run_exports(),
                    clients.run_sdk_predictions(),
                    clients.run_version_lookups(),
                    *map(clients.run_predictions, self._cluster.nodes),
                    self._run_searches(),
                    *self._list_optional_clients(),
                ):
                    tasks.create_task(coroutine)
                await self._inject_faults()
                clients.is_running = False
            await self._record_final_state()
        if self._backups:
            await self._backups.restore_backups()

    def _list_optional_clients(self) -> list[Coroutine[None, None, None]]:
        clients, coroutines = self._clients, []
        if self._options.pipelines:
            coroutines += [
                GrpcClient(self._cluster, clients, self._log, name).run_calls() for name in self._cluster.nodes
            ]
            coroutines.append(read_feeds(clients, self._log))
        if self._backups:
            coroutines.append(self._backups.run_backups(clients))
        if "long_lease" in self._options.targets:
            coroutines.append(run_long_lease_worker(self._cluster, clients, self._log))
        return coroutines

    async def _inject_faults(self) -> None:
        builds, build_random = [self._cluster.build_directory], random.Random(self._options.seed)
        if self._options.mixed_releases:
            builds.append(await asyncio.to_thread(create_next_build, self._cluster.directory / "next"))
        for index in range(self._options.fault_count):
            self._cluster.build_directory = build_random.choice(builds)
            await asyncio.sleep(self._random.uniform(1, 4))
            if index == self._options.fault_count // 2:
                await self._lower_retention()
            if self._tables and index % 3 == 2:
                await self._client.promote_ensemble(self._random.choice(self._clients.ensemble_names))
            leader = (await self._client.get_status()).leader_node
            name = leader if self._random.random() < 0.5 else self._random.choice(list(self._cluster.nodes))
            roles = self._list_roles(name)
            target = self._random.choice(self._options.targets or [*sorted(roles), "node", "node", "node", "cluster"])
            action, seconds = self._random.choice(["kill", "freeze"]), self._random.choice([0.7, 2, 7, 12])
            if target in ("volume", "long_lease"):
                await (self._return_volume(name, leader) if target == "volume" else self._outlast_long_lease(leader))
                continue
            if target == "network":
                action, seconds = self._random.choice(["isolate", "drop_incoming", "drop_outgoing"]), seconds + 3
            names = list(self._cluster.nodes) if target == "cluster" else [name]
            async with self._record_fault(f"{action} {target}", names, leader):
                if target == "network":
                    await self._partition_node(name, action, seconds)
                    continue
                if action == "kill" and target not in roles:
                    await asyncio.to_thread(self._cluster.kill_nodes, *names)
                    await asyncio.sleep(seconds)
                    await asyncio.to_thread(self._cluster.start_nodes, *names)
                    continue
                processes = roles.get(target) or [item for name in names for item in self._list_processes(name)]
                signal_processes(processes, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
                await asyncio.sleep(seconds)
                signal_processes(processes, signal.SIGCONT)

    async def _partition_node(self, name: str, action: str, seconds: float) -> None:
        """Drop what a node sends to a peer's ports. All have one address, so the user group identifies the sender."""
        peer_names = [item for item in self._cluster.nodes if item != name]
        links = [(peer, name) for peer in peer_names if action != "drop_outgoing"]
        links += [(name, peer) for peer in peer_names if action != "drop_incoming"]
        async with self._drop_packets([(self._cluster.user_group_ids[sender], receiver) for sender, receiver in links]):
            await asyncio.sleep(seconds)

    @contextlib.asynccontextmanager
    async def _drop_packets(self, links: list[tuple[int, str]]) -> AsyncIterator[None]:
        """Each link is the sender's user group and the receiver's name."""
        rules = []
        for group_id, receiver in links:
            port = self._cluster.nodes[receiver].base_port
            rules.append(f"meta skgid {group_id} tcp dport {port}-{port + PORTS_PER_NODE - 1} drop;")
        chain = f"chain output {{ type filter hook output priority 0; {' '.join(rules)} }};"
        subprocess.run(["nft", f"table ip partition {{ {chain} }}"], check=True)
        yield
        subprocess.run(["nft", "delete table ip partition"], check=True)

    async def _return_volume(self, name: str, leader: str) -> None:
        """The old volume's ledger and etcd lack what was committed with the vote of the new one.

        Half of the time, it returns while the peers that have those commits are frozen, beside one that missed some.
        """
        cluster, directory = self._cluster, self._cluster.get_data_directory(name)
        async with self._record_fault("replace node", [name], leader):
            await asyncio.to_thread(cluster.kill_nodes, name)
            old_directory = directory.rename(directory.with_name("old-volume"))
            await asyncio.to_thread(cluster.start_nodes, name)
        await self._client.erase([f"unknown-{time.monotonic_ns()}"], wait="purged")
        peer_names = [item for item in cluster.nodes if item != name]
        self._random.shuffle(peer_names)
        lagging_count = len(peer_names) // 2
        has_frozen_peers = self._random.random() < 0.5
        lagging, current = (
            [process for item in names if has_frozen_peers for process in self._list_processes(item)]
            for names in (peer_names[:lagging_count], peer_names[lagging_count:])
        )
        self._unswept_names.add(name)
        exports = asyncio.create_task(self._clients.export_erased_users(name))
        async with self._record_fault("return cluster" if has_frozen_peers else "return node", [name], leader):
            signal_processes(lagging, signal.SIGSTOP)
            await self._client.erase([f"unknown-{time.monotonic_ns()}"])
            await asyncio.sleep(3)
            signal_processes(current, signal.SIGSTOP)
            await asyncio.to_thread(cluster.kill_nodes, name)
            shutil.rmtree(directory)
            old_directory.rename(directory)
            (directory / "cluster.json").unlink(missing_ok=True)
            cluster.launch_nodes(name)
            signal_processes(lagging, signal.SIGCONT)
            await asyncio.sleep(20 * has_frozen_peers)
            signal_processes(current, signal.SIGCONT)
        self._unswept_names.remove(name)
        exports.cancel()
        await self._client.erase([f"unknown-{time.monotonic_ns()}"], wait="purged")

    async def _outlast_long_lease(self, leader: str) -> None:
        cluster, generator, action = self._cluster, self._random, next(self._long_lease_actions)
        members = (await self._client.get_status()).quorum.members
        removes_member = len(members) > MIN_MEMBER_COUNT
        changed_name = generator.choice([name for name in cluster.nodes if (name in members) == removes_member])
        change_quorum = self._client.remove_quorum_member if removes_member else self._client.add_quorum_member
        # The worker reaches no node, or only the one whose membership changes.
        reached_name = generator.choice([None, changed_name])
        links = [(WORKER_GROUP_ID, name) for name in cluster.nodes if name != reached_name]
        # The nodes' predictors stop without grantors, and at a deadline.
        async with self._record_fault(f"{action} {'worker' if action == 'change_quorum' else 'cluster'}", [], leader):
            if action == "outlast_deadline":
                # Erasures stay queued at the vote floor. The worker's last lease begins within their deadline.
                signal_processes(processes := cluster.list_processes("trainer", cluster.nodes), signal.SIGSTOP)
                await asyncio.sleep(8)
                with contextlib.suppress(UnavailableError):
                    await change_quorum(changed_name, generator.uniform(0, 3))
                signal_processes(controllers := cluster.list_processes("controller", cluster.nodes), signal.SIGSTOP)
                await asyncio.sleep(DEADLINE_SECONDS - LONG_LEASE_SECONDS)
            async with self._drop_packets(links):
                if action == "change_quorum":
                    await change_quorum(changed_name, RECOVERY_TIMEOUT_SECONDS)
                else:
                    if action == "restart_grantors":
                        signal_processes(cluster.list_processes("grantor", members), signal.SIGKILL)
                    await asyncio.sleep(LONG_LEASE_SECONDS + 5)
            if action == "outlast_deadline":
                signal_processes(processes + controllers, signal.SIGCONT)
                await change_quorum(changed_name, RECOVERY_TIMEOUT_SECONDS)
                await self._client.erase([f"unknown-{time.monotonic_ns()}"], wait="retrained")
        await asyncio.sleep(10)

    async def _lower_retention(self) -> None:
        for name in self._cluster.nodes:
            path = self._cluster.directory / name / "etc" / "expunge.toml"
            path.write_text(path.read_text().replace(f"days = {FIRST_MAX_AGE_DAYS}", f"days = {SECOND_MAX_AGE_DAYS}"))
            async with self._record_fault("restart node", [name], None):
                await asyncio.to_thread(self._cluster.stop_node, name)
                await asyncio.to_thread(self._cluster.start_nodes, name)
        start = time.monotonic()
        await self._client.confirm_retention(SECOND_MAX_AGE_DAYS)
        self._log.add_event("retention", start=start)

    @contextlib.asynccontextmanager
    async def _record_fault(self, fault: str, names: list[str], leader: str | None):
        start = time.monotonic()
        yield
        await self._wait_until_ready()
        self._log.add_event("fault", start=start, fault=fault, nodes=names, leader=leader)
        print(f"{fault} {','.join(names)}, {leader=}: {time.monotonic() - start:.0f} s", flush=True)

    def _list_processes(self, name: str) -> list[psutil.Process]:
        supervisor = psutil.Process(self._cluster.supervisors[name].pid)
        return [supervisor, *supervisor.children(recursive=True)]

    def _list_roles(self, name: str) -> dict[str, list[psutil.Process]]:
        roles: dict[str, list[psutil.Process]] = {}
        for process in self._list_processes(name)[1:]:
            with contextlib.suppress(psutil.Error, IndexError):
                if (label := get_process_label(process)) == "etcd" or label.startswith(f"{name}/"):
                    roles.setdefault(label.removeprefix(f"{name}/").rstrip("-0123456789"), []).append(process)
        return roles

    async def _wait_until_ready(self) -> None:
        async with asyncio.timeout(RECOVERY_TIMEOUT_SECONDS):
            for name in self._cluster.nodes:
                for role in ("gateway", "predictor"):
                    while (await self._clients.send_request("/health/ready", None, name, role))["status"] != 200:
                        await asyncio.sleep(0.2)
            while (await self._client.get_status()).unreachable_services:
                await asyncio.sleep(0.2)

    async def _run_searches(self) -> None:
        while self._clients.is_running:
            await asyncio.gather(asyncio.sleep(2), self._search_storage())

    async def _search_storage(self, is_final: bool = False) -> None:
        def find_tokens() -> dict[str, str]:
            tokens = {}
            for name, searcher in self._searchers.items():
                was_swept = name not in self._unswept_names
                search = searcher.search_files(self._cluster.get_data_directory(name))
                if was_swept and name not in self._unswept_names:
                    tokens |= {token: f"{name}/{path}" for token, path in search.tokens.items()}
            with contextlib.suppress(FileNotFoundError):  # An object was swept after the listing.
                for key, data in self._garage.read_objects().items() if self._options.s3 else ():
                    tokens |= dict.fromkeys(decode_file(data).tokens, key)
            return tokens

        start, purged_tokens = time.monotonic(), set(self._clients.purged_tokens)
        tokens = await asyncio.to_thread(find_tokens)
        hits = {token: tokens[token] for token in purged_tokens & tokens.keys()}
        self._log.add_event("search", start=start, hits=hits, tokens=tokens if is_final else None)

    async def _record_final_state(self) -> None:
        async with asyncio.timeout(3 * RECOVERY_TIMEOUT_SECONDS):
            await asyncio.gather(*self._clients.erasure_tasks)
            while (await self._client.get_status()).retention.pending_shards:
                await asyncio.sleep(1)
            for name in self._clients.ensemble_names:
                status = await self._client.wait_until_settled(ensemble=name)
                self._log.add_event("final", ensemble=name, digests=[shard.model_digest for shard in status.shards])
        await self._search_storage(is_final=True)
        # No route tells an erasure's sequence.
        path = next(self._cluster.get_data_directory(status.leader_node).glob("*/ledger/ledger.sqlite"))
        await asyncio.to_thread(self._cluster.stop_node, status.leader_node)
        with contextlib.closing(sqlite3.connect(path)) as connection:
            rows = connection.execute("SELECT value FROM items WHERE key LIKE ?", (f"{ENTRY_PREFIX}%",)).fetchall()
        entries = [decode_entry_value(value) for (value,) in rows]
        for entry in {item.sequence: item for item in sorted(entries, key=lambda item: item.commit_number)}.values():
            erasure_ids = [erasure.id for erasure in entry.erasures]
            self._log.add_event("entry", sequence=entry.sequence, ids=erasure_ids, cutoff_day=entry.cutoff_day)


def record_history(directory: Path, options: Options) -> None:
    async def run_recording() -> None:
        await Recording(directory, options, cluster, garage).record_history()

    if has_partitions := not {"network", "long_lease"}.isdisjoint(options.targets):
        if not enter_private_namespaces():
            sys.exit("the targets network and long_lease need root, ip and nft")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    (directory / "cluster" / "archive").mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        garage = stack.enter_context(run_garage(directory / "garage")) if options.s3 or options.bucket_backups else None
        tables = f"[retention]\nmax_age_days = {FIRST_MAX_AGE_DAYS}\n"
        tables += "[serving]\n" + "grpc = true\n" * options.pipelines
        if has_long_lease := "long_lease" in options.targets:
            tables += f"long_lease_seconds = {LONG_LEASE_SECONDS}\n[erasure]\ndeadline_seconds = {DEADLINE_SECONDS}\n"
        if options.s3:
            keys = garage.format_config().partition("[cluster.s3]\n")[2]
            tables += f"[cluster.s3]\n{keys}[cluster.ledger_archive]\n{keys}"
        cluster_keys, names = 'object_store = "s3"\n' * options.s3, "abcdefg"[: options.node_count]
        cluster_keys += "replaced_volumes_are_destroyed = true\n" * ("volume" in options.targets)
        cluster_keys += f"quorum_size = {MIN_MEMBER_COUNT}\n" * has_long_lease
        cluster = stack.enter_context(MachineCluster(directory / "cluster", cluster_keys, tables, node_names=names))
        if has_partitions:
            cluster.user_group_ids = {name: _FIRST_GROUP_ID + index for index, name in enumerate(names)}
        cluster.start_nodes()
        asyncio.run(run_recording())
