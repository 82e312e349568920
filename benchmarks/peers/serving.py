"""Measure requests a second on one core: Expunge, its peers on the same weights and kernels, and nginx's empty reply.

wrk sends the same Zipf-skewed messages to each system from other cores, in a closed loop, and the best connection count
is reported. Each system's scores are first compared with the model's. Expunge is one predictor of a cluster on etcd,
whose other processes run on other cores. This needs Linux, three CPUs, and wrk, nginx, etcd and uv on PATH.
"""

import functools
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from benchmarks.harness.clusters import Endpoints, import_tables
from benchmarks.harness.output import print_progress, print_result
from benchmarks.harness.profiles import Profile, create_parser, create_profile
from benchmarks.harness.verification import compute_scores
from benchmarks.peers import launchers
from benchmarks.peers.launchers import Launch, Server
from expunge.cluster.defaults import load_initial_config
from expunge.cluster.temporary import TemporaryCluster
from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.files.synthetic import SyntheticData
from expunge.models.weights import encode_weights
from expunge.training.audit import train_records

PEERS = {
    "nginx": launchers.launch_nginx,
    "triton": launchers.launch_triton,
    "mlserver": functools.partial(launchers.launch_mlserver, has_batching=False),
    "mlserver_batching": functools.partial(launchers.launch_mlserver, has_batching=True),
    "fastapi": launchers.launch_fastapi,
}
SYSTEMS = [*PEERS, "expunge"]
BODY_COUNT = 5000
START_TIMEOUT_SECONDS = 60


@contextmanager
def launch_expunge(launch: Launch, profile: Profile, table: pa.Table, serves_grpc: bool) -> Iterator[dict[str, Server]]:
    config = profile.format_config().replace("serving = {", f"serving = {{ grpc = {json.dumps(serves_grpc)},")
    with TemporaryCluster(launch.directory, config, metadata="etcd") as cluster:
        description = cluster.read_description()
        endpoints = Endpoints(description.gateway_urls, description.token)
        import_tables(endpoints, [table], profile.timeout_seconds)
        # With an older token, a predictor that is still loading models answers from an earlier version.
        with endpoints.create_client() as client:
            settled_version = client.get_status().version
        (pid,) = [entry.pid for entry in description.processes if (entry.role, entry.node) == ("predictor", "node-0")]
        for thread in psutil.Process(pid).threads():
            os.sched_setaffinity(thread.id, [launch.cpu])
        url = f"{description.predictor_urls[0]}/v1/predict"
        headers = {"Authorization": f"Bearer {description.predict_token}"}
        grpc_address = description.grpc_addresses[0] if serves_grpc else None
        yield {
            "expunge": Server(url, headers | {"Expunge-Min-Version": str(settled_version)}, grpc_address, pid),
            "expunge_without_token": Server(url, headers, grpc_address, pid),
        }


def encode_body(server: Server, texts: list[str]) -> str:
    if server.url.endswith(launchers.INFERENCE_PATH):
        return json.dumps({"inputs": [{"name": "text", "shape": [len(texts), 1], "datatype": "BYTES", "data": texts}]})
    return json.dumps({"texts": texts})


def fetch_scores(server: Server, texts: list[str]) -> list[float] | None:
    """Wait for `server` to start, and return its scores, or None for an empty reply."""
    headers = server.headers | {"Content-Type": "application/json"}
    request = urllib.request.Request(server.url, encode_body(server, texts).encode(), headers)
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while True:
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
                reply = json.loads(response.read() or "{}")
            return reply["outputs"][0]["data"] if "outputs" in reply else reply.get("scores")
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def measure_rate(server: Server, body_file: Path, connection_count: int, seconds: int) -> int:
    """Return the successful replies a second."""
    headers = server.headers | {"Content-Type": "application/json"}
    command = ["wrk", "-t4", f"-c{connection_count}", f"-d{seconds}", "-s", Path(__file__).with_name("requests.lua")]
    command += [f"-H{name}: {value}" for name, value in headers.items()]
    output = subprocess.check_output([*command, server.url, "--", body_file], text=True)
    reply_count, microseconds, error_reply_count, socket_error_count = map(int, output.splitlines()[-1].split())
    if error_reply_count or socket_error_count:
        print_progress(f"{server.url}: {connection_count=}, {error_reply_count=}, {socket_error_count=}")
    return round((reply_count - error_reply_count) * 1e6 / microseconds)


