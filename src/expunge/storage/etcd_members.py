"""The member list of managed etcd. After UnavailableError, a change may have been applied."""

from typing import NamedTuple

from aetcd import rpc

from expunge.storage.etcd_connection import EtcdConnection


class EtcdMemberRecord(NamedTuple):
    id: int
    peer_url: str
    is_learner: bool
    has_started: bool


async def list_etcd_members(connection: EtcdConnection) -> list[EtcdMemberRecord]:
    # etcd 3.4 answers from the member's own state, so the member must first have applied a new entry of the log.
    await connection.probe_cluster()
    request = rpc.MemberListRequest()
    reply = await connection.call_once(lambda member, timeout: member.cluster.MemberList(request, timeout=timeout))
    # A member publishes its client URLs through the log, once it runs.
    return [
        EtcdMemberRecord(item.ID, item.peerURLs[0], item.isLearner, bool(item.clientURLs)) for item in reply.members
    ]


async def add_etcd_member(connection: EtcdConnection, peer_url: str, is_learner: bool) -> None:
    request = rpc.MemberAddRequest(peerURLs=[peer_url], isLearner=is_learner)
    await connection.call_once(lambda member, timeout: member.cluster.MemberAdd(request, timeout=timeout))


async def promote_etcd_member(connection: EtcdConnection, member_id: int) -> None:
    """etcd refuses this until the learner has caught up with the leader's log."""
    request = rpc.MemberPromoteRequest(ID=member_id)
    await connection.call_once(lambda member, timeout: member.cluster.MemberPromote(request, timeout=timeout))


async def remove_etcd_member(connection: EtcdConnection, member_id: int) -> None:
    request = rpc.MemberRemoveRequest(ID=member_id)
    await connection.call_once(lambda member, timeout: member.cluster.MemberRemove(request, timeout=timeout))
