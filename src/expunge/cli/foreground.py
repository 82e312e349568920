"""Runs a deployment in the foreground, for `up` and `node`."""

import asyncio
import logging

from expunge.cli.output import print_result
from expunge.client.description import DESCRIPTION_FILE_NAME, ClusterDescription
from expunge.cluster.deployment import Deployment
from expunge.cluster.identity import report_start_refusals
from expunge.cluster.kernel_cache import select_kernel_cache
from expunge.cluster.supervisor import run_deployment
from expunge.cluster.upgrade import check_disk_catalogs
from expunge.services.core_dumps import disable_core_dumps
from expunge.storage.archive.records import create_archive_record, describe_location


def configure_logging() -> None:
    """Log to standard error, unless the log already has a handler."""
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")


def run_in_foreground(deployment: Deployment, as_json: bool) -> None:
    """Print the URLs, but no token, once the processes are listening. Restarts and refusals go to standard error."""
    description_path = deployment.data_directory / DESCRIPTION_FILE_NAME
    # The supervisor's event loop cancels them when it ends.
    tasks: list[asyncio.Task[None]] = []

    def print_urls(description: ClusterDescription) -> None:
        archive_location = describe_location(create_archive_record(deployment.list_processes()[0]))
        result = {
            "gateway_urls": description.gateway_urls,
            "predictor_urls": description.predictor_urls,
            "grpc_addresses": description.grpc_addresses,
            "description_file": description_path,
            "ledger_archive": archive_location,
            "cluster_id": deployment.cluster_id,
        }
        process_count = len(description.processes) + len(description.grantors) + len(description.agents)
        lines = [
            f"Expunge is running {process_count} processes. Press Ctrl-C to stop them.",
            f"  gateways    {' '.join(description.gateway_urls)}",
            f"  predictors  {' '.join(description.predictor_urls)}",
            *([f"  gRPC        {' '.join(description.grpc_addresses)}"] if description.grpc_addresses else []),
            f"  status page {description.gateway_urls[0]}/ (sign in with monitor_token)",
            f"  tokens      {description_path}",
            f"  logs        {deployment.data_directory / (deployment.node_name or 'node-*') / 'logs'}",
            f"  cluster id  {deployment.cluster_id}",
            f"  archive     {archive_location}",
            "Keep the archive out of the data directory's snapshots: nothing can detect a rollback of both, and erased"
            " users would return.",
        ]
        print_result(result, "\n".join(lines), as_json)
        if deployment.node_name is None:
            tasks.append(asyncio.create_task(report_start_refusals(deployment.list_processes()[0])))

    configure_logging()
    check_disk_catalogs(deployment)
    disable_core_dumps()  # etcd inherits it.
    select_kernel_cache(deployment.data_directory)  # A container may have no other writable directory.
    run_deployment(deployment, print_urls)
