"""`expunge wait-secrets`."""

import asyncio
import time
from pathlib import Path

from expunge.api import NodeSecrets, SecretsReport
from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, find_cluster
from expunge.cli.output import print_result
from expunge.client.endpoints import parse_urls
from expunge.client.gateways import Gateways
from expunge.client.session import HttpRequest, HttpSession, decode_reply
from expunge.cluster.credentials import read_secrets
from expunge.config import Secrets
from expunge.errors import UnauthorizedError, UnavailableError
from expunge.transport.secrets_file import compute_secrets_fingerprint

POLL_INTERVAL_SECONDS = 0.5
# A node's other processes follow its supervisor within a second, and a worker follows them within another.
PROPAGATION_SECONDS = 2.5


def run_wait_secrets(
    *, file: Path, wait_seconds: float = 300, connection: ConnectionOptions = DEFAULT_CONNECTION, json: bool = False
) -> None:
    """Wait until every node uses the content of a secrets file. Run it after each step of a rotation.

    Parameters
    ----------
    file
        A copy of the secrets file that the nodes were given.
    wait_seconds
        How long to wait. The error then names each node that differs, and why.
    json
        Print the result as JSON.
    """
    report = asyncio.run(_wait_for_nodes(read_secrets(file), wait_seconds, connection))
    time.sleep(PROPAGATION_SECONDS)
    print_result(report, f"All {len(report.nodes)} nodes use the secrets in {file}.", json)


async def _wait_for_nodes(secrets: Secrets, wait_seconds: float, connection: ConnectionOptions) -> SecretsReport:
    deadline = time.monotonic() + wait_seconds
    while True:
        try:
            report = await _fetch_report(connection)
        except UnauthorizedError:  # The gateway may not have loaded the caller's token yet.
            if time.monotonic() > deadline:
                raise
        else:
            fingerprint = compute_secrets_fingerprint(secrets.bind_to_cluster(report.cluster_id))
            reasons = [f"{node.name}: {text}" for node in report.nodes if (text := _find_difference(node, fingerprint))]
            if not reasons:
                return report
            if time.monotonic() > deadline:
                raise UnavailableError(f"after {wait_seconds:g} s, not all nodes use the file: {'; '.join(reasons)}")
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def _fetch_report(connection: ConnectionOptions) -> SecretsReport:
    address = find_cluster(connection)
    session = HttpSession(address.token, address.ca_file)
    try:
        gateways = Gateways(session, parse_urls(address.gateway_urls, "gateway_urls"), connection.timeout_seconds)
        return decode_reply(await gateways.call(HttpRequest("GET", "/v1/secrets")), SecretsReport)
    finally:
        await session.close()


def _find_difference(node: NodeSecrets, expected_fingerprint: str) -> str:
    if node.error:
        return node.error
    if node.fingerprint != expected_fingerprint:
        return "its file has other content"
    return "its etcd member restarts once a majority of the others is healthy" if node.has_outdated_etcd else ""
