"""gRPC on a real cluster, whose nodes have two predictor processes."""

import numpy as np
import tritonclient.grpc as triton

from tests.support.system import compute_expected_scores, create_config, create_records, remove_users
from tests.support.waiting import WAIT_SECONDS

TEXTS = ["free money", "see you at lunch"]


def test_every_listed_address_serves_only_clean_versions_after_an_acknowledgment(start_cluster):
    cluster = start_cluster(create_config(extra="[serving]\ngrpc = true\nprocesses_per_node = 2\n"), metadata="etcd")
    description, records = cluster.read_description(), create_records()
    headers = {"authorization": f"Bearer {description.predict_token}"}
    tensor = triton.InferInput("text", [len(TEXTS)], "BYTES").set_data_from_numpy(np.array(TEXTS, object))
    grpc_clients = list(map(triton.InferenceServerClient, description.grpc_addresses))
    assert len(grpc_clients) == 3
    with cluster.create_client() as client:
        client.ingest(records)
        client.wait_until_settled(WAIT_SECONDS)
        erasure = client.erase(["u0"])
        for grpc_client in grpc_clients:
            version = grpc_client.infer("expunge", [tensor], headers=headers).get_response().model_version
            assert int(version) >= erasure.first_clean_version
        parameters = {"min_version": client.wait_until_settled(WAIT_SECONDS).version}
    for grpc_client in grpc_clients:
        with grpc_client:
            result = grpc_client.infer("expunge", [tensor], headers=headers, parameters=parameters)
        assert result.as_numpy("score").tolist() == compute_expected_scores(remove_users(records, ["u0"]), TEXTS)
