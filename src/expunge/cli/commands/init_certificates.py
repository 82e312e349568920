"""`expunge init-certificates`."""

import re
from datetime import timedelta
from pathlib import Path

from expunge.cli.output import print_result
from expunge.cluster.credentials import write_certificates
from expunge.config import NodeConfig, load_config
from expunge.errors import InvalidInputError

MAX_VALID_DAYS = 7300
SHARED_DIRECTORY_NAME = "shared"
# A DNS name, perhaps with a wildcard, an IPv4 address or an IPv6 address.
HOST_PATTERN = re.compile(r"(\*\.)?[\w-]+(\.[\w-]+)*|([0-9a-fA-F]*:){2,7}[0-9a-fA-F.]*", re.ASCII)


def run_init_certificates(
    *, config: Path, output: Path, shared_name: tuple[str, ...] = (), valid_days: int = 825, json: bool = False
) -> None:
    """Create a private certificate authority, and a TLS certificate for each node that has none for its host.

    Parameters
    ----------
    config
        The cluster's TOML file, whose cluster section lists the nodes. With seeds, all nodes get one certificate,
        in the subdirectory `shared`, whose --shared-name must match their hosts.
    output
        The directory for the authority's secret and one subdirectory a node. Delete a subdirectory to renew it.
    shared_name
        A name that every certificate also carries, such as a load balancer's. Repeat the flag for several. Later
        runs keep the names.
    valid_days
        The lifetime of the new certificates.
    json
        Print the result as JSON.
    """
    cluster = load_config(config).cluster
    if cluster.seeds and not shared_name:
        raise InvalidInputError(f"{config} has seeds: pass a --shared-name that matches every node, as *.example.com")
    nodes = (NodeConfig(SHARED_DIRECTORY_NAME, shared_name[0]),) if cluster.seeds else cluster.nodes
    if not nodes:
        raise InvalidInputError(f"{config} lists no [cluster] nodes or seeds")
    if not 1 <= valid_days <= MAX_VALID_DAYS:
        raise InvalidInputError(f"--valid-days must be from 1 to {MAX_VALID_DAYS}, not {valid_days}")
    for name in shared_name:
        if not HOST_PATTERN.fullmatch(name):
            raise InvalidInputError(f"--shared-name {name!r} is not an ASCII host name or an IP address")
    directories = write_certificates(output, nodes, timedelta(days=valid_days), shared_name)
    text = (
        f"Wrote {len(directories)} new certificates under {output}. Copy each node's directory to its machine, and "
        "name ca.pem, certificate.pem and key.pem in [cluster.tls]. No machine needs ca.secret."
    )
    print_result({"directories": directories}, text, json)
