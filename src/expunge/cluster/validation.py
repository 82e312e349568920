"""Checks that run before any process starts, so that a mistake gets one clear error."""

import errno
import itertools
import socket
import time
from collections.abc import Sequence
from typing import get_args
from urllib.parse import SplitResult, urlsplit

from expunge.cluster.addresses import list_seed_nodes, parse_ip_address
from expunge.cluster.etcd.version import read_etcd_version
from expunge.cluster.files import RELEASE_TIMEOUT_SECONDS
from expunge.cluster.ports import find_bind_error, list_services
from expunge.config import (
    MIN_QUORUM_SIZE,
    S3_CREDENTIAL_SOURCES,
    ClusterConfig,
    NodeConfig,
    ProcessSettings,
    S3Config,
    Service,
    TlsConfig,
)
from expunge.errors import InvalidInputError, UnavailableError
from expunge.transport.tls_identity import load_identity


def _parse_url(url: str, setting_name: str) -> SplitResult:
    try:
        return urlsplit(url)
    except ValueError as error:
        raise InvalidInputError(f"{setting_name}: {url!r}: {error}") from None


def check_cluster_config(cluster: ClusterConfig) -> None:
    for node, other_node in itertools.combinations(cluster.nodes, 2):
        if node.name == other_node.name:
            raise InvalidInputError(f"[cluster] nodes has the name {node.name} twice")
        if node.host == other_node.host and abs(node.base_port - other_node.base_port) < len(get_args(Service)):
            raise InvalidInputError(f"the ports of {node.name} and {other_node.name} overlap: change a base_port")
    seeds = list_seed_nodes(cluster)
    if seeds and not MIN_QUORUM_SIZE <= len(set(seeds)) == len(seeds):
        raise InvalidInputError(f"[cluster] seeds needs {MIN_QUORUM_SIZE} or more addresses, and each only once")
    if cluster.quorum_size and cluster.quorum_size > (node_count := len(seeds or cluster.nodes)):
        raise InvalidInputError(
            f"[cluster] quorum_size = {cluster.quorum_size} needs that many nodes, and there are {node_count}"
        )
    plaintext_hosts = [] if cluster.tls else [node.host for node in (*cluster.nodes, *seeds)]
    for section, s3 in (("s3", cluster.s3), ("ledger_archive", cluster.ledger_archive)):
        if not isinstance(s3, S3Config):
            continue
        plaintext_hosts += check_s3_config(f"cluster.{section}", s3)
    for endpoint in cluster.etcd_endpoints:
        parts = _parse_url(endpoint, "[cluster] etcd_endpoints")
        if parts.scheme not in ("http", "https") or not parts.hostname or not endpoint.rstrip("/")[-1].isdigit():
            raise InvalidInputError(f"[cluster] etcd_endpoints: {endpoint!r} is not of the form https://HOST:PORT")
        if parts.scheme == "http":
            plaintext_hosts.append(parts.hostname)
    check_plaintext_hosts(cluster, plaintext_hosts)
    if cluster.etcd_endpoints and cluster.metadata != "etcd":
        raise InvalidInputError('[cluster] etcd_endpoints needs metadata = "etcd"')
    if cluster.etcd_tls and not cluster.etcd_endpoints:
        raise InvalidInputError("[cluster.etcd_tls] needs etcd_endpoints; managed members create their certificates")
    if (cluster.object_store == "s3") != (cluster.s3 is not None):
        raise InvalidInputError('[cluster] object_store = "s3" and [cluster.s3] must be set together')
    for section, tls in (("tls", cluster.tls), ("etcd_tls", cluster.etcd_tls)):
        if tls:
            _check_tls_files(section, tls)


def find_exposed_host(plaintext_hosts: Sequence[str]) -> str | None:
    return next((host for host in plaintext_hosts if not _is_loopback(host)), None)


def check_plaintext_hosts(cluster: ClusterConfig, plaintext_hosts: Sequence[str]) -> None:
    if (exposed_host := find_exposed_host(plaintext_hosts)) is not None and not cluster.allow_plaintext:
        raise InvalidInputError(
            f"traffic to {exposed_host} would carry tokens and records without TLS: set [cluster.tls] "
            "(see `expunge init-certificates`) and use https for etcd_endpoints and the [cluster.s3] endpoint, "
            "or set [cluster] allow_plaintext = true"
        )


