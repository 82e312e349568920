"""A replacement waits until its original has confirmed its stop."""

import contextlib
import socket

import pytest
from msgspec.structs import replace

from expunge.cluster.backup import original_stop
from expunge.cluster.backup.original_stop import OriginalProbe, OriginalState
from expunge.cluster.ports import reserve_ports
from expunge.config import NodeConfig, QuorumChange
from expunge.control.quorum.grantor import Grantor, RenewLease
from expunge.errors import (
    ClusterReplacedError,
    ConflictError,
    IdentityConflictError,
    InvalidInputError,
    NotLeaderError,
)
from expunge.identity.claims import Location
from expunge.protocol import GetLedgerHead, GrantorUpdate
from expunge.transport.rpc import RpcPool, RpcServer
from tests.identity.test_starts import start_with_erasure
from tests.support.disks import read_files
from tests.support.identities import Disks, write_old_archive

OWN_LOCATION = Location(("replacement",))


class FixedProbe(OriginalProbe):
    """`states` has that of each host that has not stopped."""

    def __init__(self, **states):
        super().__init__(None, OWN_LOCATION)
        self._states = states

    async def _fetch_member_state(self, node):
        return self._states.get(node.host, OriginalState.STOPPED)


@pytest.fixture(autouse=True)
def omit_confirmation_wait(monkeypatch):
    monkeypatch.setattr(original_stop, "CONFIRMATION_TIMEOUT_SECONDS", 0)


@pytest.mark.parametrize("unreachable_hosts", ["ab", "a", "c"])
@pytest.mark.parametrize("other_state", [OriginalState.STOPPED, OriginalState.RUNNING])
async def test_unreachable_member_is_refused_without_a_write(create_settings, tmp_path, unreachable_hosts, other_state):
    original, replacement = await start_with_erasure(create_settings("abc")), Disks(create_settings("xyz"))
    expected_files = read_files(tmp_path / "archive", "*/*/*/*")
    states = dict.fromkeys("abc", other_state) | dict.fromkeys(unreachable_hosts, OriginalState.UNREACHABLE)
    addresses = ", ".join(f"{host}:8700" for host in unreachable_hosts)
    with pytest.raises(InvalidInputError, match=f"at {addresses} cannot be reached.*--original-stopped"):
        await replacement.restore_backup(original, "replace", FixedProbe(**states))
    assert read_files(tmp_path / "archive", "*/*/*/*") == expected_files
    assert await replacement.restore_backup(original, "replace", FixedProbe()) == {"original"}


@pytest.mark.parametrize("running_host", "abc")
async def test_running_minority_must_confirm_its_stop(create_settings, running_host):
    """Its controller would lead without reading the claims as soon as a second member starts."""
    original, replacement = await start_with_erasure(create_settings("abc")), Disks(create_settings("xyz"))
    with pytest.raises(ConflictError, match=f"at {running_host}:8700 has not confirmed"):
        await replacement.restore_backup(original, "replace", FixedProbe(**{running_host: OriginalState.RUNNING}))


@pytest.mark.parametrize("replacement_hosts", ["xyz", "abc"])
async def test_node_that_was_joining_at_the_last_claim_must_confirm_its_stop(create_settings, replacement_hosts):
    settings = create_settings("abc")
    quorum = settings.quorum.create_next_generation(settings.quorum.members, QuorumChange("add", NodeConfig("d", "d")))
    original = await start_with_erasure(replace(settings, quorum=quorum))
    probe = FixedProbe(d=OriginalState.RUNNING)
    probe._own_location = Location(tuple(f"{host}:8700" for host in replacement_hosts))
    with pytest.raises(ConflictError, match="at d:8700 has not confirmed"):
        await Disks(create_settings(replacement_hosts)).restore_backup(original, "replace", probe)


@pytest.mark.parametrize("is_old", [False, True])
async def test_original_that_goes_on_is_refused_in_every_attempt(create_settings, is_old):
    settings, probe = create_settings("abc"), FixedProbe(a=OriginalState.RUNNING, b=OriginalState.RUNNING)
    original = await (write_old_archive(settings, "old", "original") if is_old else start_with_erasure(settings))
    for hosts in ("uvw", "xyz", "xyz"):
        with pytest.raises(ConflictError, match=r"at a:8700.*has not confirmed"):
            await Disks(create_settings(hosts)).restore_backup(original, "replace", probe)
    with pytest.raises(IdentityConflictError, match="has not confirmed"):
        await Disks(create_settings("xyz")).start_cluster()
    replacement = Disks(create_settings("xyz"))
    await replacement.restore_backup(original, "replace", FixedProbe())
    assert await replacement.start_cluster() == {"original"}


async def test_original_without_a_readable_archive_needs_the_declaration(create_settings, tmp_path):
    original = await start_with_erasure(create_settings("abc"))
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    replacement = Disks(create_settings("xyz", skips_archive_check=True))
    with pytest.raises(InvalidInputError, match="--original-stopped"):
        await replacement.restore_backup(original, "replace", FixedProbe())


async def test_directory_of_up_is_stopped_only_on_this_machine(tmp_path):
    probe = FixedProbe()
    assert await probe.list_running([Location((f"{socket.gethostname()}:{tmp_path}",))]) == []
    with pytest.raises(InvalidInputError, match="cannot be reached"):
        await probe.list_running([Location((f"other-machine:{tmp_path}",))])


@pytest.mark.parametrize(
    ("controller_error", "grantor_state", "is_running"),
    [
        (None, None, False),
        (None, "granting", True),
        (NotLeaderError, "suspended", True),
        (ClusterReplacedError, "granting", True),
        (ClusterReplacedError, "suspended", False),
        (ClusterReplacedError, "uninitialized", False),
    ],
)
async def test_member_confirms_with_its_controller_and_its_grantor(controller_error, grantor_state, is_running):
    grantor = Grantor("a", 5, 0)
    if grantor_state != "uninitialized":
        update = GrantorUpdate(1, 1, ("a",), 7, 7, countdown_seconds=1000, max_lease_seconds=5)
        grantor.apply_update(replace(grantor.create_poll(0), is_linearizable=True), 0, update, 0)
    if grantor_state == "suspended":
        grantor.suspend_grants()

    async def refuse_request(request):
        raise controller_error("refused")

    async def renew_lease(request):
        return grantor.renew_lease(request, 1)

    async with contextlib.AsyncExitStack() as stack:
        node = NodeConfig("a", base_port=reserve_ports(1, stack.enter_context(contextlib.ExitStack())))
        services = {"controller": controller_error, "grantor": grantor_state}
        for service in filter(services.get, services):
            server = RpcServer("token", None, {GetLedgerHead: refuse_request, RenewLease: renew_lease})
            await server.start(node.host, node.get_port(service))
            stack.push_async_callback(server.close)
        probe = OriginalProbe(await stack.enter_async_context(RpcPool("token", None)), OWN_LOCATION)
        location = Location((f"{node.host}:{node.base_port}",), 1)
        assert await probe.list_running([location]) == [location] * is_running
