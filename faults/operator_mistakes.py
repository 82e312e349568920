"""Directed faults: an operator's mistakes around restores, quorum changes, ensembles and rotation.

Each mistake must be refused, or else leave a cluster that the documented steps recover, with every promise intact.
"""

import asyncio
import contextlib
import itertools
import shutil
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path

from expunge.catalog import MAX_ENSEMBLE_COUNT
from expunge.cluster.credentials import read_secrets
from expunge.control.quorum.changes import MIN_MEMBER_COUNT
from expunge.errors import ConflictError, InvalidInputError, NotFoundError, UnavailableError
from faults.cluster import Node
from faults.commands import CommandError, run_command
from faults.ensemble_faults import replace_ensemble
from faults.history import Restore
from faults.injection import FaultKind, FaultMissedError, Injection, Target
from faults.layouts import LAYOUT_PREFIXES, create_ensemble_config
from faults.operator_actions import lose_disks, lose_ledger, lose_metadata, restore_cluster, roll_back_cluster
from faults.quorum_faults import change_membership, change_quorum
from faults.restore import create_backup, run_restore, stop_cluster
from faults.workload import RecoveryError

_REFUSAL_SECONDS = 20
_RECOVERIES = {
    "restore": restore_cluster,
    "lost ledger": lose_ledger,
    "lost metadata": lose_metadata,
    "lost disks": partial(lose_disks, 1),
    "rollback": roll_back_cluster,
}


async def _expect_refusal(description: str, operation: Awaitable[object], *error_types: type[Exception]) -> str:
    try:
        await operation
    except error_types as error:
        if "Traceback" not in str(error):
            return str(error)
        raise
    raise RecoveryError(f"{description} was not refused")


def _restore_from_disks(target: Target, node: Node, *flags: str) -> Awaitable[dict]:
    arguments = ["--config", target.cluster.config_path, "--data-directory", node.disk_directory]
    return run_command(["restore", "--from-disks", *arguments, *flags], {})


async def _restart_node(target: Target, node: Node, *flags: str) -> None:
    await node.stop()
    target.cluster.start_nodes([node], *flags)


async def _wait_until_ready(target: Target) -> None:
    await target.workload.wait_for("readiness", target.cluster.wait_until_ready())


@asynccontextmanager
async def restore_running_cluster(target: Target) -> AsyncIterator[str]:
    """The operator has restarted only one node with --restore, or none, and passes every flag that accepts a loss."""
    if is_restarted := target.generator.random() < 0.7:
        await _restart_node(target, target.node, "--restore")
    command = _restore_from_disks(target, target.node, "--allow-lost-ledger", "--discard-unread")
    yield await _expect_refusal("a restore of a running cluster", command, CommandError)
    if is_restarted:
        await _restart_node(target, target.node)


@asynccontextmanager
async def restore_twice_at_once(target: Target) -> AsyncIterator[str]:
    """Two operators run the restore on two machines. If neither succeeds, one repeats it."""
    cluster = target.cluster

    async def restore_after_delay(node: Node, delay_seconds: float) -> str:
        await asyncio.sleep(delay_seconds)
        try:
            await _restore_from_disks(target, node)
        except CommandError as error:
            return str(error)
        return "succeeded"

    async with stop_cluster(target, Restore()):
        cluster.start_nodes(cluster.nodes, "--restore")
        await cluster.wait_until_listening("store")
        outcomes = await asyncio.gather(*map(restore_after_delay, cluster.nodes, [0, target.generator.uniform(0, 2)]))
        if "succeeded" not in outcomes:
            await run_restore(target, "--from-disks")
        await asyncio.gather(*(node.stop() for node in cluster.nodes))
        for node in cluster.nodes:
            node.forget_other_disks()
    yield str(outcomes)


