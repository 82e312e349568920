"""The three-machine recipe of docs/deployment.md on loopback: the shipped configuration and the unit's command."""

import json
import os
import re
import shlex
import shutil
import ssl
import subprocess
import urllib.error
import urllib.request
from contextlib import ExitStack
from pathlib import Path

from expunge import Client
from expunge.cluster.credentials import read_secrets
from expunge.cluster.ports import reserve_ports
from expunge.cluster.process_group import ProcessGroup
from expunge.cluster.temporary import EXPUNGE_COMMAND
from expunge.config import PORTS_PER_NODE, NodeConfig
from tests.support.commands import get_json_output
from tests.support.system import SHARD_COUNT, HttpReply
from tests.support.waiting import WAIT_SECONDS, wait_until

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
DEPLOY_DIRECTORY = REPOSITORY_DIRECTORY / "deploy"
UNIT_PATH = DEPLOY_DIRECTORY / "expunge@.service"
INSTALLED_COMMAND = "/opt/expunge/bin/expunge"
NODE_NAMES = ("a", "b", "c")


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
    ) -> None:
        self.directory = directory
        self.build_directory = build_directory
        self._resources = ExitStack()
        base_port = reserve_ports(len(NODE_NAMES), self._resources)
        self.nodes = {
            name: NodeConfig(name, base_port=base_port + index * PORTS_PER_NODE)
            for index, name in enumerate(NODE_NAMES)
        }
        self.supervisors: dict[str, subprocess.Popen] = {}
        self._group = self._resources.enter_context(ProcessGroup())
        self._write_files(cluster_keys, extra_tables)
        self.secrets = read_secrets(directory / "secrets.json")
        self.ca_file = directory / "certificates" / "a" / "ca.pem"
        self.tls_context = ssl.create_default_context(cafile=self.ca_file)

    def __enter__(self) -> "MachineCluster":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._resources.close()
        for supervisor in self.supervisors.values():
            supervisor.wait()

    def start_nodes(self, *names: str) -> None:
        """Start `names`, by default all, and return when their processes are listening."""
        (exec_start,) = re.findall(rf"^ExecStart={INSTALLED_COMMAND} (.*)", UNIT_PATH.read_text(), re.MULTILINE)
        for name in names or NODE_NAMES:
            replacements = {"%i": name, "/etc/expunge": self.directory / name / "etc"}
            arguments = shlex.split(exec_start)
            for old, new in (replacements | {"/var/lib/expunge": self.get_data_directory(name)}).items():
                arguments = [argument.replace(old, str(new)) for argument in arguments]
            with self.get_journal_path(name).open("ab") as journal:
                self.supervisors[name] = subprocess.Popen(
                    [*EXPUNGE_COMMAND, *arguments],
                    env=os.environ | self._get_environment(),
                    stdout=journal,
                    stderr=journal,
                    process_group=self._group.id,
                )
        for name in names or NODE_NAMES:
            wait_until(lambda name=name: self._is_listening(name), 400)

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
        return Client([self.get_url(name) for name in NODE_NAMES], token=self.secrets.token, ca_file=self.ca_file)

    def send_request(self, url: str, token: str | None = None, body: object = None) -> HttpReply:
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        request = urllib.request.Request(url, None if body is None else json.dumps(body).encode(), headers)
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
        assert self.supervisors[name].poll() is None, self.get_journal_path(name).read_text()
        return (self.get_data_directory(name) / "cluster.json").exists()

    def _write_files(self, cluster_keys: str, extra_tables: str) -> None:
        text = (self.build_directory / "deploy" / "expunge.toml").read_text()
        for name, node in self.nodes.items():
            text = text.replace(f'"{name}.example.com"', f'"127.0.0.1", base_port = {node.base_port}')
        text = re.sub(r"shard_count = \d+", f"shard_count = {SHARD_COUNT}", text)
        archive_key = "" if "ledger_archive" in extra_tables else f'ledger_archive = "{self.directory / "archive"}"'
        text = re.sub(r"ledger_archive = .*", archive_key, text)
        text = text.replace("[cluster]\n", f"[cluster]\n{cluster_keys}\n")
        config_path, secrets_path = self.directory / "expunge.toml", self.directory / "secrets.json"
        config_path.write_text(f"{text}\n[training]\nslots_per_node = 1\n{extra_tables}")
        get_json_output("init-secrets", "--output", secrets_path, environment=self._get_environment())
        get_json_output("init-certificates", "--config", config_path, "--output", self.directory / "certificates")
        for name in NODE_NAMES:
            shutil.copytree(self.directory / "certificates" / name, self.directory / name / "etc" / "tls")
            for path in (config_path, secrets_path):
                shutil.copy(path, self.directory / name / "etc")
