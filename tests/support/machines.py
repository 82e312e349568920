"""The recipe of docs/operating/deploy.md on loopback: the shipped configuration and the unit's command."""

import json
import os
import re
import shlex
import shutil
import signal
import ssl
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil

from expunge import Client
from expunge.cluster.credentials import read_secrets
from expunge.cluster.ports import reserve_ports
from expunge.cluster.temporary import EXPUNGE_COMMAND
from expunge.config import PORTS_PER_NODE, NodeConfig
from expunge.services.process_group import ProcessGroup
from faults.cluster import get_process_label
from tests.support.commands import get_json_output
from tests.support.system import MODEL_TABLE, SHARD_COUNT, HttpReply
from tests.support.waiting import WAIT_SECONDS, wait_until

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
DEPLOY_DIRECTORY = REPOSITORY_DIRECTORY / "deploy"
UNIT_PATH = DEPLOY_DIRECTORY / "expunge@.service"
INSTALLED_COMMAND = "/opt/expunge/bin/expunge"
NODE_NAMES = ("a", "b", "c")


def create_group_command(user_group_id: int | None) -> tuple[str, ...]:
    """Return the `expunge` command in a user group. `Popen(group=...)` forks, which is unsafe beside gRPC's threads."""
    prefix = () if user_group_id is None else ("setpriv", f"--regid={user_group_id}", "--keep-groups")
    return (*prefix, *EXPUNGE_COMMAND)


