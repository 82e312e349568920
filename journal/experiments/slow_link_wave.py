"""A wave on real nodes in network namespaces, of which one has a slow link from the end of the import on. Needs root.

python journal/experiments/slow_link_wave.py NODES SHARDS KILOBITS_PER_SECOND [flags of wave_recovery.py]
"""

import asyncio
import contextlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from faults import namespaces
from faults.cluster import Cluster


async def main():
    (node_count, shard_count, kilobits_per_second), flags = map(int, sys.argv[1:4]), sys.argv[4:]
    config_text = f"ensemble.shard_count = {shard_count}\ntraining.slots_per_node = 2\nserving.processes_per_node = 1"
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        cluster = Cluster(
            Path(directory),
            config_text,
            node_count,
            "managed_etcd",
            True,
            None,
            0,
            2**32,
            3,
            3,
            has_default_write_delay=True,
        )
        urls = cluster.config.cluster.list_urls("gateway")[:-1]
        environment = os.environ | {
            "EXPUNGE_GATEWAY_URLS": ",".join(urls),
            "EXPUNGE_TOKEN": cluster.secrets.token,
        }
        command = [sys.executable, "benchmarks/wave_recovery.py", "--shards", str(shard_count), *flags, "--stage"]
        try:
            cluster.start_nodes(cluster.nodes)
            await cluster.wait_until_ready()
            subprocess.run([*command, "import"], env=environment, check=True, stdout=subprocess.DEVNULL)
            limit = namespaces.limit_link(cluster.nodes[-1].name, kilobits_per_second)
            with limit if kilobits_per_second else contextlib.nullcontext():
                subprocess.run([*command, "waves"], env=environment)
        finally:
            await cluster.close()
            for node in cluster.nodes:
                subprocess.run(["umount", "--lazy", node.disk_directory])


if __name__ == "__main__":
    assert namespaces.enter_private_namespaces()
    asyncio.run(main())
