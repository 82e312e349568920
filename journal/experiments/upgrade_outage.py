"""The time without predictions when three nodes of 0.2.0 stop together, and start again with this checkout's code.

Usage, from the repository's root: python -m journal.experiments.upgrade_outage [--cold]
With --cold, the kernels are not compiled beforehand.
"""

import shutil
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from expunge.files.synthetic import SyntheticData
from tests.support.commands import get_json_output
from tests.support.machines import REPOSITORY_DIRECTORY, MachineCluster
from tests.support.released import extract_released_build


def is_answering(cluster: MachineCluster) -> bool:
    for name in cluster.nodes:
        with suppress(OSError):
            url = cluster.get_url(name, "predictor") + "/v1/predict"
            if cluster.send_request(url, cluster.secrets.token, {"texts": ["hello"]}).status == 200:
                return True
    return False


with tempfile.TemporaryDirectory() as directory_name:
    directory = Path(directory_name)
    old_build, new_build = extract_released_build("0.2.0", directory / "old"), directory / "new"
    shutil.copytree(REPOSITORY_DIRECTORY / "src", new_build / "src", ignore=shutil.ignore_patterns("*.nb[ic]"))
    with MachineCluster(directory, build_directory=old_build) as cluster, cluster.create_client() as client:
        cluster.start_nodes()
        for table in SyntheticData(0.001).iterate_chunks():
            client.ingest(table.to_pylist())
        client.wait_until_settled(600)
        if "--cold" not in sys.argv:
            environment = {"PYTHONPATH": str(new_build / "src")}
            get_json_output(*cluster.list_node_arguments("a"), "--compile-only", environment=environment)
        compiled_files = set(new_build.rglob("*.nbc"))

        for supervisor in cluster.supervisors.values():
            supervisor.terminate()
        while is_answering(cluster):
            time.sleep(0.02)
        start_time = time.monotonic()
        for supervisor in cluster.supervisors.values():
            supervisor.wait()
        stop_seconds = time.monotonic() - start_time
        cluster.build_directory = new_build
        cluster.launch_nodes(*cluster.nodes)
        while not is_answering(cluster):
            time.sleep(0.05)
        outage_seconds = time.monotonic() - start_time
        late_kernels = sorted(path.name for path in set(new_build.rglob("*.nbc")) - compiled_files)
        print(f"{outage_seconds=:.1f} {stop_seconds=:.1f} {len(late_kernels)=} {late_kernels[:8]}")
