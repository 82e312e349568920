"""A service whose new thread dies for lack of memory before it runs."""

import subprocess
import sys

import pytest

from tests.support.waiting import wait_until

# glibc reuses the stack of an ended thread, so the new one starts, and then cannot allocate its first frame.
PROGRAM = """
import resource, sys, threading, time
import psutil
from expunge.config import ProcessSettings
from expunge.services.main import run_service
from tests.support.fake_serving import SECRETS, create_config

async def start_thread_without_memory(settings, stop):
    thread_count = psutil.Process().num_threads()
    threading.Thread(target=int).start()
    while psutil.Process().num_threads() > thread_count:
        time.sleep(0.01)
    thread, limit_bytes = threading.Thread(target=int), psutil.Process().memory_info().vms // 2
    blocks = [bytes(size) for size in range(2048) for _ in range(8)][::2]  # The gaps serve the small allocations.
    resource.setrlimit(resource.RLIMIT_AS, (limit_bytes, resource.RLIM_INFINITY))
    thread.start()

config = create_config()
node = config.cluster.nodes[0]
settings = ProcessSettings(role="gateway", node=node, node_directory=sys.argv[1], config=config, secrets=SECRETS)
run_service(settings, start_thread_without_memory)
"""


class ServiceHangError(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=ServiceHangError, reason="journal/bugs/service-hangs-at-thread-start.md")
def test_service_ends_if_a_new_thread_dies_without_memory(tmp_path):
    with (log_path := tmp_path / "log").open("wb") as log_file:
        process = subprocess.Popen([sys.executable, "-c", PROGRAM, tmp_path], stdin=subprocess.PIPE, stderr=log_file)
    with process:
        try:
            wait_until(lambda: b"thread started by" in log_path.read_bytes())
            process.wait(2)
        except subprocess.TimeoutExpired:
            raise ServiceHangError from None
        finally:
            process.kill()