def draw_requests(messages: list[str], messages_per_request: int, seed: int) -> list[list[str]]:
    weights = 1 / np.arange(1, len(messages) + 1)
    shape = (BODY_COUNT, messages_per_request)
    rows = np.random.default_rng(seed).choice(len(messages), shape, p=weights / weights.sum())
    return [[messages[index] for index in row] for row in rows.tolist()]


@contextmanager
def start_servers(
    profile: Profile, names: Sequence[str], serves_grpc: bool = False
) -> Iterator[tuple[dict[str, Server], list[str]]]:
    """Yield the servers, whose scores have been checked, and messages. This process moves to the other CPUs."""
    synthetic = SyntheticData(profile.scale, profile.seed)
    table = pa.concat_tables(synthetic.iterate_chunks())
    messages = synthetic.generate_held_out(profile.message_count)["text"].to_pylist()
    specification = TrainingSpecification(
        EnsembleConfig(profile.shards, aggregation="count_weighted" if profile.model == "subword" else "mean_logit"),
        load_initial_config(None, profile.model).model,
    )
    voters = train_records(table, specification)
    expected_scores = compute_scores(specification, voters, messages[:64])
    *other_cpus, server_cpu = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cpus)

    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="expunge-serving-")))
        weights_directory = Path(tempfile.mkdtemp(dir=directory))
        for index, weights in voters.items():
            (weights_directory / str(index)).write_bytes(encode_weights(weights))
        servers: dict[str, Server] = {}
        for name in names:
            launch = Launch(server_cpu, Path(tempfile.mkdtemp(dir=directory)), weights_directory)
            if name == "expunge":
                servers |= stack.enter_context(launch_expunge(launch, profile, table, serves_grpc))
            else:
                servers[name] = stack.enter_context(PEERS[name](launch))
            scores = fetch_scores(servers[name], messages[:64])
            if name != "nginx" and not np.allclose(scores, expected_scores, rtol=1e-9, atol=0):
                raise RuntimeError(f"the scores of {name} differ from the model's")
        yield servers, messages


def main() -> None:
    parser = create_parser(__doc__, ("seed", "scale", "shards"))
    parser.add_argument("--model", choices=["logistic", "subword"], default="logistic")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--messages", nargs="+", type=int, default=[1, 64], help="messages in each request")
    parser.add_argument("--connection-counts", nargs="+", type=int, default=[16, 128, 1024])
    parser.add_argument("--seconds", type=int, default=3, help="duration of each measurement")
    parser.add_argument("--repeats", type=int, default=3, help="measurements of each system, in alternation")
    arguments = parser.parse_args()
    if arguments.model != "logistic" and set(arguments.systems) - {"expunge", "nginx"}:
        parser.error(f"--model {arguments.model} needs --systems expunge nginx, because the others serve logistic")
    profile = create_profile(arguments)
    with start_servers(profile, arguments.systems) as (servers, messages), tempfile.TemporaryDirectory() as directory:
        rates: dict[str, dict[str, list[int]]] = {name: {} for name in servers}
        body_file = Path(directory, "bodies")
        for message_count in arguments.messages:
            requests = draw_requests(messages, message_count, profile.seed)
            for name, server in list(servers.items()) * arguments.repeats:
                body_file.write_text("".join(f"{encode_body(server, texts)}\n" for texts in requests))
                rates_by_connections = {}
                for count in arguments.connection_counts:
                    rates_by_connections[count] = measure_rate(server, body_file, count, arguments.seconds)
                    # The reply arrives after the server has drained the requests that wrk abandoned.
                    fetch_scores(server, messages[:1])
                print_progress(f"{name}: {message_count=}, {rates_by_connections=}")
                rates[name].setdefault(f"{message_count}_messages", []).append(max(rates_by_connections.values()))
    print_result({"requests_per_second": rates}, arguments.json)


if __name__ == "__main__":
    main()
