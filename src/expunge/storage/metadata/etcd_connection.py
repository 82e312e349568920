"""Calls to an etcd cluster that stay quick when a member is dead, frozen or cut off.

A frozen member accepts requests and never answers, and a follower drops proposals that it forwards to a frozen leader.
So an idempotent call is hedged over the members, and any other call has a short deadline.
"""

import asyncio
import functools
import itertools
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, Literal
from urllib.parse import urlsplit

import grpc
from aetcd import rpc

from expunge.config import NodeConfig, ProcessSettings, Secrets, TlsConfig
from expunge.errors import UnavailableError
from expunge.storage.quorum_view import open_quorum_view
from expunge.transport.certificates import CertificateAuthority, Credentials
from expunge.transport.quorum import gather_replies
from expunge.transport.secrets_file import watch_accepted_tokens, watch_secrets
from expunge.transport.tls_identity import watch_identity

HEDGED_TIMEOUT_SECONDS = 3.0
MIN_HEDGE_DELAY_SECONDS = 0.02
MAX_HEDGE_DELAY_SECONDS = 0.15
MIN_WRITE_TIMEOUT_SECONDS = 1.0
MAX_WRITE_TIMEOUT_SECONDS = 4.0
PREFERRED_PROBE_INTERVAL_SECONDS = 2.0
_CHANNEL_OPTIONS = (
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_channelz", 0),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.max_receive_message_length", -1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 500),
    # Despite its name, this is the timeout of one connection attempt.
    ("grpc.min_reconnect_backoff_ms", 2000),
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 5000),
)


class EtcdMember:
    """The channel to one member."""

    def __init__(self, url: str, credentials: Credentials | None) -> None:
        parts = urlsplit(url)
        if parts.scheme == "https":
            tls_arguments = (
                (credentials.ca_certificate, credentials.key, credentials.certificate) if credentials else ()
            )
            channel_credentials = grpc.ssl_channel_credentials(*tls_arguments)
            self.channel = grpc.aio.secure_channel(parts.netloc, channel_credentials, _CHANNEL_OPTIONS)
        else:
            self.channel = grpc.aio.insecure_channel(parts.netloc, _CHANNEL_OPTIONS)
        self.url = url
        self.credentials = credentials
        self.kv = rpc.KVStub(self.channel)
        self.cluster = rpc.ClusterStub(self.channel)
        self.maintenance = rpc.MaintenanceStub(self.channel)


# Starts one gRPC call on the member, with the given timeout in seconds.
EtcdCall = Callable[[EtcdMember, float], Awaitable[Any]]


def create_consensus_read(range_requests: Sequence[Any]) -> EtcdCall:
    """Return a call that runs `range_requests`, at least one, at a new position of the Raft log.

    etcd can answer a read-only request from stale state after a pause. A deletion in the failure branch, which never
    runs because there is no comparison, makes etcd propose the transaction as a write. It adds no revision.
    """
    deletion = rpc.RequestOp(request_delete_range=rpc.DeleteRangeRequest(key=range_requests[0].key))
    operations = [rpc.RequestOp(request_range=range_request) for range_request in range_requests]
    request = rpc.TxnRequest(success=operations, failure=[deletion])
    return lambda member, timeout_seconds: member.kv.Txn(request, timeout=timeout_seconds)