@asynccontextmanager
async def unmount_archive(target: Target) -> AsyncIterator[str]:
    """The archive's mount point is an empty directory for a while, and the leader's node restarts meanwhile."""
    cluster, directory = target.cluster, target.cluster.run_directory / "ledger-archive"
    if cluster.bucket:
        raise FaultMissedError
    mounted_directory = directory.rename(directory.with_suffix(".mounted"))
    directory.mkdir(exist_ok=True)
    await asyncio.sleep(3)
    await _restart_node(target, target.get_leader_node())
    await _wait_until_ready(target)
    yield ""
    directory.rename(directory.with_suffix(f".hidden-{time.monotonic_ns()}"))
    mounted_directory.rename(directory)
    async with roll_back_cluster(target):
        pass


@asynccontextmanager
async def misuse_quorum(target: Target) -> AsyncIterator[str]:
    """Every member is removed at once, a stopped node is added, and then every node is added at once."""
    cluster, sdk = target.cluster, target.workload.clients.sdk

    async def remove_member(node: Node) -> None:
        with contextlib.suppress(InvalidInputError):
            await sdk.remove_quorum_member(node.name)

    await _expect_refusal("the addition of an unknown node", sdk.add_quorum_member("node-x"), NotFoundError)
    await asyncio.gather(*map(remove_member, target.generator.sample(cluster.nodes, len(cluster.nodes))))
    if len(members := cluster.list_quorum_nodes()) != MIN_MEMBER_COUNT:
        raise RecoveryError(f"concurrent removals left the members {[node.name for node in members]}")
    stopped_node = next(node for node in cluster.nodes if node not in members)
    await stopped_node.stop()
    await _expect_refusal("the addition of a stopped node", sdk.add_quorum_member(stopped_node.name), InvalidInputError)
    cluster.start_nodes([stopped_node])
    yield str([node.name for node in members])
    await asyncio.gather(*(change_membership(target, node, is_added=True) for node in cluster.nodes))


@asynccontextmanager
async def recover_during_quorum_change(target: Target) -> AsyncIterator[str]:
    """Every node stops within a change of the quorum, and the operator restores the cluster."""
    is_added = target.node not in target.cluster.list_quorum_nodes()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(change_membership(target, target.node, is_added))
        await asyncio.sleep(target.generator.uniform(0, 5 if is_added else 1.5))
        async with restore_cluster(target) as detail:
            pass
    yield f"{target.node.name} {'joins' if is_added else 'leaves'}, {detail}"


@asynccontextmanager
async def recover_across_change(change: Injection, target: Target) -> AsyncIterator[str]:
    """The snapshot or the backup from which the operator recovers precedes `change`."""
    name = target.generator.choice(list(_RECOVERIES))
    has_snapshot = name in ("lost ledger", "lost metadata", "rollback")
    # Old etcd directories beside that of a new member are a loss of etcd's majority, which `lose_disks` covers.
    has_snapshot &= (name, change) != ("lost metadata", change_quorum)

    async def apply_change() -> None:
        async with change(target):
            pass
        await _wait_until_ready(target)

    if not has_snapshot:
        await create_backup(target)
        await apply_change()
    async with _RECOVERIES[name](target._replace(after_snapshot=apply_change if has_snapshot else None)) as detail:
        yield f"{name}, {detail}"


@asynccontextmanager
async def misuse_ensembles(target: Target) -> AsyncIterator[str]:
    """Builds up to the limit, a recovery within them, and concurrent promotions and deletions."""
    sdk, generator = target.workload.clients.sdk, target.generator
    status = await sdk.get_status()
    await _expect_refusal("the deletion of the promoted ensemble", sdk.delete_ensemble(status.ensemble), ConflictError)
    for index in range(len(await sdk.list_ensembles()), MAX_ENSEMBLE_COUNT + 1):
        name = f"{generator.choice(LAYOUT_PREFIXES)}-{status.version}-{index}"
        creation = sdk.create_ensemble(name, create_ensemble_config(target.cluster.config, name))
        await (creation if index < MAX_ENSEMBLE_COUNT else _expect_refusal("a fifth ensemble", creation, ConflictError))
    await asyncio.sleep(generator.uniform(0, 2))
    if recovery_name := generator.choice([*_RECOVERIES, "", ""]):
        async with _RECOVERIES[recovery_name](target):
            pass

    async def repeat_request(send: Callable[[str], Awaitable[object]], max_delay_seconds: float) -> None:
        while len(ensembles := await sdk.list_ensembles()) > 1:
            await asyncio.sleep(generator.uniform(0, max_delay_seconds))
            with contextlib.suppress(ConflictError, NotFoundError, UnavailableError):
                await send(generator.choice(ensembles).name)

    # A refused promotion takes 30 s, so the deletions have a client of their own.
    clients = [repeat_request(sdk.delete_ensemble, 6), *(repeat_request(sdk.promote_ensemble, 1) for _ in range(2))]
    await target.workload.wait_for("the deletion of the ensembles", asyncio.gather(*clients))
    await target.workload.record_listing()
    yield recovery_name


