"""An etcd member that Expunge runs itself.

Raft assumes that a member never forgets a write or a vote. A member whose disk is old or empty therefore never starts
under its old identity: it is removed, wiped and added again. Only a quorum of the other members can commit that
removal, and they hold every committed write, so wiping loses nothing.

One peer cannot prove that a disk is current, because it may be as old. So a member starts with one peer only if this
supervisor wrote its counter last, or if the operator vouches for the disk. Any other start follows `start_order`.
"""

import asyncio
import logging
import os
import re
import shutil
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from aetcd import rpc

from expunge.cluster.files import write_private_file
from expunge.cluster.processes import SupervisedProcess
from expunge.cluster.raft_log import LogPosition, read_log_position
from expunge.cluster.start_counters import ExchangeCounter, StartCounters
from expunge.cluster.start_order import GetMemberState, MemberState, can_start_election
from expunge.config import ProcessSettings
from expunge.errors import UnavailableError
from expunge.storage.etcd_connection import EtcdConnection, get_managed_url, issue_managed_credentials
from expunge.transport.rpc import RpcPool, RpcServer

logger = logging.getLogger(__name__)

COUNTER_INTERVAL_SECONDS = 1.0
RETRY_DELAY_SECONDS = 0.2
# How long a member with a trusted disk waits for the counters of all peers before it accepts those of one.
ALL_PEERS_TIMEOUT_SECONDS = 2.0
WARNING_INTERVAL_SECONDS = 15.0
LEADER_PROBE_TIMEOUT_SECONDS = 1.0
MEMBER_STATE_TIMEOUT_SECONDS = 10.0
# What etcd logs when it refuses to run on data that is behind, damaged, or from a removed member.
_REFUSAL_PATTERN = re.compile(
    r"is out of range \[lastIndex|has already been bootstrapped|permanently removed|crc mismatch|invalid database"
    r"|failed to (open|read) WAL|failed to recover v3 backend|failed to find database snapshot|wal: (file|snapshot) not"
    r"|max entry size limit exceeded|failed to open database|database file .* missing"
    r"|(?s:(panic: |fatal error: fault).*bbolt)"
)


