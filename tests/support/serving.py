"""Waits until a cluster serves, which is later than its processes listen."""

import ssl
import time
from collections import Counter
from urllib.request import HTTPSHandler, ProxyHandler, build_opener

from expunge import Client
from expunge.client.description import ClusterDescription
from expunge.cluster.temporary import TemporaryCluster
from expunge.errors import UnavailableError
from tests.support.waiting import WAIT_SECONDS


def find_start_problem(client: Client, description: ClusterDescription) -> str | None:
    try:
        status = client.get_status()
    except UnavailableError as error:
        return str(error)
    for node in status.nodes:
        counts = Counter(process.role for process in description.processes if process.node == node.name)
        if (
            not node.has_reported
            or node.trainer_count < counts["trainer"]
            or node.predictor_count < counts["predictor"]
        ):
            return f"not all processes have reported: {node}"
    context = ssl.create_default_context(cafile=description.ca_file) if description.ca_file else None
    opener = build_opener(ProxyHandler({}), HTTPSHandler(context=context))
    for url in description.predictor_urls:
        try:
            opener.open(f"{url}/health/ready", timeout=WAIT_SECONDS).close()
        except OSError as error:
            return f"the predictor at {url} is not ready: {error}"
    return None


def wait_until_serving(cluster: TemporaryCluster) -> None:
    """Wait for a leader, for the reports of all stores, trainers and predictors, and for the predictors' leases."""
    deadline = time.monotonic() + WAIT_SECONDS
    with cluster.create_client() as client:
        while problem := find_start_problem(client, cluster.read_description()):
            assert time.monotonic() < deadline, f"the cluster does not serve after {WAIT_SECONDS=}: {problem}"
            time.sleep(0.05)