class EtcdConnection:
    """Sends each call to the member that answered last, and returns to the first member when that is healthy."""

    def __init__(
        self,
        list_urls: Callable[[], Sequence[str]],
        credentials: Credentials | Callable[[], Credentials] | None,
        probe_key: bytes = b"\0",
    ) -> None:
        """`list_urls` returns the current members, in the order of preference."""
        self.list_urls = list_urls
        self._credentials = credentials
        self._probe = create_consensus_read([rpc.RangeRequest(key=probe_key)])
        self._read_request = rpc.RangeRequest(key=probe_key)
        self._members: dict[str, EtcdMember] = {}
        self._current_url = ""
        self._is_current_healthy = False
        self._write_timeout_seconds = MIN_WRITE_TIMEOUT_SECONDS
        self._mean_latency_seconds = 0.0
        self._preferred_probe: asyncio.Task[None] | None = None

    def connect_to_member(self, url: str) -> "EtcdConnection":
        """Return a lazy connection that calls only the member at `url`."""
        return EtcdConnection(lambda: [url], self._credentials, self._read_request.key)

    async def call_hedged(self, call: EtcdCall) -> Any:
        """Return the first reply to the idempotent `call`, which is repeated on the next member while none arrives."""
        deadline = time.monotonic() + HEDGED_TIMEOUT_SECONDS
        # The delay follows the usual latency, so that a slow cluster does not get every request twice.
        delay_seconds = min(max(MIN_HEDGE_DELAY_SECONDS, 4 * self._mean_latency_seconds), MAX_HEDGE_DELAY_SECONDS)
        attempts: dict[asyncio.Task[Any], tuple[str, float]] = {}
        errors: dict[str, str] = {}
        urls = self._list_urls_from_current()
        next_urls = itertools.cycle(urls)
        try:
            while (now := time.monotonic()) < deadline:
                url = next(next_urls)
                attempts[asyncio.create_task(self._call_member(url, call, deadline - now))] = (url, now)
                finished, _ = await asyncio.wait(attempts, timeout=delay_seconds, return_when=asyncio.FIRST_COMPLETED)
                for task in finished:
                    url, start_time = attempts.pop(task)
                    if not isinstance(reply := task.result(), UnavailableError):
                        self._mean_latency_seconds += (time.monotonic() - start_time - self._mean_latency_seconds) / 16
                        self._select_member(url)
                        return reply
                    errors[url] = str(reply)
                if finished and len(errors) == len(urls):
                    await asyncio.sleep(delay_seconds)
                delay_seconds = min(2 * delay_seconds, MAX_HEDGE_DELAY_SECONDS)
        finally:
            for task in attempts:
                task.cancel()
        self._is_current_healthy = False
        raise UnavailableError(f"no etcd member answered: {HEDGED_TIMEOUT_SECONDS=}; {'; '.join(errors.values())}")

    async def call_once(self, call: EtcdCall) -> Any:
        """Send `call` to one member. After UnavailableError it may have been applied."""
        channel = self._get_member(self._list_urls_from_current()[0]).channel
        if channel.get_state() != grpc.ChannelConnectivity.READY or not self._is_current_healthy:
            await self.probe_cluster()
        url, *other_urls = self._list_urls_from_current()
        reply = await self._call_member(url, call, self._write_timeout_seconds)
        if isinstance(reply, UnavailableError):
            self._current_url = other_urls[0] if other_urls else url
            self._is_current_healthy = False
            # The timeout grows, so that a cluster with slow disks still commits.
            self._write_timeout_seconds = min(2 * self._write_timeout_seconds, MAX_WRITE_TIMEOUT_SECONDS)
            raise reply
        self._write_timeout_seconds = max(0.9 * self._write_timeout_seconds, MIN_WRITE_TIMEOUT_SECONDS)
        self._select_member(url)
        return reply

    async def probe_cluster(self) -> None:
        """Select a member that has caught up and belongs to a quorum, or raise UnavailableError."""
        await self.call_hedged(self._probe)

    async def call_each_member(self, call: EtcdCall, timeout_seconds: float) -> dict[str, Any]:
        """Return the reply of each member that answers, by its URL."""

        async def call_member(url: str) -> Any:
            if isinstance(reply := await self._call_member(url, call, timeout_seconds), UnavailableError):
                raise reply
            return reply

        return await gather_replies(call_member, self.list_urls())

    async def probe_member(self, url: str, timeout_seconds: float) -> None:
        """Raise UnavailableError unless the member at `url` has caught up and belongs to a quorum.

        Only the health uses this, so an ordinary linearizable read suffices, which writes nothing to etcd's disks.
        """
        reply = await self._call_member(
            url, lambda member, timeout: member.kv.Range(self._read_request, timeout=timeout), timeout_seconds
        )
        if isinstance(reply, UnavailableError):
            raise reply

    async def close(self) -> None:
        if self._preferred_probe:
            self._preferred_probe.cancel()
        for member in self._members.values():
            await member.channel.close()

    def _list_urls_from_current(self) -> list[str]:
        urls = list(self.list_urls())
        if self._current_url not in urls:
            self._current_url, self._is_current_healthy = urls[0], False
        index = urls.index(self._current_url)
        return urls[index:] + urls[:index]

    def _get_member(self, url: str) -> EtcdMember:
        """A replaced channel closes when its last call has ended and it is collected."""
        credentials = self._credentials() if callable(self._credentials) else self._credentials
        if url not in self._members or self._members[url].credentials != credentials:
            self._members[url] = EtcdMember(url, credentials)
        return self._members[url]

    async def _call_member(self, url: str, call: EtcdCall, timeout_seconds: float) -> Any:
        """Return the reply or an UnavailableError, so that an abandoned attempt leaves no unread exception."""
        try:
            return await call(self._get_member(url), timeout_seconds)
        except grpc.aio.AioRpcError as error:
            return UnavailableError(f"etcd at {url}: {error.code().name}: {error.details()}")

    def _select_member(self, url: str) -> None:
        self._current_url = url
        self._is_current_healthy = True
        if self._preferred_probe is None and url != self.list_urls()[0]:
            self._preferred_probe = asyncio.create_task(self._probe_preferred_member())

    async def _probe_preferred_member(self) -> None:
        await asyncio.sleep(PREFERRED_PROBE_INTERVAL_SECONDS)
        url = self.list_urls()[0]
        if not isinstance(await self._call_member(url, self._probe, MAX_HEDGE_DELAY_SECONDS), UnavailableError):
            self._current_url = url
        self._preferred_probe = None


