"""A real predictor with gRPC, against the fakes of `fake_serving.py`."""

import contextlib

from tritonclient.grpc import service_pb2

from expunge.cluster.ports import reserve_ports
from expunge.config import ClusterConfig, NodeConfig, ServingConfig
from tests.support.fake_serving import create_config, start_predictor

TEXT_TENSOR = {"name": "text", "datatype": "BYTES", "shape": [1], "contents": {"bytes_contents": [b"private"]}}


@contextlib.asynccontextmanager
async def start_grpc_predictor(tmp_path, ensemble=None, tls=None, **options):
    """Yield the running predictor, and its address."""
    with contextlib.ExitStack() as reservations:
        node = NodeConfig("node-0", base_port=reserve_ports(1, reservations))
        serving = ServingConfig(lease_seconds=30, drain_seconds=0, grpc=True)
        config = create_config(ensemble=ensemble, serving=serving, cluster=ClusterConfig(nodes=(node,), tls=tls))
        async with start_predictor(tmp_path, config, **options) as running:
            yield running, f"127.0.0.1:{node.get_port('grpc')}"


def encode_request(**fields):
    return service_pb2.ModelInferRequest(
        **{"model_name": "expunge", "inputs": [TEXT_TENSOR]} | fields
    ).SerializeToString()