class ManagedEtcd(SupervisedProcess):
    stop_timeout_seconds = 2.0

    def __init__(self, settings: ProcessSettings, group_id: int, on_pid_change: Callable[[], None]) -> None:
        super().__init__(settings, group_id, on_pid_change)
        self._directory = Path(settings.node_directory) / "etcd"
        self._credentials = issue_managed_credentials(settings.node, settings.secrets)
        token, tls = settings.secrets.internal_token, settings.config.cluster.tls
        self._pool = RpcPool(token, tls)
        self._counters = StartCounters(settings, self._directory, self._pool)
        self._server = RpcServer(
            settings.secrets.list_accepted_values("internal_token"),
            tls,
            {ExchangeCounter: self._counters.handle_exchange, GetMemberState: lambda _: self._read_member_state()},
        )
        # The counter that the running process has stored last.
        self._counter = 0
        self._must_rejoin = False
        self._is_waiting = True

    async def run_with_restarts(self) -> None:
        await self._server.start(self.settings.node.host, self.settings.node.get_port("supervisor"))
        await super().run_with_restarts()

    async def stop(self) -> None:
        was_running = self.get_pid() is not None
        await super().stop()
        if was_running:
            await self._counters.advance_counter(self._counter)
        await self._pool.close()
        await self._server.close()

    async def _run_once(self) -> int:
        self._is_waiting = True
        await self._wait_until_disk_is_current()
        self._is_waiting = False
        counter = self._counters.read_counter() + 1
        await self._counters.write_counter(counter)
        self._counter = counter
        await self._counters.exchange_counter(self._counter)
        # Settings of the caller's own etcd must not leak in. Peers are authenticated by certificate, not by address.
        environment = {name: value for name, value in os.environ.items() if not name.startswith("ETCD_")}
        environment["ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION"] = "true"
        log_offset = self.log_path.stat().st_size if self.log_path.exists() else 0
        process = await self._spawn(self._create_command(), environment)
        while process.returncode is None:
            with suppress(TimeoutError):
                async with asyncio.timeout(COUNTER_INTERVAL_SECONDS):
                    await process.wait()
                self._on_pid_change()
            self._counter = await self._counters.advance_counter(self._counter)
        can_rejoin = len(self._counters.peers) > 1
        if can_rejoin and process.returncode >= 0 and _REFUSAL_PATTERN.search(self.read_log_tail(log_offset, 16384)):
            await self._counters.write_counter(0)
        return process.returncode

    async def _wait_until_disk_is_current(self) -> None:
        peer_count = len(self._counters.peers)
        start_time = warning_time = time.monotonic()
        while True:
            counter = self._counters.read_counter()
            peer_counters = await self._counters.exchange_counter(0)
            is_trusted = self._is_disk_trusted(counter)
            accepts_one_peer = is_trusted and time.monotonic() - start_time > ALL_PEERS_TIMEOUT_SECONDS
            required_count = min(1, peer_count) if accepts_one_peer else peer_count
            self._must_rejoin = counter < max(peer_counters, default=0)
            if self._must_rejoin:
                try:
                    await self._rejoin_cluster(max(peer_counters))
                    self._must_rejoin = False
                    return
                except UnavailableError as error:
                    reason = (
                        "its disk is old or empty, and it needs both other members to rejoin; "
                        f"if their disks are lost too, run `expunge restore` ({error})"
                    )
            elif len(peer_counters) >= required_count:
                if is_trusted or peer_count < 2 or await self._can_vote():
                    return
                reason = "its Raft log is behind, and the other two members have not elected a leader; see their logs"
            else:
                reason = f"{len(peer_counters)} of its {peer_count} peers answer; start them with the same secrets"
                if counter > 0 and peer_counters:
                    reason += ", or restart with `expunge node --trust-disk` if this disk was not rolled back"
            if time.monotonic() - warning_time > WARNING_INTERVAL_SECONDS:
                warning_time = time.monotonic()
                logger.warning("%s is waiting: %s", self.name, reason)
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    def _is_disk_trusted(self, counter: int) -> bool:
        # A member without data needs every answer: with one other empty member it could found a second cluster.
        return counter > 0 and (counter == self._counter if self._counter else self.settings.trusts_disk)

    async def _can_vote(self) -> bool:
        connection = self._connect_to_peers()
        try:
            await connection.probe_member(connection.list_urls()[0], LEADER_PROBE_TIMEOUT_SECONDS)
        except UnavailableError:
            peers = await self._counters.call_peers(GetMemberState(), MEMBER_STATE_TIMEOUT_SECONDS)
            return len(peers) == 2 and can_start_election(await self._read_member_state(), peers)
        finally:
            await connection.close()
        return True

    async def _read_member_state(self) -> MemberState:
        name = self.settings.node.name
        if self._must_rejoin:
            return MemberState(name, LogPosition(), is_exempt=False)
        position = await asyncio.to_thread(read_log_position, self._directory / "member" / "wal")
        # Two members that wait for the start order and claim to be exempt would wait for each other.
        is_exempt = not self._is_waiting or self._is_disk_trusted(self._counters.read_counter())
        return MemberState(name, position, is_exempt)

    def _connect_to_peers(self) -> EtcdConnection:
        return EtcdConnection([get_managed_url(peer) for peer in self._counters.peers], self._credentials)

    async def _rejoin_cluster(self, counter: int) -> None:
        """Replace this member with an empty one. The counter is written last, so an interrupted rejoin is repeated."""
        if len(self._counters.peers) < 2:
            raise UnavailableError("a cluster of two members has no quorum without this one")
        peer_url = get_managed_url(self.settings.node, "etcd_peer")
        connection = self._connect_to_peers()
        try:
            listing = await connection.call_once(
                lambda member, timeout: member.cluster.MemberList(rpc.MemberListRequest(), timeout=timeout)
            )
            if old_ids := [member.ID for member in listing.members if peer_url in member.peerURLs]:
                removal = rpc.MemberRemoveRequest(ID=old_ids[0])
                await connection.call_once(
                    lambda member, timeout: member.cluster.MemberRemove(removal, timeout=timeout)
                )
            addition = rpc.MemberAddRequest(peerURLs=[peer_url])
            await connection.call_once(lambda member, timeout: member.cluster.MemberAdd(addition, timeout=timeout))
        finally:
            await connection.close()
        with suppress(FileNotFoundError):
            await asyncio.to_thread(shutil.rmtree, self._directory / "member")
        await self._counters.write_counter(counter, has_rejoined=True)
        logger.warning("%s had an old, empty or damaged disk, and rejoined as a new member", self.name)

    def _create_command(self) -> list[str]:
        node = self.settings.node
        # etcd listens only on IP addresses.
        address = str(socket.getaddrinfo(node.host, None)[0][4][0])
        member_nodes = self.settings.config.cluster.get_quorum_nodes()
        flags: dict[str, object] = {
            "name": node.name,
            "data-dir": self._directory,
            "listen-client-urls": get_managed_url(node, "etcd", address),
            "advertise-client-urls": get_managed_url(node, "etcd"),
            "listen-peer-urls": get_managed_url(node, "etcd_peer", address),
            "initial-advertise-peer-urls": get_managed_url(node, "etcd_peer"),
            "initial-cluster": ",".join(f"{peer.name}={get_managed_url(peer, 'etcd_peer')}" for peer in member_nodes),
            "initial-cluster-state": "existing" if self._counters.read_file().has_rejoined else "new",
            "heartbeat-interval": 50,
            "election-timeout": 500,
            "pre-vote": "true",
            # Every sync adds a Raft entry, and etcd keeps the entries since its last snapshot in memory.
            "snapshot-count": 10_000,
            "max-wals": 2,
            "max-snapshots": 2,
            "logger": "zap",
            "log-level": "warn",
            "client-cert-auth": "true",
            "peer-client-cert-auth": "true",
        }
        for flag_name, data in zip(("trusted-ca-file", "cert-file", "key-file"), self._credentials, strict=True):
            path = self._directory.with_name("etcd-tls") / f"{flag_name.removesuffix('-file')}.pem"
            write_private_file(path, data, is_durable=False)
            flags[flag_name] = flags[f"peer-{flag_name}"] = path
        return ["etcd", *(f"--{name}={value}" for name, value in flags.items())]
