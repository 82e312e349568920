"""Start each serving system on one CPU, on loopback, with logging, metrics and telemetry off where it has a switch."""

import json
import os
import shutil
import socket
import subprocess
import sys
import sysconfig
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import expunge
from benchmarks.peers.environments import install_environment

SERVER_DIRECTORY = Path(__file__).with_name("servers")
INFERENCE_PATH = "/v2/models/expunge/infer"


@dataclass(frozen=True)
class Server:
    url: str
    headers: dict[str, str] = field(default_factory=dict)
    # Set for a system that also serves the Open Inference Protocol over gRPC.
    grpc_address: str | None = None
    pid: int | None = None


@dataclass(frozen=True)
class Launch:
    """`directory` is empty and belongs to this launch."""

    cpu: int
    directory: Path
    weights_directory: Path


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


@contextmanager
def run_process(launch: Launch, command: Sequence[object], variables: dict[str, str] | None = None) -> Iterator[int]:
    variables = variables or {}
    python_path = [str(SERVER_DIRECTORY), str(Path(expunge.__file__).parents[1]), variables.get("PYTHONPATH", "")]
    environment = (
        os.environ
        | variables
        | {
            "PYTHONPATH": os.pathsep.join(filter(None, python_path)),
            "WEIGHTS_DIRECTORY": str(launch.weights_directory),
            "NUMBA_CACHE_DIR": str(launch.directory),
            "OTEL_SDK_DISABLED": "true",
        }
    )
    # The parent-death signal stops the server even if this process is killed.
    arguments = ["setpriv", "--pdeathsig", "TERM", "taskset", "-c", str(launch.cpu), *map(str, command)]
    with subprocess.Popen(arguments, env=environment, cwd=launch.directory, stdout=sys.stderr) as process:
        try:
            yield process.pid
        finally:
            process.terminate()


@contextmanager
def launch_nginx(launch: Launch) -> Iterator[Server]:
    port = find_free_port()
    (launch.directory / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid nginx.pid;
        events {{ worker_connections 4096; }}
        http {{ access_log off; keepalive_requests 1000000000; server {{ listen 127.0.0.1:{port}; return 200; }} }}
    """)
    with run_process(launch, ["nginx", "-p", launch.directory, "-c", "nginx.conf", "-e", "stderr"]):
        yield Server(f"http://127.0.0.1:{port}/v1/predict")


@contextmanager
def launch_fastapi(launch: Launch) -> Iterator[Server]:
    port = find_free_port()
    options = "--host 127.0.0.1 --loop uvloop --http httptools --no-access-log --no-proxy-headers --log-level error"
    command = [install_environment("fastapi") / "bin/uvicorn", "fastapi_model:app", "--port", port, *options.split()]
    with run_process(launch, command):
        yield Server(f"http://127.0.0.1:{port}/v1/predict")


@contextmanager
def launch_mlserver(launch: Launch, *, has_batching: bool) -> Iterator[Server]:
    port, grpc_port = find_free_port(), find_free_port()
    settings = {
        "host": "127.0.0.1",
        "http_port": port,
        "grpc_port": grpc_port,
        "metrics_endpoint": None,
        "parallel_workers": 0,
        "gzip_enabled": False,
        "debug": False,
    }
    model_settings = {"name": "expunge", "implementation": "mlserver_model.ExpungeModel"}
    if has_batching:
        model_settings |= {"max_batch_size": 64, "max_batch_time": 0.002}
    (launch.directory / "settings.json").write_text(json.dumps(settings))
    (launch.directory / "model-settings.json").write_text(json.dumps(model_settings))
    with run_process(launch, [install_environment("mlserver") / "bin/mlserver", "start", launch.directory]) as pid:
        yield Server(f"http://127.0.0.1:{port}{INFERENCE_PATH}", grpc_address=f"127.0.0.1:{grpc_port}", pid=pid)


@contextmanager
def launch_triton(launch: Launch) -> Iterator[Server]:
    """Run the wheel's `tritonserver` directly, which saves PyTriton's proxy between the backend and the model."""
    port, grpc_port = find_free_port(), find_free_port()
    version = sysconfig.get_python_version()
    environment_directory = install_environment("triton")
    packages = environment_directory / f"lib/python{version}/site-packages"
    distribution = packages / "pytriton/tritonserver"
    backend_directory = shutil.copytree(distribution / "backends/python", launch.directory / "backends/python")
    shutil.copy(distribution / f"python_backend_stubs/{version}/triton_python_backend_stub", backend_directory)
    model_directory = launch.directory / "models/expunge"
    (model_directory / "1").mkdir(parents=True)
    shutil.copy(SERVER_DIRECTORY / "triton_model.py", model_directory / "1/model.py")
    (model_directory / "config.pbtxt").write_text("""
        backend: "python"
        max_batch_size: 4096
        input { name: "text" data_type: TYPE_STRING dims: 1 }
        output { name: "score" data_type: TYPE_FP64 dims: 1 }
        instance_group { kind: KIND_CPU count: 1 }
        dynamic_batching {}
    """)
    options = (
        f"--model-repository models --backend-directory {backend_directory.parent} --http-address 127.0.0.1 "
        f"--http-port {port} --http-thread-count 1 --allow-metrics false --log-info false "
        f"--grpc-address 127.0.0.1 --grpc-port {grpc_port} --exit-timeout-secs 2"
    )
    variables = {
        # The embedded interpreter imports NumPy from the first python3 on PATH, and NumPy 2 corrupts its tensors.
        "PATH": f"{environment_directory / 'bin'}{os.pathsep}{os.environ['PATH']}",
        "PYTHONPATH": str(packages),
        "LD_LIBRARY_PATH": f"{packages / 'nvidia_pytriton.libs'}:{sysconfig.get_config_var('LIBDIR')}",
    }
    with run_process(launch, [distribution / "bin/tritonserver", *options.split()], variables) as pid:
        yield Server(f"http://127.0.0.1:{port}{INFERENCE_PATH}", grpc_address=f"127.0.0.1:{grpc_port}", pid=pid)
