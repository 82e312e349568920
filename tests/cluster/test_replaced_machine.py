"""A machine whose host name now leads to its successor does not take that one's place in etcd."""

import dataclasses
from contextlib import AsyncExitStack

import pytest

from expunge.cluster.bucket_confirmation import BucketConfirmer
from expunge.cluster.clean_stops import CleanStopClient
from expunge.cluster.credentials import generate_secrets, write_secrets
from expunge.cluster.deployment import resolve_node_deployment
from expunge.cluster.etcd.join import check_address_is_own
from expunge.cluster.ports import reserve_ports
from expunge.cluster.quorum_synchronizer import QuorumSynchronizer
from expunge.cluster.supervisor_server import serve_supervisor_port
from expunge.errors import UnavailableError


async def test_only_the_machine_that_its_peers_reach_may_rejoin_etcd(tmp_path):
    write_secrets(tmp_path / "secrets.json", generate_secrets())
    async with AsyncExitStack() as stack:
        nodes = ", ".join(f'{{name = "{name}", base_port = {reserve_ports(1, stack)}}}' for name in "abc")
        config_path = tmp_path / "expunge.toml"
        keys = f'secrets_file = "secrets.json"\nledger_archive = "archive"\nnodes = [{nodes}]'
        config_path.write_text(f"[cluster]\n{keys}")
        for name in "ba":
            deployment = resolve_node_deployment(tmp_path / name, config_path, name)
            synchronizer = QuorumSynchronizer(deployment)
            await stack.enter_async_context(synchronizer.pool)
            confirmer, node = BucketConfirmer(deployment, synchronizer), deployment.get_own_node()
            clean_stops = CleanStopClient(deployment, synchronizer)
            await stack.enter_async_context(
                serve_supervisor_port(deployment, node, synchronizer, confirmer, clean_stops, {}.get)
            )
        await check_address_is_own(deployment.list_processes()[0], synchronizer.quorum, synchronizer.pool)
        replaced = dataclasses.replace(deployment, start_id="replaced-machine")
        with pytest.raises(UnavailableError, match="another machine"):
            await check_address_is_own(replaced.list_processes()[0], synchronizer.quorum, synchronizer.pool)
