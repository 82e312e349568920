"""As PID 1 of a container, the command gets no default action for a signal."""

import os
import shutil
import signal
import socket
import subprocess

import psutil
import pytest

from expunge.cluster.temporary import EXPUNGE_COMMAND
from tests.support.waiting import WAIT_SECONDS

UNSHARE_COMMAND = ["unshare", "--user", "--map-root-user", "--pid", "--fork", "--kill-child"]


def test_worker_that_is_still_enrolling_ends_on_sigterm():
    if not shutil.which("unshare") or subprocess.run([*UNSHARE_COMMAND, "true"], capture_output=True).returncode:
        pytest.skip("this machine cannot create a PID namespace")
    with socket.create_server(("127.0.0.1", 0)) as gateway:
        variables = {"EXPUNGE_GATEWAY_URLS": f"http://127.0.0.1:{gateway.getsockname()[1]}", "EXPUNGE_TOKEN": "token"}
        with subprocess.Popen([*UNSHARE_COMMAND, *EXPUNGE_COMMAND, "worker"], env=os.environ | variables) as process:
            try:
                gateway.settimeout(WAIT_SECONDS)
                with gateway.accept()[0]:
                    psutil.Process(process.pid).children()[0].terminate()
                    assert process.wait(WAIT_SECONDS) == 128 + signal.SIGTERM
            finally:
                process.kill()
