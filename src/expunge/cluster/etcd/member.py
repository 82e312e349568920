"""An etcd member that Expunge runs itself.

Raft assumes that a member never forgets a write or a vote. A member whose disk is old or empty therefore never starts
under its old identity: it is removed, added again and wiped (`join.py`). `control/quorum/start_rule.py` decides which
peers a member must hear from to rule that out, and which members may start while there is no leader. A running
member whose data differs from the majority's is replaced in the same way.
"""

import asyncio
import logging
import re
import shutil
import signal
import socket
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path

from expunge.cluster.etcd.join import register_empty_member, select_joining_members
from expunge.cluster.etcd.raft_log import read_log_position
from expunge.cluster.etcd.restarts import RestartCoordinator
from expunge.cluster.etcd.start_counters import GetMemberState, StartCounters, compute_next_counter
from expunge.cluster.etcd.version import EtcdVersion, create_etcd_environment, list_version_flags, read_etcd_version
from expunge.cluster.files import write_private_file
from expunge.cluster.ports import has_listening_socket, is_listening
from expunge.cluster.processes import SupervisedProcess
from expunge.cluster.quorum_synchronizer import QuorumSynchronizer
from expunge.config import NodeConfig, ProcessSettings
from expunge.control.quorum.changes import has_majority
from expunge.control.quorum.start_rule import NON_VOTING_POSITION, MemberState, can_start_election, is_disk_current
from expunge.errors import InvalidInputError, UnavailableError
from expunge.storage.metadata.etcd_connection import (
    EtcdConnection,
    get_managed_url,
    issue_managed_credentials,
    watch_managed_credentials,
)
from expunge.storage.metadata.etcd_divergence import has_member_diverged
from expunge.storage.metadata.etcd_members import fetch_member_lists
from expunge.storage.metadata.etcd_metadata import EtcdMetadataStore
from expunge.transport.quorum import gather_quorum
from expunge.transport.secrets_file import get_secrets, watch_accepted_tokens, watch_secrets

logger = logging.getLogger(__name__)

COUNTER_INTERVAL_SECONDS = 1.0
RETRY_DELAY_SECONDS = 0.2
# How long a member with a trusted disk waits for the counters of all peers before it accepts those of a majority.
ALL_PEERS_TIMEOUT_SECONDS = 2.0
WARNING_INTERVAL_SECONDS = 15.0
LEADER_PROBE_TIMEOUT_SECONDS = 1.0
MEMBER_STATE_TIMEOUT_SECONDS = 10.0
COMPARISON_INTERVAL_SECONDS = 10.0
COMPARISON_RETRY_SECONDS = 0.5
# What etcd logs when it refuses to run on data that is behind, damaged, or from a removed member.
_REFUSAL_PATTERN = re.compile(
    r"is out of range \[lastIndex|has already been bootstrapped|permanently removed|crc mismatch|invalid database"
    r"|failed to (open|read) WAL|failed to recover v3 backend|failed to find database snapshot|wal: (file|snapshot) not"
    r"|max entry size limit exceeded|failed to open database|database file .* missing"
    r"|(?s:(panic: |fatal error: fault).*bbolt)"
)


