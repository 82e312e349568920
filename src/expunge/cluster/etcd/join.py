"""Registers a node as a new, empty member of managed etcd, in place of any earlier member at its address.

Only a quorum of the other members can commit the removal, and they then hold every committed write, so the node can
delete its old data without a loss.
"""

import asyncio
from collections.abc import Mapping

import msgspec

from expunge.cluster.etcd.version import check_joining_version, parse_etcd_version, read_etcd_version
from expunge.cluster.quorum_synchronizer import QuorumSynchronizer
from expunge.config import ProcessSettings, Quorum, QuorumChange
from expunge.errors import UnavailableError
from expunge.services.address_check import find_start_ids
from expunge.storage.metadata.etcd_connection import EtcdConnection, get_managed_url
from expunge.storage.metadata.etcd_members import (
    EtcdMemberRecord,
    add_etcd_member,
    list_etcd_members,
    read_etcd_versions,
    remove_etcd_member,
)
from expunge.storage.metadata.etcd_metadata import EtcdMetadataStore
from expunge.storage.quorum_view import QUORUM_KEY
from expunge.transport.rpc import RpcPool


def select_joining_members(
    member_lists: Mapping[str, list[EtcdMemberRecord]], peer_url: str
) -> list[EtcdMemberRecord] | None:
    """Return the list with which the empty member at `peer_url` can start, or None if no peer has it registered.

    etcd takes its identity from the first peer that answers, in the order of their URLs, and exits if that list lacks
    it. So this raises UnavailableError until that peer has applied the registration.
    """
    if not member_lists:
        raise UnavailableError("no etcd member answers")
    current_urls = [
        url
        for url, members in member_lists.items()
        if any(member.peer_url == peer_url and not member.has_started for member in members)
    ]
    if current_urls and min(member_lists) not in current_urls:
        raise UnavailableError(f"the etcd member at {min(member_lists)} has not yet applied this member's addition")
    return member_lists[min(member_lists)] if current_urls else None


async def check_address_is_own(settings: ProcessSettings, quorum: Quorum, pool: RpcPool) -> None:
    """A replaced machine that returns would expel its successor."""
    if await find_start_ids(settings, quorum, pool) - {settings.start_id}:
        raise UnavailableError(f"its peers reach another machine at {settings.node.host}: stop the replaced one")


async def register_empty_member(
    settings: ProcessSettings, synchronizer: QuorumSynchronizer, peers: EtcdConnection
) -> None:
    """Raise InvalidInputError, before any change, if this etcd cannot join. After UnavailableError, call it again."""
    # A node that was removed while it was down must not add itself again.
    store = EtcdMetadataStore(peers, settings.config.cluster.etcd_prefix, is_managed=True)
    if data := (await store.read([QUORUM_KEY]))[0]:
        await synchronizer.adopt_quorum(msgspec.json.decode(data, type=Quorum))
    is_voter = settings.node in synchronizer.quorum.members
    if not is_voter and synchronizer.quorum.change != QuorumChange("add", settings.node):
        raise UnavailableError(f"{settings.node.name} is not a member of the quorum")

    if not (versions := await read_etcd_versions(peers)):
        raise UnavailableError("no etcd member has reported its version")
    version = await asyncio.to_thread(read_etcd_version)
    check_joining_version(version, list(map(parse_etcd_version, versions)))

    await check_address_is_own(settings, synchronizer.quorum, synchronizer.pool)
    peer_url = get_managed_url(settings.node, "etcd_peer")
    for member in await list_etcd_members(peers):
        if member.peer_url == peer_url:
            await remove_etcd_member(peers, member.id)
    await add_etcd_member(peers, peer_url, is_learner=not is_voter)