class MachineCluster:
    """Each node has its own `etc` and `data` directory under `directory`, and its own supervisor.

    `build_directory` is the checkout whose code runs. A change to it applies to the nodes that start afterwards.
    """

    def __init__(
        self,
        directory: Path,
        cluster_keys: str = "",
        extra_tables: str = "",
        build_directory: Path = REPOSITORY_DIRECTORY,
        node_names: Sequence[str] = NODE_NAMES,
    ) -> None:
        self.directory = directory
        self.build_directory = build_directory
        self._resources = ExitStack()
        base_port = reserve_ports(len(node_names), self._resources)
        self.nodes = {
            name: NodeConfig(name, base_port=base_port + index * PORTS_PER_NODE)
            for index, name in enumerate(node_names)
        }
        self.supervisors: dict[str, subprocess.Popen] = {}
        # By node name, the user group of its processes, by which a packet filter can select their sockets.
        self.user_group_ids: dict[str, int] = {}
        self._group = self._resources.enter_context(ProcessGroup())
        self._cluster_keys, self._extra_tables = cluster_keys, extra_tables
        get_json_output("init-secrets", "--output", directory / "secrets.json", environment=self._get_environment())
        self._write_files(node_names)
        self.secrets = read_secrets(directory / "secrets.json")
        self.ca_file = directory / "certificates" / node_names[0] / "ca.pem"
        self.tls_context = ssl.create_default_context(cafile=self.ca_file)

    def __enter__(self) -> "MachineCluster":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._resources.close()
        for supervisor in self.supervisors.values():
            supervisor.wait()

    def start_nodes(self, *names: str) -> None:
        """Start `names`, by default all, and return when their processes are listening."""
        self.launch_nodes(*(names or self.nodes))
        self.wait_until_listening(*(names or self.nodes))

    def wait_until_listening(self, *names: str) -> None:
        for name in names:
            wait_until(lambda name=name: self._is_listening(name), 400)

    def launch_nodes(self, *names: str) -> None:
        for name in names:
            arguments = self.list_node_arguments(name)
            with self.get_journal_path(name).open("ab") as journal:
                self.supervisors[name] = subprocess.Popen(
                    [*create_group_command(self.user_group_ids.get(name)), *arguments],
                    env=os.environ | self._get_environment(),
                    stdout=journal,
                    stderr=journal,
                    process_group=self._group.id,
                )

    def list_node_arguments(self, name: str) -> list[str]:
        (exec_start,) = re.findall(rf"^ExecStart={INSTALLED_COMMAND} (.*)", UNIT_PATH.read_text(), re.MULTILINE)
        replacements = {"%i": name, "/etc/expunge": self.directory / name / "etc"}
        arguments = shlex.split(exec_start)
        for old, new in (replacements | {"/var/lib/expunge": self.get_data_directory(name)}).items():
            arguments = [argument.replace(old, str(new)) for argument in arguments]
        return arguments

    def install_node(self, name: str) -> None:
        """Set up an empty machine at a new address. Only that machine gets the configuration that lists it."""
        shutil.rmtree(self.directory / name, ignore_errors=True)
        self.nodes[name] = NodeConfig(name, base_port=reserve_ports(1, self._resources))
        self._write_files([name])

    def list_processes(self, role: str, names: Iterable[str]) -> list[psutil.Process]:
        supervisors = [psutil.Process(self.supervisors[name].pid) for name in names]
        descendants = [process for supervisor in supervisors for process in supervisor.children(recursive=True)]
        processes = []
        for process in descendants:
            with suppress(psutil.NoSuchProcess, IndexError):  # A process that has ended has no command line.
                if f"/{role}" in get_process_label(process):
                    processes.append(process)
        return processes

    def kill_nodes(self, *names: str) -> None:
        supervisors = [psutil.Process(self.supervisors[name].pid) for name in names]
        processes = [item for supervisor in supervisors for item in (supervisor, *supervisor.children(recursive=True))]
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.kill()
        for name in names:
            self.supervisors[name].wait()
            (self.get_data_directory(name) / "cluster.json").unlink(missing_ok=True)
        # A child that started after the listing is in the group of its supervisor's guard, which was killed above.
        for process in processes:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)

    def stop_node(self, name: str) -> None:
        self.supervisors[name].terminate()
        assert self.supervisors[name].wait(WAIT_SECONDS) == 0

    def get_data_directory(self, name: str) -> Path:
        return self.directory / name / "data"

    def get_journal_path(self, name: str) -> Path:
        return self.directory / name / "journal.log"

    def get_url(self, name: str, role: str = "gateway") -> str:
        return f"https://127.0.0.1:{self.nodes[name].get_port(role)}"

    def create_client(self) -> Client:
        return Client([self.get_url(name) for name in self.nodes], token=self.secrets.token, ca_file=self.ca_file)

    def send_request(
        self, url: str, token: str | None = None, body: object = None, method: str | None = None
    ) -> HttpReply:
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        request = urllib.request.Request(
            url, None if body is None else json.dumps(body).encode(), headers, method=method
        )
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls_context)
        )
        try:
            response = opener.open(request, timeout=WAIT_SECONDS)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return HttpReply(response.status, response.headers, response.read().decode())

    def _get_environment(self) -> dict[str, str]:
        return {"PYTHONPATH": str(self.build_directory / "src")}

    def _is_listening(self, name: str) -> bool:
        exit_status = self.supervisors[name].poll()
        assert exit_status is None, f"{exit_status=}: {self.get_journal_path(name).read_text()}"
        return (self.get_data_directory(name) / "cluster.json").exists()

    def _write_files(self, names: Sequence[str]) -> None:
        cluster_keys, extra_tables = self._cluster_keys, self._extra_tables
        text = (self.build_directory / "deploy" / "expunge.toml").read_text()
        nodes = [
            f'{{ name = "{name}", host = "{node.host}", base_port = {node.base_port} }}'
            for name, node in self.nodes.items()
        ]
        text = re.sub(r"(?s)nodes = \[.*?\]", f"nodes = [{', '.join(nodes)}]", text)
        text = re.sub(r"shard_count = \d+", f"shard_count = {SHARD_COUNT}", text)
        archive_key = "" if "ledger_archive" in extra_tables else f'ledger_archive = "{self.directory / "archive"}"'
        text = re.sub(r"ledger_archive = .*", archive_key, text)
        text = text.replace("[cluster]\n", f"[cluster]\n{cluster_keys}\n")
        # A released build's file names no model, so that an upgraded node must take it from the stored specification.
        if self.build_directory == REPOSITORY_DIRECTORY and "[model]" not in extra_tables:
            text = MODEL_TABLE + text
        config_path, secrets_path = self.directory / "expunge.toml", self.directory / "secrets.json"
        config_path.write_text(f"{text}\n[training]\nslots_per_node = 1\n{extra_tables}")
        get_json_output("init-certificates", "--config", config_path, "--output", self.directory / "certificates")
        for name in names:
            shutil.copytree(self.directory / "certificates" / name, self.directory / name / "etc" / "tls")
            for path in (config_path, secrets_path):
                shutil.copy(path, self.directory / name / "etc")