class ManagedEtcd(SupervisedProcess):
    # etcd waits up to 6 s for a peer to take over, 8 s for its clients' requests, and 1 s for those of its peers.
    stop_timeout_seconds = 16.0

    def __init__(
        self,
        settings: ProcessSettings,
        group_id: int,
        on_pid_change: Callable[[], None],
        synchronizer: QuorumSynchronizer,
    ) -> None:
        super().__init__(settings, group_id, on_pid_change)
        self._directory = Path(settings.node_directory) / "etcd"
        self._get_credentials = watch_managed_credentials(settings)
        self._synchronizer = synchronizer
        self.counters = StartCounters(settings, self._directory, synchronizer)
        self._peers = EtcdConnection(
            lambda: list(map(get_managed_url, self._list_voting_peers())), self._get_credentials
        )
        self.restarts = RestartCoordinator(
            settings.node,
            watch_accepted_tokens(watch_secrets(settings)),
            self._list_voting_peers,
            synchronizer.pool,
            self._peers,
        )
        self._must_rejoin = False
        # None while the member runs.
        self.wait_reason: str | None = "it is starting"

    async def stop(self) -> None:
        was_running = self.get_pid() is not None
        if self.settings.is_restoring:
            # A graceful stop takes a second for each member, and hands over to peers that stop next anyway.
            self.send_signal(signal.SIGKILL)
        await super().stop()
        if was_running:
            await self.counters.advance_counter()
        await self._peers.close()

    async def is_listening(self) -> bool:
        node, pid = self.settings.node, self.get_pid()
        if pid is None or not await is_listening(node, "etcd"):
            return False
        # etcd reports nothing before it has a quorum, so this reads the machine's socket table, once for each start.
        return await asyncio.to_thread(has_listening_socket, pid, node.get_port("etcd")) and self.get_pid() == pid

    async def read_member_state(self) -> MemberState:
        name = self.settings.node.name
        if self._must_rejoin:
            return MemberState(name, NON_VOTING_POSITION, is_exempt=False)
        position = await asyncio.to_thread(read_log_position, self._directory / "member" / "wal")
        # Two members that wait for the start order and claim to be exempt would wait for each other.
        is_exempt = self.wait_reason is None or self._is_disk_trusted(self.counters.read_counter())
        return MemberState(name, position, is_exempt)

    async def _run_once(self) -> int:
        self.wait_reason = "it is starting"
        command = await self._wait_until_disk_is_current()
        self.wait_reason = None
        counter = compute_next_counter(self.counters.read_counter())
        await self.counters.write_counter(counter)
        self.counters.running_counter = counter
        await self.counters.exchange_counter(counter)
        log_offset = self.log_path.stat().st_size if self.log_path.exists() else 0
        with self._open_log() as log_file:
            self._process = process = await asyncio.create_subprocess_exec(
                *command,
                env=create_etcd_environment(),
                stdin=asyncio.subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                process_group=self._group_id,
                umask=0o077,
            )
        self._on_pid_change()
        comparison = asyncio.create_task(self._kill_member_on_divergence())
        start_commit = asyncio.create_task(self._commit_start())
        restart = asyncio.create_task(self._stop_member_for_new_tokens())
        try:
            while process.returncode is None:
                with suppress(TimeoutError):
                    async with asyncio.timeout(COUNTER_INTERVAL_SECONDS):
                        await process.wait()
                    self._on_pid_change()
                await self.counters.advance_counter()
        finally:
            start_commit.cancel()
            restart.cancel()
            self.restarts.running_tokens = None
            is_running = comparison.cancel()
        has_diverged = not is_running and comparison.result()
        is_refused = process.returncode >= 0 and _REFUSAL_PATTERN.search(self.read_log_tail(log_offset, 16384))
        if (has_diverged or is_refused) and self._has_majority(self._list_voting_peers()):
            await self.counters.write_counter(0)
        return process.returncode

    async def _stop_member_for_new_tokens(self) -> None:
        await self.restarts.wait_for_restart()
        logger.info("%s restarts to load the authorities of the new internal_token", self.name)
        await super().stop()

    async def _commit_start(self) -> None:
        """The nodes of `expunge up` share one record, which a rollback cannot split."""
        if self.settings.is_local_cluster or self.settings.node not in self._synchronizer.quorum.members:
            return
        members = EtcdConnection(
            lambda: list(map(get_managed_url, self._synchronizer.quorum.members)), self._get_credentials
        )
        try:
            prefix = self.settings.config.cluster.etcd_prefix
            await self._synchronizer.commit_start(EtcdMetadataStore(members, prefix, is_managed=True))
        finally:
            await members.close()

    async def _kill_member_on_divergence(self) -> bool:
        """Return True once the member has been killed, because a majority has other data."""
        connections: dict[NodeConfig, EtcdConnection] = {}
        try:
            while True:
                nodes = [self.settings.node, *self._list_voting_peers()]
                for node in set(nodes) - connections.keys():
                    connections[node] = self._peers.connect_to_member(get_managed_url(node))
                member, *peers = (connections[node] for node in nodes)
                try:
                    if await has_member_diverged(member, peers, self.settings.config.cluster.etcd_prefix):
                        break
                except UnavailableError:
                    await asyncio.sleep(COMPARISON_RETRY_SECONDS)
                else:
                    await asyncio.sleep(COMPARISON_INTERVAL_SECONDS)
        finally:
            for connection in connections.values():
                await connection.close()
        logger.error("%s has other data than a majority of the members, so its disk is damaged", self.name)
        self.send_signal(signal.SIGKILL)
        return True

    async def _wait_until_disk_is_current(self) -> list[str]:
        """Return the command that starts the member."""
        start_time = warning_time = time.monotonic()
        must_ask_non_members = not self.settings.is_local_cluster
        while True:
            try:
                if must_ask_non_members:
                    await self._synchronizer.exchange_with_non_members()
                    must_ask_non_members = False
                await self._check_disk(accepts_majority=time.monotonic() - start_time > ALL_PEERS_TIMEOUT_SECONDS)
                version = await asyncio.to_thread(read_etcd_version)
                return self._create_command(version, await self._list_initial_members())
            except UnavailableError as error:
                self.wait_reason = str(error)
            except InvalidInputError as error:
                # A wrong etcd version refuses the start of a node, but must not stop one that already serves.
                if self.counters.running_counter == 0 and self.settings.node in self._synchronizer.quorum.members:
                    raise
                self.wait_reason = str(error)
            if time.monotonic() - warning_time > WARNING_INTERVAL_SECONDS:
                warning_time = time.monotonic()
                logger.warning("%s is waiting: %s", self.name, self.wait_reason)
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def _check_disk(self, accepts_majority: bool) -> None:
        """Return if the member may start, after a rejoin if necessary. UnavailableError says what it waits for."""
        records, peer_counters = await asyncio.gather(
            self._synchronizer.exchange_quorum(self.counters.list_peers()), self.counters.exchange_counter(0)
        )
        node, counter = self.settings.node, self.counters.read_counter()
        known_counter = max(peer_counters.values(), default=0)
        self._must_rejoin = counter < known_counter or node not in self._synchronizer.quorum.members
        if self._must_rejoin:
            await self._rejoin_cluster(max(counter, known_counter))
            self._must_rejoin = False
            return
        peers, is_trusted = records.keys() & peer_counters.keys(), self._is_disk_trusted(counter)
        self._check_peer_count(peers, counter, is_trusted and accepts_majority)
        if is_trusted or await self._has_leader():
            return
        states = await self._synchronizer.pool.call_nodes(
            peers, "supervisor", GetMemberState(), MEMBER_STATE_TIMEOUT_SECONDS
        )
        self._check_peer_count(states, counter, is_trusted=False)
        if not can_start_election(self._synchronizer.quorum, await self.read_member_state(), states.values()):
            raise UnavailableError("its Raft log is behind, and its peers have not elected a leader; see their logs")

    def _check_peer_count(self, peers: Collection[NodeConfig], counter: int, is_trusted: bool) -> None:
        names = {peer.name for peer in peers}
        # An empty member that no peer knows would found the cluster, so it must hear from all of them.
        empty_names = names if counter == 0 else set()
        if not is_disk_current(self._synchronizer.quorum, self.settings.node.name, names, empty_names, is_trusted):
            absent_peers = [peer for peer in self.counters.list_peers() if peer not in peers]
            if refusal := self._synchronizer.pool.find_refusal(absent_peers, "supervisor"):
                raise UnavailableError(f"a peer refuses it: {refusal}")
            absent_names = [peer.name for peer in absent_peers]
            reason = f"its peers {absent_names} do not answer; start them with the same secrets"
            if counter > 0 and self._has_majority([self.settings.node, *peers]):
                reason += ", or run `expunge quorum resume` if no running member's disk was rolled back"
            raise UnavailableError(reason)

    def has_current_disk(self) -> bool:
        """Return whether the member has run under this supervisor, and its directory is the one that it ran with."""
        return 0 < self.counters.running_counter == self.counters.read_counter()

    def _is_disk_trusted(self, counter: int) -> bool:
        is_declared_current = self.settings.trusts_disk or self._synchronizer.is_disk_declared_current
        running_counter = self.counters.running_counter
        return counter > 0 and (counter == running_counter if running_counter else is_declared_current)

    def _list_voting_peers(self) -> list[NodeConfig]:
        return [node for node in self._synchronizer.quorum.members if node != self.settings.node]

    def _has_majority(self, nodes: Collection[NodeConfig]) -> bool:
        return has_majority((node.name for node in nodes), {node.name for node in self._synchronizer.quorum.members})

    async def _has_leader(self) -> bool:
        urls = self._peers.list_urls()
        try:
            await gather_quorum(
                lambda url: self._peers.probe_member(url, LEADER_PROBE_TIMEOUT_SECONDS),
                urls,
                required_count=1,
                initial_count=len(urls),
            )
        except UnavailableError:
            return False
        return True

    async def _rejoin_cluster(self, counter: int) -> None:
        """Replace this member with an empty one. The counter is written last, so an interrupted rejoin is repeated."""
        try:
            if not self._has_majority(self._list_voting_peers()):
                raise UnavailableError("a cluster of two members has no quorum without this one")
            await register_empty_member(self.settings, self._synchronizer, self._peers)
        except UnavailableError as error:
            raise UnavailableError(
                "its disk is old or empty, and it needs a majority of the members to join; "
                f"if their disks are lost too, run `expunge restore` ({error})"
            ) from error
        with suppress(FileNotFoundError):
            await asyncio.to_thread(shutil.rmtree, self._directory / "member")
        await self.counters.write_counter(counter, has_rejoined=True)
        if self.settings.node in self._synchronizer.quorum.members:
            logger.warning("%s had an old, empty or damaged disk, and rejoined as a new member", self.name)

    async def _list_initial_members(self) -> dict[str, str]:
        """Return names by peer URL. etcd reads them only without data, and then they must match the cluster's list."""
        quorum = self._synchronizer.quorum
        names = {get_managed_url(node, "etcd_peer"): node.name for node in (*quorum.members, self.settings.node)}
        if not self.counters.read_file().has_rejoined or (self._directory / "member" / "wal").exists():
            return names
        # The others may have no quorum until this member runs: two of four, for example.
        peer_url = get_managed_url(self.settings.node, "etcd_peer")
        if (members := select_joining_members(await fetch_member_lists(self._peers), peer_url)) is None:
            await self._rejoin_cluster(self.counters.read_counter())
            raise UnavailableError("it has just been added to etcd again")
        return {member.peer_url: names.get(member.peer_url, f"member-{member.id:x}") for member in members}

    def _create_command(self, version: EtcdVersion, initial_members: dict[str, str]) -> list[str]:
        node = self.settings.node
        # etcd listens only on IP addresses.
        address = str(socket.getaddrinfo(self.settings.get_listen_host(), None)[0][4][0])
        flags: dict[str, object] = {
            "name": node.name,
            "data-dir": self._directory,
            "listen-client-urls": get_managed_url(node, "etcd", address),
            "advertise-client-urls": get_managed_url(node, "etcd"),
            "listen-peer-urls": get_managed_url(node, "etcd_peer", address),
            "initial-advertise-peer-urls": get_managed_url(node, "etcd_peer"),
            "initial-cluster": ",".join(f"{name}={url}" for url, name in initial_members.items()),
            "initial-cluster-state": "existing" if self.counters.read_file().has_rejoined else "new",
            "heartbeat-interval": 50,
            "election-timeout": 500,
            "pre-vote": "true",
            # This check refuses every new member while one is down. `control/quorum/` protects the majority instead.
            "strict-reconfig-check": "false",
            "max-wals": 2,
            "logger": "zap",
            "log-level": "warn",
            "client-cert-auth": "true",
            "peer-client-cert-auth": "true",
            **list_version_flags(version),
        }
        secrets = get_secrets(self.settings)
        self.restarts.running_tokens = secrets.list_accepted_values("internal_token")
        credentials = issue_managed_credentials(node, secrets)
        for flag_name, data in zip(("trusted-ca-file", "cert-file", "key-file"), credentials, strict=True):
            path = self._directory.with_name("etcd-tls") / f"{flag_name.removesuffix('-file')}.pem"
            write_private_file(path, data, is_durable=False)
            flags[flag_name] = flags[f"peer-{flag_name}"] = path
        return ["etcd", *(f"--{name}={value}" for name, value in flags.items())]
