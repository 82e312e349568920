"""Runs nginx in front of a `MachineCluster`."""

import socket
import subprocess
from contextlib import contextmanager

from tests.support.fake_serving import find_free_port
from tests.support.machines import DEPLOY_DIRECTORY
from tests.support.waiting import wait_until

RECORD_COUNT = 2000
# This subdirectory replaces /run/expunge-nginx, which only root can create.
TMPFS_DIRECTORY_NAME = "tmpfs"


@contextmanager
def run_nginx(directory, port, http_config):
    paths = [f"{name}_temp_path {directory / name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")]
    http_config = http_config.replace("/run/expunge-nginx", str(directory / TMPFS_DIRECTORY_NAME))
    (directory / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid {directory}/pid; error_log {directory}/error.log warn; events {{}}
        http {{ access_log off; {" ".join(paths)}\n{http_config} }}
    """)

    def is_listening():
        assert process.poll() is None, process.stderr.read()
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    with subprocess.Popen(["nginx", "-c", directory / "nginx.conf"], stderr=subprocess.PIPE) as process:
        try:
            wait_until(is_listening)
            yield
        finally:
            process.kill()


def create_server_config(cluster, port, loopback_port=None):
    text = (DEPLOY_DIRECTORY / "nginx.conf").read_text().replace("8699", str(loopback_port or find_free_port()))
    for name, node in cluster.nodes.items():
        for default_port, service in ((8700, "gateway"), (8701, "predictor")):
            text = text.replace(f"{name}.example.com:{default_port}", f"127.0.0.1:{node.get_port(service)}")
    text = text.replace("/etc/nginx/expunge", str(cluster.ca_file.parent))
    return text.replace("listen 443", f"listen 127.0.0.1:{port}")


def create_large_records():
    """Return about 5 MB of records. nginx refuses bodies over 1 MiB by default."""
    return [
        {"user_id": f"u{index}", "record_id": "1", "text": f"word{index % 2} " * 400, "label": index % 2}
        for index in range(RECORD_COUNT)
    ]


@contextmanager
def suspend_role(cluster, role, node_names):
    processes = cluster.list_processes(role, node_names)
    assert processes
    try:
        for process in processes:
            process.suspend()
        yield
    finally:
        for process in processes:
            process.resume()
