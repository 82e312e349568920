"""The addresses of `[cluster] seeds` and of `expunge node --advertise-address`."""

import ipaddress
import re
from urllib.parse import urlsplit

import msgspec

from expunge.config import DEFAULT_BASE_PORT, ClusterConfig, NodeConfig
from expunge.errors import InvalidInputError

_ADDRESS_PATTERN = re.compile(r"([\w-]{1,63}(\.[\w-]{1,63})*\.?|\[[0-9a-fA-F:.]+\])(:[0-9]{1,5})?", re.ASCII)


def parse_node(name: str, address: str, zone: str | None, setting_name: str) -> NodeConfig:
    """`address` is HOST or HOST:BASE_PORT. An IPv6 address needs brackets only before a port."""
    bracketed = f"[{address}]" if address.count(":") > 1 and not address.startswith("[") else address
    try:
        if not _ADDRESS_PATTERN.fullmatch(bracketed):
            raise ValueError("the form is HOST or HOST:BASE_PORT")
        parts = urlsplit(f"//{bracketed}")
        base_port = DEFAULT_BASE_PORT if parts.port is None else parts.port
        node = msgspec.convert({"name": name, "host": parts.hostname, "base_port": base_port, "zone": zone}, NodeConfig)
    except (ValueError, msgspec.ValidationError) as error:
        raise InvalidInputError(f"{setting_name} {address!r}: {error}") from None
    if (ip_address := parse_ip_address(node.host)) and ip_address.is_unspecified:
        raise InvalidInputError(f"{setting_name} {address!r} is no address at which other nodes reach this machine")
    return node


def parse_ip_address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    """Return None for a host name."""
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None


def list_seed_nodes(cluster: ClusterConfig) -> list[NodeConfig]:
    """Only the addresses of the result are meaningful, because a seed's name is not known until it answers."""
    return [parse_node("seed", address, None, "[cluster] seeds") for address in cluster.seeds]


def format_address(node: NodeConfig) -> str:
    """Return the address as a `Location` has it."""
    return f"{node.host.lower()}:{node.base_port}"