def get_managed_url(node: NodeConfig, service: Literal["etcd", "etcd_peer"] = "etcd", host: str | None = None) -> str:
    """Return a URL of the managed member on `node`, which always uses mutual TLS."""
    host = host or node.host
    port = node.get_port(service)
    return f"https://[{host}]:{port}" if ":" in host else f"https://{host}:{port}"


def issue_managed_credentials(node: NodeConfig, secrets: Secrets) -> Credentials:
    """Return credentials for managed members, which accept only holders of the cluster's `internal_token`."""
    return _issue_credentials(node, *secrets.list_accepted_values("internal_token"))


def _issue_credentials(node: NodeConfig, *tokens: str) -> Credentials:
    credentials = [CertificateAuthority(token).issue_credentials(node.name, [node.host]) for token in tokens]
    # The current token signs the certificate. During a rotation, a peer's may be signed by the other token.
    return credentials[0]._replace(ca_certificate=b"".join(item.ca_certificate for item in credentials))


def watch_managed_credentials(settings: ProcessSettings) -> Callable[[], Credentials]:
    """A change of another token keeps the credentials, and so the channels."""
    list_tokens = watch_accepted_tokens(watch_secrets(settings))
    issue_credentials = functools.lru_cache(maxsize=1)(functools.partial(_issue_credentials, settings.node))
    return lambda: issue_credentials(*list_tokens())


def watch_credentials(tls: TlsConfig) -> Callable[[], Credentials]:
    return watch_identity(tls).derive_value(lambda identity: identity.credentials)


def connect_to_etcd(settings: ProcessSettings) -> EtcdConnection:
    """Return a lazy connection that prefers the member on `settings.node`. Other nodes spread over the members."""
    cluster, node = settings.config.cluster, settings.node
    probe_key = cluster.etcd_prefix.encode() or b"\0"

    def order_urls(urls: Sequence[str]) -> list[str]:
        own_url = get_managed_url(node)
        index = urls.index(own_url) if own_url in urls else cluster.nodes.index(node) % len(urls)
        return [*urls[index:], *urls[:index]]

    if cluster.etcd_endpoints:
        urls = order_urls(cluster.etcd_endpoints)
        return EtcdConnection(
            lambda: urls, watch_credentials(cluster.etcd_tls) if cluster.etcd_tls else None, probe_key
        )

    @functools.lru_cache(maxsize=1)
    def list_managed_urls(members: tuple[NodeConfig, ...]) -> list[str]:
        return order_urls([get_managed_url(member) for member in members])

    view, credentials = open_quorum_view(settings), watch_managed_credentials(settings)
    return EtcdConnection(lambda: list_managed_urls(view.get_quorum().members), credentials, probe_key)