@asynccontextmanager
async def rotate_secrets(target: Target) -> AsyncIterator[str]:
    """Rotates internal_token. The operator may leave one node out, running or stopped, until the last step is done."""
    cluster, variant = target.cluster, target.generator.choice(["restarted", "forgotten", "stopped"])
    if variant != "restarted" and len(cluster.list_quorum_nodes()) < 5:
        variant = "restarted"  # Of three members, a starting one waits for both peers.
    if variant == "stopped":
        await target.node.stop()
    nodes = [node for node in cluster.nodes if node is not target.node or variant == "restarted"]
    path = cluster.run_directory / "secrets.json"
    if variant == "forgotten":
        await _give_own_secrets_file(target, path)
    await _expect_refusal("`retire` before `switch`", _run_rotation_steps(target, ["add", "retire"]), CommandError)
    for step, node in itertools.product(["add", "switch", "retire"], nodes):
        if node is nodes[0]:
            await _run_rotation_steps(target, [step])
            cluster.secrets = read_secrets(path)
        await _restart_node(target, node)
        if step == "switch" and variant == "forgotten" and target.node is target.get_leader_node():
            # `node` and the leader are two steps apart. The manual says to restart the one that is behind.
            await asyncio.sleep(_REFUSAL_SECONDS)
            await _restart_node(target, target.node)
        await target.workload.wait_for(f"{node.name} after `{step}`", cluster.wait_until_ready(nodes))
    yield f"{target.node.name} {variant}"
    if variant != "restarted":
        await _restart_node(target, target.node)


async def _give_own_secrets_file(target: Target, path: Path) -> None:
    """A running node reloads its file, so it misses a step only if it has a copy. Its next start reads `path`."""
    cluster = target.cluster
    shutil.copy(path, path.with_name("forgotten-secrets.json"))
    config_path = cluster.config_path.with_name("forgotten.toml")
    config_path.write_text(cluster.config_path.read_text().replace('"secrets.json"', '"forgotten-secrets.json"'))
    target.node.set_config_path(config_path)
    await _restart_node(target, target.node)
    target.node.set_config_path(cluster.config_path)
    await _wait_until_ready(target)


async def _run_rotation_steps(target: Target, steps: list[str]) -> None:
    path = target.cluster.run_directory / "secrets.json"
    for step in steps:
        await run_command(["rotate-secrets", step, "internal_token", "--file", path], {})


_define_kind = partial(FaultKind, weight=1, lease_counts=(0, 0), is_exclusive=True, needs_peers=True)

MISTAKE_KINDS = {
    "restore_running_cluster": _define_kind(restore_running_cluster),
    "restore_twice_at_once": _define_kind(restore_twice_at_once),
    "unmount_archive": _define_kind(unmount_archive),
    "misuse_quorum": _define_kind(misuse_quorum, min_node_count=4),
    "recover_during_quorum_change": _define_kind(recover_during_quorum_change, min_node_count=4),
    "recover_across_quorum_change": _define_kind(partial(recover_across_change, change_quorum), min_node_count=4),
    "misuse_ensembles": _define_kind(misuse_ensembles),
    "recover_across_promotion": _define_kind(partial(recover_across_change, replace_ensemble)),
    "rotate_secrets": _define_kind(rotate_secrets),
    "recover_across_rotation": _define_kind(partial(recover_across_change, rotate_secrets)),
}