def check_s3_config(table_name: str, config: S3Config) -> list[str]:
    """Return the endpoint's host if it is reached without TLS."""
    names = tuple(name for source in S3_CREDENTIAL_SOURCES for name in source if getattr(config, name))
    if names not in S3_CREDENTIAL_SOURCES:
        sources = "; or ".join(" and ".join(source) for source in S3_CREDENTIAL_SOURCES)
        raise InvalidInputError(f"[{table_name}] needs exactly one source of credentials: {sources}")
    for name in (*names, "region"):
        if not getattr(config, name).isprintable():
            raise InvalidInputError(f"[{table_name}] {name} has a control character, such as a line break")
    if not config.bucket or "/" in config.bucket:
        raise InvalidInputError(f"[{table_name}] bucket: {config.bucket!r} is not a name; put a path in prefix")
    if not config.prefix.isprintable() or {".", ".."} & set(config.prefix.split("/")):
        raise InvalidInputError(f"[{table_name}] prefix: {config.prefix!r} has a control character, . or ..")
    parts = _parse_url(config.endpoint, f"[{table_name}] endpoint")
    if parts.scheme not in ("http", "https") or not parts.hostname:
        raise InvalidInputError(f"[{table_name}] endpoint: {config.endpoint!r} is not of the form https://HOST")
    return [parts.hostname] if parts.scheme == "http" else []


def check_machine(processes: Sequence[ProcessSettings]) -> None:
    """Raise InvalidInputError if this machine lacks a program or a port that `processes` need."""
    if any(process.role == "etcd" for process in processes):
        read_etcd_version()
    if processes:
        check_host_address(processes[0].node, processes[0].config.cluster.nodes)
    deadline = time.monotonic() + RELEASE_TIMEOUT_SECONDS
    for process in processes:
        for service in list_services(process):
            host, port = process.get_listen_host(), process.node.get_port(service)
            while error := find_bind_error(host, port):
                if error.errno != errno.EADDRINUSE or time.monotonic() > deadline:
                    raise InvalidInputError(
                        f"the {service} of {process.node.name} cannot listen on {host}:{port}: {error.strerror}; "
                        "free the port, or change --base-port or the node's host and base_port"
                    )
                time.sleep(0.05)


def check_own_address(host: str, listen_host: str) -> None:
    """Raise UnavailableError while DNS lacks the node's `host`, or still has the address of an earlier machine."""
    try:
        socket.getaddrinfo(host, None)
    except socket.gaierror as error:
        raise UnavailableError(f"this node's host name {host} does not resolve: {error.strerror}") from error
    if bind_error := find_bind_error(listen_host, 0):
        error_type = InvalidInputError if parse_ip_address(listen_host) else UnavailableError
        raise error_type(
            f"cannot listen on {listen_host}: {bind_error.strerror}. If the other nodes reach this machine at an"
            " address that is not its own, set --listen-address"
        )


def check_host_address(node: NodeConfig, nodes: Sequence[NodeConfig]) -> None:
    """Refuse a host name that resolves to loopback here while another node is on another machine."""
    if _is_loopback(node.host) or not _is_loopback(address := _resolve_host(node.host)):
        return
    if not all(_is_loopback(_resolve_host(other_node.host)) for other_node in nodes):
        raise InvalidInputError(
            f"{node.host} resolves to {address} on this machine, so the other nodes could not reach {node.name}: "
            "remove that name from the loopback lines of /etc/hosts"
        )


def _resolve_host(host: str) -> str:
    """Return the first address of `host`, or `host` itself if it has none."""
    try:
        return str(socket.getaddrinfo(host, None)[0][4][0])
    except OSError:
        return host


def _is_loopback(host: str) -> bool:
    return address.is_loopback if (address := parse_ip_address(host)) else host == "localhost"


def _check_tls_files(section: str, tls: TlsConfig) -> None:
    try:
        load_identity(tls)
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"[cluster.{section}]: cannot load {tls}: {error}") from error
