"""The member list of managed etcd. After UnavailableError, a change may have been applied."""

import re
from typing import Any, NamedTuple

from aetcd import rpc

from expunge.storage.metadata.etcd_connection import EtcdConnection, EtcdMember

# 3.5.1 to 3.5.19 store a promoted member as a learner, which 3.6 then believes (etcd-io/etcd#19557).
_LOST_PROMOTION_VERSION_PATTERN = re.compile(r"3\.5\.([1-9]|1\d)\b")
_MEMBER_TIMEOUT_SECONDS = 1


class EtcdMemberRecord(NamedTuple):
    id: int
    peer_url: str
    is_learner: bool
    has_started: bool


async def list_etcd_members(connection: EtcdConnection) -> list[EtcdMemberRecord]:
    # etcd 3.4 answers from the member's own state, so the member must first have applied a new entry of the log.
    await connection.probe_cluster()
    return _decode_members(await connection.call_once(_call_member_list))


async def fetch_member_lists(connection: EtcdConnection) -> dict[str, list[EtcdMemberRecord]]:
    """Return, by URL, the own list of each member that answers. It may be outdated, but needs no quorum."""
    replies = await connection.call_each_member(_call_member_list, _MEMBER_TIMEOUT_SECONDS)
    return {url: _decode_members(reply) for url, reply in replies.items()}


def _call_member_list(member: EtcdMember, timeout_seconds: float) -> Any:
    return member.cluster.MemberList(rpc.MemberListRequest(), timeout=timeout_seconds)


def _decode_members(reply: Any) -> list[EtcdMemberRecord]:
    # A member publishes its client URLs through the log, once it runs.
    return [
        EtcdMemberRecord(item.ID, item.peerURLs[0], item.isLearner, bool(item.clientURLs)) for item in reply.members
    ]


async def add_etcd_member(connection: EtcdConnection, peer_url: str, is_learner: bool) -> None:
    request = rpc.MemberAddRequest(peerURLs=[peer_url], isLearner=is_learner)
    await connection.call_once(lambda member, timeout: member.cluster.MemberAdd(request, timeout=timeout))


async def read_etcd_versions(connection: EtcdConnection) -> list[str]:
    """Return the versions of the members that answer."""
    replies = await connection.call_each_member(
        lambda member, timeout: member.maintenance.Status(rpc.StatusRequest(), timeout=timeout), _MEMBER_TIMEOUT_SECONDS
    )
    return [str(reply.version) for reply in replies.values()]


async def can_store_promotion(connection: EtcdConnection) -> bool:
    versions = await read_etcd_versions(connection)
    return bool(versions) and not any(map(_LOST_PROMOTION_VERSION_PATTERN.match, versions))


async def promote_etcd_member(connection: EtcdConnection, member_id: int) -> None:
    """etcd refuses this until the learner has caught up with the leader's log."""
    request = rpc.MemberPromoteRequest(ID=member_id)
    await connection.call_once(lambda member, timeout: member.cluster.MemberPromote(request, timeout=timeout))


async def remove_etcd_member(connection: EtcdConnection, member_id: int) -> None:
    request = rpc.MemberRemoveRequest(ID=member_id)
    await connection.call_once(lambda member, timeout: member.cluster.MemberRemove(request, timeout=timeout))
