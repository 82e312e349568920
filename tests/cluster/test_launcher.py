"""Roles are forks of one server, and stay independent processes."""

import asyncio
import os
import signal
import subprocess
import sys

import psutil
import pytest

from expunge.cluster.fork_server import Launch, Preload
from expunge.cluster.launcher import Launcher
from expunge.services.process_group import ProcessGroup
from faults.cluster import get_process_label
from tests.support.disks import is_running
from tests.support.waiting import wait_until, wait_until_async

CHILD_MODULE = """
import os, sys

def exit_with_input():
    os._exit(int(sys.stdin.buffer.readline()))

def wait_for_input():
    os.write(0, b"started\\n")
    sys.stdin.buffer.read()

def raise_error():
    raise RuntimeError("the entry point failed")
"""
ROLE_PROGRAM = """
import os, numpy.random
from types import SimpleNamespace
from expunge.cluster import role_process

def print_state(*arguments):
    print(numpy.random.randint(2**62), flush=True)
    os._exit(0)

role_process.run_service = print_state
for _ in range(2):
    if os.fork() == 0:
        role_process.run_role(SimpleNamespace(role="store"))
    os.wait()
"""


@pytest.fixture
def start_child(tmp_path, monkeypatch):
    (tmp_path / "child.py").write_text(CHILD_MODULE)
    monkeypatch.chdir(tmp_path)
    with Launcher(Preload(("missing_module",))) as launcher, ProcessGroup() as group, open("log", "ab") as log_file:
        yield lambda name, line=b"": launcher.start_process(
            Launch(f"child:{name}", "node/role", group.id), line, log_file.fileno()
        )


def find_fork_server(cluster):
    children = psutil.Process(cluster.supervisor.pid).children()
    return next(child for child in children if is_running(child.pid) and get_process_label(child) == "fork-server")


async def test_exit_status_and_error_are_reported(start_child, tmp_path):
    assert await (await start_child("exit_with_input", b"7")).wait() == 7
    assert await (await start_child("raise_error")).wait() == 1
    assert "RuntimeError: the entry point failed" in (tmp_path / "log").read_text()
    process = await start_child("wait_for_input")
    os.kill(process.pid, signal.SIGTERM)
    assert await process.wait() == -signal.SIGTERM


async def test_child_has_no_descriptor_of_the_server_or_of_a_sibling(start_child):
    processes = [await start_child("wait_for_input") for _ in range(3)]
    for process in processes:
        assert await process.channel.readline() == b"started\n"
    assert {psutil.Process(process.pid).num_fds() for process in processes} == {3}
    for process in processes:
        os.kill(process.pid, signal.SIGKILL)
        await process.wait()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
async def test_exit_is_noticed_without_the_server(start_child, signal_number):
    process = await start_child("wait_for_input")
    await process.channel.readline()
    server = psutil.Process(process.pid).parent()
    server.send_signal(signal_number)
    await wait_until_async(lambda: server.status() in (psutil.STATUS_ZOMBIE, psutil.STATUS_STOPPED))
    assert is_running(process.pid) and process.returncode is None
    os.kill(process.pid, signal.SIGKILL)
    assert await process.wait() == -signal.SIGKILL


async def test_frozen_server_is_resumed_for_a_start(start_child):
    process = await start_child("wait_for_input")
    server = psutil.Process(process.pid).parent()
    server.suspend()
    await wait_until_async(lambda: server.status() == psutil.STATUS_STOPPED)
    async with asyncio.timeout(30):
        assert await (await start_child("exit_with_input", b"7")).wait() == 7
    os.kill(process.pid, signal.SIGKILL)
    await process.wait()


def test_roles_do_not_share_the_state_of_the_numpy_generator():
    assert len(set(subprocess.check_output([sys.executable, "-c", ROLE_PROGRAM]).split())) == 2


def test_cluster_survives_its_fork_server(start_cluster, metadata):
    cluster = start_cluster("[ensemble]\nshard_count = 2\n[training]\nslots_per_node = 1\n", metadata=metadata)
    server, pids = find_fork_server(cluster), {process.pid for process in cluster.read_description().processes}
    assert server.num_threads() == 1
    server.kill()
    killed_pids = set(cluster.signal_processes(signal.SIGKILL, role="gateway"))
    wait_until(lambda: len({process.pid for process in cluster.read_description().processes} - pids) == 3)
    with cluster.create_client() as client:
        assert client.ingest([{"user_id": "a", "text": "text", "label": 1}]).accepted == 1
    assert find_fork_server(cluster) != server
    new_pids = {process.pid for process in cluster.read_description().processes}
    assert pids - new_pids == killed_pids
    cluster.stop()
    assert cluster.supervisor.returncode == 0 and not any(map(is_running, new_pids))
