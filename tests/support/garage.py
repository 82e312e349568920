"""Runs Garage, an S3 server, on loopback. The `garage` program must be on PATH."""

import os
import secrets
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import msgspec
import obstore
from obstore.store import S3Store

from expunge.cluster.ports import reserve_ports
from expunge.config import S3Config

START_TIMEOUT_SECONDS = 60


def format_s3_config(config: S3Config) -> str:
    lines = [f'{name} = "{value}"' for name, value in msgspec.structs.asdict(config).items() if value]
    return "\n".join(["[cluster]", 'object_store = "s3"', "[cluster.s3]", *lines, ""])


@dataclass(frozen=True)
class Garage:
    process: subprocess.Popen
    config: S3Config

    def freeze_process(self) -> None:
        """Return once every thread has stopped. The others run until the one that got the signal is scheduled."""
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WNOWAIT)

    def format_config(self) -> str:
        return format_s3_config(self.config)

    def open_store(self) -> S3Store:
        options = {name: value for name, value in msgspec.structs.asdict(self.config).items() if value}
        return S3Store(options.pop("bucket"), **options, client_options={"allow_http": True})

    def read_objects(self) -> dict[str, bytes]:
        store = self.open_store()
        return {item["path"]: bytes(obstore.get(store, item["path"]).bytes()) for item in obstore.list(store).collect()}


@contextmanager
def run_garage(directory: Path, host: str = "127.0.0.1") -> Iterator[Garage]:
    """The fault harness passes its `host` in a private network namespace."""
    directory.mkdir(parents=True)
    with ExitStack() as stack:
        port = reserve_ports(1, stack)
        config_path = directory / "garage.toml"
        config_path.write_text(f"""
            metadata_dir = "{directory}/metadata"
            data_dir = "{directory}/data"
            data_fsync = true
            metadata_fsync = true
            compression_level = "none"
            replication_factor = 1
            rpc_bind_addr = "127.0.0.1:{port + 1}"
            rpc_public_addr = "127.0.0.1:{port + 1}"
            rpc_secret = "{secrets.token_hex(32)}"
            s3_api = {{ s3_region = "garage", api_bind_addr = "{host}:{port}" }}
        """)
        command = ["garage", "--config", str(config_path)]
        process = subprocess.Popen([*command, "server"], stderr=stack.enter_context(open(directory / "log", "wb")))
        stack.callback(process.wait)
        stack.callback(process.kill)

        def run_command(*arguments: str) -> str:
            return subprocess.run([*command, *arguments], capture_output=True, text=True, check=True).stdout

        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while subprocess.run([*command, "status"], capture_output=True).returncode:
            assert time.monotonic() < deadline and process.poll() is None, (directory / "log").read_text()
            time.sleep(0.05)
        config = S3Config(
            f"http://{host}:{port}", "test", "GK" + secrets.token_hex(12), secrets.token_hex(32), "garage"
        )
        run_command("layout", "assign", "--zone=local", "--capacity=100G", run_command("node", "id", "--quiet")[:16])
        run_command("layout", "apply", "--version=1")
        run_command("bucket", "create", config.bucket)
        run_command("key", "import", "--yes", config.access_key_id, config.secret_access_key)
        run_command("bucket", "allow", "--read", "--write", config.bucket, "--key", config.access_key_id)
        yield Garage(process, config)
