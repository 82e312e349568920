"""Runs the autoscaling example beside a temporary cluster, as if on several spare machines."""

import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from benchmarks.harness.clusters import Endpoints
from benchmarks.harness.profiles import Profile
from expunge.planning.workers import READ_DEADLINE_SHARE
from expunge.services.process_group import ProcessGroup

AUTOSCALER_PATH = Path(__file__).resolve().parents[2] / "examples" / "autoscale_workers.py"
MACHINE_COUNT = 3


@contextmanager
def run_autoscalers(profile: Profile, endpoints: Endpoints) -> Iterator[list[ProcessGroup]]:
    """Yield the process group of each machine."""
    if not profile.worker_slots:
        yield []
        return
    if endpoints.temporary_cluster is None:
        raise ValueError(f"--worker-slots needs a temporary cluster; beside an attached one, run {AUTOSCALER_PATH}")
    description = endpoints.temporary_cluster.read_description()
    with tempfile.TemporaryDirectory(prefix="expunge-benchmark-") as directory, ExitStack() as stack:
        environment = os.environ | {
            "EXPUNGE_GATEWAY_URLS": ",".join(description.gateway_urls),
            "EXPUNGE_TOKEN": description.worker_token,
            "EXPUNGE_MONITOR_TOKEN": description.monitor_token,
            "EXPUNGE_LOG_LEVEL": "warning",
            "TMPDIR": directory,
        }
        groups = [stack.enter_context(ProcessGroup()) for _ in range(MACHINE_COUNT)]
        for index, group in enumerate(groups):
            options = {
                "machine-index": index,
                "machine-count": MACHINE_COUNT,
                "max-slots": len(range(index, profile.worker_slots, MACHINE_COUNT)),
                "start-delay-seconds": profile.worker_start_seconds,
                "interval-seconds": profile.deadline_seconds * READ_DEADLINE_SHARE,
            }
            command = [sys.executable, AUTOSCALER_PATH, *(f"--{name}={value}" for name, value in options.items())]
            process = subprocess.Popen(command, env=environment, stdout=sys.stderr, process_group=group.id)
            stack.callback(process.wait)
            stack.callback(group.kill_members)
        yield groups
