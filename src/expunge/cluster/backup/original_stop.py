"""Finds out whether the cluster that a restore replaces has stopped granting leases.

A claim stops it only through a controller that runs and reaches the archive. Otherwise its grantors go on, and its
predictors would serve the users whom the replacement erases.

Every member must have stopped, not only a majority. A controller that has seen a leader run skips the start-up checks,
so it would lead without reading the claims as soon as the stopped members start again.

The claim names every member, because a node joins the quorum only after the claim has it (`quorum_driver.py`).
"""

import asyncio
import enum
import fcntl
import socket
from collections.abc import Sequence
from pathlib import Path
from secrets import token_hex

from expunge.cluster.deployment import read_stored_cluster
from expunge.config import MIN_QUORUM_SIZE, NodeConfig, Service
from expunge.control.quorum.grantor import RenewLease
from expunge.errors import ConflictError, ExpungeError, InvalidInputError, RolledBackError
from expunge.identity.claims import Location
from expunge.protocol import GetLedgerHead
from expunge.storage.archive.claims import CHECK_INTERVAL_SECONDS
from expunge.storage.quorum_view import QUORUM_FILE_NAME, read_quorum_file
from expunge.transport.rpc import RpcPool

CALL_TIMEOUT_SECONDS = 5
CONFIRMATION_TIMEOUT_SECONDS = 4 * CHECK_INTERVAL_SECONDS
POLL_SECONDS = 0.25
# The refusal of a grantor that has started beside controllers which do not lead. It has no error code of its own.
_UNINITIALIZED_MESSAGE = "has not reached a leader since its start"
STOP_ADVICE = (
    "it could go on serving the users whom this cluster erases. Stop all of its members, and run this command again."
    " If those that do not answer are off or destroyed, pass --original-stopped"
)


class OriginalState(enum.IntEnum):
    # No connection is accepted or refused.
    UNREACHABLE = enum.auto()
    # It may grant leases, or lead once it has a majority.
    RUNNING = enum.auto()
    # It does not run, or refuses to serve. It reads the claims before it serves again, unless another member leads.
    STOPPED = enum.auto()


class OriginalProbe:
    """`own_location` is that of the restored cluster, which the restore has found to be stopped."""

    def __init__(self, pool: RpcPool, own_location: Location) -> None:
        self._pool = pool
        self._own_location = own_location

    async def list_running(self, locations: Sequence[Location]) -> list[Location]:
        """Raises InvalidInputError if one of `locations` could not confirm a stop."""
        results = dict(
            zip(locations, await asyncio.gather(*map(self._fetch_unstopped_members, locations)), strict=True)
        )
        for states in results.values():
            if addresses := [address for address, state in states.items() if state is OriginalState.UNREACHABLE]:
                raise InvalidInputError(f"the original at {', '.join(addresses)} cannot be reached, so {STOP_ADVICE}")
        return [location for location, states in results.items() if states]

    async def wait_until_stopped(self, locations: Sequence[Location]) -> None:
        """Raises ConflictError after CONFIRMATION_TIMEOUT_SECONDS."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + CONFIRMATION_TIMEOUT_SECONDS
        for location in locations:
            while states := await self._fetch_unstopped_members(location):
                if loop.time() > deadline:
                    raise ConflictError(
                        f"the original at {', '.join(states)} has not confirmed its stop, which it does only"
                        f" once a controller has read the ledger archive. Until then {STOP_ADVICE}"
                    )
                await asyncio.sleep(POLL_SECONDS)

    async def _fetch_unstopped_members(self, location: Location) -> dict[str, OriginalState]:
        """Return the state of each member that is not STOPPED, by address."""
        is_own_location = location.members == self._own_location.members
        if is_own_location and not location.joining_members:
            return {}
        host_name, _, path = location.members[0].partition(":")
        members: Sequence[NodeConfig]
        if not path.startswith("/"):
            probed_members = location.joining_members + (() if is_own_location else location.members)
            addresses = (member.rpartition(":") for member in probed_members)
            members = [NodeConfig(host, host, int(base_port)) for host, _, base_port in addresses]
        else:
            if host_name != socket.gethostname():  # `expunge up` listens only on loopback.
                return {location.members[0]: OriginalState.UNREACHABLE}
            try:
                members = _list_local_members(Path(path))
            except (OSError, ExpungeError):
                return {location.members[0]: OriginalState.UNREACHABLE}
        states = await asyncio.gather(*map(self._fetch_member_state, members))
        return {
            f"{node.host}:{node.base_port}": state
            for node, state in zip(members, states, strict=True)
            if state is not OriginalState.STOPPED
        }

    async def _fetch_member_state(self, node: NodeConfig) -> OriginalState:
        grantor, controller = await asyncio.gather(_probe_port(node, "grantor"), _probe_port(node, "controller"))
        if grantor is not OriginalState.RUNNING:
            return min(grantor, controller)
        has_stopped = await self._is_controller_refusing(node) and not await self._may_grant(node)
        return OriginalState.STOPPED if has_stopped else OriginalState.RUNNING

    async def _is_controller_refusing(self, node: NodeConfig) -> bool:
        try:
            await self._pool.call(node.host, node.get_port("controller"), GetLedgerHead(), CALL_TIMEOUT_SECONDS)
        except ExpungeError as error:
            return isinstance(error, RolledBackError)
        return False

    async def _may_grant(self, node: NodeConfig) -> bool:
        """Ask for a lease as a predictor does. The first request only fetches the version that a grant needs."""
        predictor_id, version = f"restore-{token_hex(4)}", 0
        while True:
            request = RenewLease(predictor_id, version, version)
            try:
                reply = await self._pool.call(node.host, node.get_port("grantor"), request, CALL_TIMEOUT_SECONDS)
            except ExpungeError as error:
                return _UNINITIALIZED_MESSAGE not in str(error)
            if reply.granted_seconds or reply.min_version <= version:
                return reply.granted_seconds > 0
            version = reply.min_version


async def _probe_port(node: NodeConfig, service: Service) -> OriginalState:
    try:
        async with asyncio.timeout(CALL_TIMEOUT_SECONDS):
            _, writer = await asyncio.open_connection(node.host, node.get_port(service))
    except ConnectionRefusedError:
        return OriginalState.STOPPED
    except OSError:
        return OriginalState.UNREACHABLE
    writer.close()
    return OriginalState.RUNNING


def _list_local_members(data_directory: Path) -> Sequence[NodeConfig]:
    """Return the members of the cluster of `expunge up` in `data_directory`, or none if it does not run."""
    try:
        with open(data_directory / "lock", "rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except FileNotFoundError:
        return ()
    except BlockingIOError:
        if content := read_quorum_file(data_directory / QUORUM_FILE_NAME):
            return content.quorum.members
        stored = read_stored_cluster(data_directory)
        return stored.config.cluster.nodes[:MIN_QUORUM_SIZE] if stored else ()
    return ()
