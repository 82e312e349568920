"""Measure the Open Inference Protocol over gRPC and over HTTP on one core: Expunge, and its peers on the same weights.

h2load repeats one request in a closed loop. The scores over gRPC are compared with those over HTTP, which are the
model's, and every reply under load must have the size of the checked one. This needs what `serving.py` does, with
h2load (Debian's nghttp2-client) in place of wrk.
"""

import dataclasses
import re
import struct
import subprocess
import sys
import tempfile
import urllib.request
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urljoin

import grpc
import numpy as np
import psutil
from tritonclient.grpc import service_pb2

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from benchmarks.harness.output import print_progress, print_result
from benchmarks.harness.profiles import create_parser, create_profile
from benchmarks.peers.launchers import INFERENCE_PATH, Server
from benchmarks.peers.serving import START_TIMEOUT_SECONDS, encode_body, fetch_scores, start_servers

INFERENCE_METHOD = "/inference.GRPCInferenceService/ModelInfer"
GRPC_CONNECTION_COUNT = 4
# A flag for compression, and the message's size.
FRAME_HEADER = struct.Struct(">BI")


class Workload(NamedTuple):
    url: str
    options: list[str]
    body: bytes
    reply_size: int


def create_grpc_workload(server: Server, texts: list[str], concurrency: int) -> Workload:
    contents = {"bytes_contents": [text.encode() for text in texts]}
    tensor = {"name": "text", "datatype": "BYTES", "shape": [len(texts), 1], "contents": contents}
    message = service_pb2.ModelInferRequest(model_name="expunge", inputs=[tensor]).SerializeToString()
    metadata = [(name.lower(), value) for name, value in server.headers.items()]
    with grpc.insecure_channel(server.grpc_address, [("grpc.enable_http_proxy", 0)]) as channel:
        reply = channel.unary_unary(INFERENCE_METHOD)(message, START_TIMEOUT_SECONDS, metadata, wait_for_ready=True)
    response = service_pb2.ModelInferResponse.FromString(reply)
    scores = response.outputs[0].contents.fp64_contents or np.frombuffer(response.raw_output_contents[0])
    if list(scores) != fetch_scores(server, texts):
        raise RuntimeError(f"the scores of {server.grpc_address} differ from those over HTTP")
    options = [f"-c{GRPC_CONNECTION_COUNT}", f"-m{max(concurrency // GRPC_CONNECTION_COUNT, 1)}"]
    options += ["-Hcontent-type: application/grpc", "-Hte: trailers"]
    body = FRAME_HEADER.pack(0, len(message)) + message
    return Workload(f"http://{server.grpc_address}{INFERENCE_METHOD}", options, body, FRAME_HEADER.size + len(reply))


def create_http_workload(server: Server, texts: list[str], concurrency: int) -> Workload:
    body = encode_body(server, texts).encode()
    request = urllib.request.Request(server.url, body, server.headers | {"Content-Type": "application/json"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
        reply_size = len(response.read())
    return Workload(server.url, ["--h1", f"-c{concurrency}", "-Hcontent-type: application/json"], body, reply_size)


def read_cpu_seconds(pid: int) -> float:
    process = psutil.Process(pid)
    return sum(sum(item.cpu_times()[:2]) for item in (process, *process.children(recursive=True)))


def measure_workload(server: Server, workload: Workload, request_count: int) -> tuple[int, int]:
    """Return the requests a second, and the server's CPU microseconds for each."""
    with tempfile.NamedTemporaryFile() as body_file:
        Path(body_file.name).write_bytes(workload.body)
        command = ["h2load", f"-n{request_count}", "-d", body_file.name, *workload.options]
        command += [f"-H{name.lower()}: {value}" for name, value in server.headers.items()]
        start_cpu_seconds = read_cpu_seconds(server.pid)
        output = subprocess.check_output([*command, workload.url], text=True)
        cpu_seconds = read_cpu_seconds(server.pid) - start_cpu_seconds
    # An error of gRPC has the HTTP status 200, and no data.
    if f"({request_count * workload.reply_size}) data" not in output or f" {request_count} 2xx" not in output:
        raise RuntimeError(f"{workload.url} has not answered every request:\n{output}")
    return round(float(re.search(r"([\d.]+) req/s", output)[1])), round(1e6 * cpu_seconds / request_count)


def main() -> None:
    parser = create_parser(__doc__, ("seed", "scale", "shards"))
    systems = ["expunge", "triton", "mlserver", "mlserver_batching"]
    parser.add_argument("--systems", nargs="+", choices=systems, default=systems)
    parser.add_argument("--messages", nargs="+", type=int, default=[1, 64], help="messages in each request")
    parser.add_argument("--concurrency", type=int, default=128, help="requests in progress")
    parser.add_argument("--seconds", type=float, default=3, help="approximate duration of each measurement")
    parser.add_argument("--repeats", type=int, default=3, help="measurements of each system, in alternation")
    arguments = parser.parse_args()
    results: dict[str, dict[str, list[int]]] = {}
    with start_servers(create_profile(arguments), arguments.systems, serves_grpc=True) as (servers, messages):
        servers.pop("expunge_without_token", None)
        for message_count in arguments.messages:
            texts, workloads = messages[:message_count], {}
            for name, server in servers.items():
                inference_server = dataclasses.replace(server, url=urljoin(server.url, INFERENCE_PATH))
                workloads[name, "grpc"] = create_grpc_workload(server, texts, arguments.concurrency)
                workloads[name, "http"] = create_http_workload(inference_server, texts, arguments.concurrency)
                if server.url != inference_server.url:
                    workloads[name, "native_http"] = create_http_workload(server, texts, arguments.concurrency)
            warm_up_count = 8 * arguments.concurrency
            rates = {key: measure_workload(servers[key[0]], item, warm_up_count)[0] for key, item in workloads.items()}
            for (name, protocol), workload in list(workloads.items()) * arguments.repeats:
                request_count = max(round(arguments.seconds * rates[name, protocol]), warm_up_count)
                rate, microseconds = measure_workload(servers[name], workload, request_count)
                print_progress(f"{name}, {protocol}: {message_count=}, {rate=}, {microseconds=}")
                result = results.setdefault(f"{name}_{protocol}_{message_count}_messages", {})
                result.setdefault("requests_per_second", []).append(rate)
                result.setdefault("cpu_microseconds", []).append(microseconds)
    print_result(results, arguments.json)


if __name__ == "__main__":
    main()
