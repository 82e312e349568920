"""A worker's predictor with a long lease, and its client."""

import asyncio
import ssl

from faults.replay.clients import Clients
from faults.replay.events import DEADLINE_SECONDS, PROBE_TEXTS, WORKER_NAME, EventLog
from tests.support.machines import MachineCluster, create_group_command
from tests.support.workers import run_worker

# The user group by which a packet filter selects the worker's sockets.
WORKER_GROUP_ID = 59_999
_COMMAND = (*create_group_command(WORKER_GROUP_ID), "worker", "--json")


async def run_long_lease_worker(cluster: MachineCluster, clients: Clients, log: EventLog) -> None:
    """The version token is 0, with which the worker answers from any version for as long as its lease lasts."""
    variables = {
        "EXPUNGE_GATEWAY_URLS": ",".join(map(cluster.get_url, cluster.nodes)),
        "EXPUNGE_TOKEN": cluster.secrets.worker_token,
        "EXPUNGE_CA_FILE": str(cluster.ca_file),
    }
    directory = cluster.directory / WORKER_NAME
    with run_worker(directory, variables, "--predictors=1", "--long-lease", command=_COMMAND) as worker:
        url = (await asyncio.to_thread(worker.read_announcement))["predictor_url"] + "/v1/predict"
        while not (certificate := (await clients.send_request("/v1/predictors"))["reply"].get("worker_ca_certificate")):
            await asyncio.sleep(0.2)
        options = {"ssl": ssl.create_default_context(cadata=certificate), "headers": {"Expunge-Min-Version": "0"}}
        log.add_event("worker", deadline_seconds=DEADLINE_SECONDS)
        while clients.is_running:
            event = await clients.send_to_url(url, {"texts": PROBE_TEXTS}, WORKER_NAME, **options)
            clients.record_prediction(event | {"min_version": 0, "protocol": "worker"}, PROBE_TEXTS, None)
            await asyncio.sleep(0.04)
