"""The OpenAPI document against the specification, the source of the routes, and a real cluster's answers."""

import re
from pathlib import Path

import jsonschema
import openapi_spec_validator
import pytest

import expunge.services
from expunge.cluster.temporary import TemporaryCluster
from expunge.format_versions import PROTOCOL_VERSION
from expunge.services.worker.protocol import ENROLLMENT_PATH
from tests.support.ensembles import SECOND_CONFIG
from tests.support.system import create_config, create_records, send_request
from tests.support.waiting import WAIT_SECONDS, wait_until

pytestmark = pytest.mark.xdist_group("openapi")

SERVICES_DIRECTORY = Path(expunge.services.__file__).parent
INFERENCE_BODY = {"inputs": [{"name": "text", "shape": [1], "datatype": "BYTES", "data": ["word1"]}]}
# By operation id. A route with a body fails the test until it has an example here.
EXAMPLE_BODIES = {
    "check_archive": {"erasure_ids": ["0" * 32]},
    "set_thresholds": {"thresholds": {"label": 0.7}},
    "enroll_worker": {"protocol_version": PROTOCOL_VERSION, "has_trainers": True},
    "create_ensemble": SECOND_CONFIG,
    "create_erasure": {"user_ids": ["u0"]},
    "ingest_records": {"records": [{"user_id": "u0", "text": "suppressed", "label": 1}]},
    "create_receipt": {"user_id": "u0", "check_version": 1},
    "create_user_receipts": {"user_ids": ["u0", "u1"]},
    "confirm_retention": {"max_age_days": 36500},
    "export_user": {"user_id": "u1"},
    "search_conflicts": {"user_id": "u1"},
    "preview_erasure": {"user_ids": ["u1"]},
    "search_damaged_ids": {"user_ids": ["u1"]},
    "check_ids": {"user_ids": ["u1"]},
    "search_erased_spellings": {"user_ids": ["u1"]},
    "preview_records": {"records": [{"user_id": "u1", "record_id": "r1"}]},
    "get_results": {"user_ids": ["u0"]},
    "predict_scores": {"texts": ["word1"]},
    "infer_model": INFERENCE_BODY,
    "infer_model_version": INFERENCE_BODY,
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    config = create_config(extra="[retention]\nmax_age_days = 36500\n")
    with TemporaryCluster(tmp_path_factory.mktemp("openapi"), config, node_count=4) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def document(cluster):
    description = cluster.read_description()
    return send_request(description.gateway_urls[0], "GET", "/openapi.json", description.monitor_token).body


def list_operations(document):
    return [(method.upper(), path, item) for path, items in document["paths"].items() for method, item in items.items()]


def validate_body(document, content, body):
    jsonschema.validate(body, content["application/json"]["schema"] | {"components": document["components"]})


def test_document_is_valid_and_describes_every_operation(document):
    openapi_spec_validator.validate(document)
    for method, path, item in list_operations(document):
        assert item["description"], f"the handler of {method} {path} has no docstring"
        assert item["responses"]["200"]["content"], f"{method} {path} has no Contract"


def test_document_lists_every_route_in_the_source(document):
    source = "".join(path.read_text() for path in (SERVICES_DIRECTORY / "gateway").glob("*.py"))
    source = source.replace("ENROLLMENT_PATH", f'"{ENROLLMENT_PATH}"')
    routes = set(re.findall(r'Endpoint\(\s*"(\w+)",\s*"([^"]+)"', source.replace(":int}", "}")))
    operations = list_operations(document)
    assert routes == {(method, path) for method, path, item in operations if "gateway" in item["tags"]}
    predictor_paths = [path for _, path, item in operations if "predictor" in item["tags"]]
    suffixes = re.findall(r'b"(/[\w/]+)"', (SERVICES_DIRECTORY / "predictor" / "routes.py").read_text())
    assert len(suffixes) >= 9
    assert [suffix for suffix in suffixes if not any(path.endswith(suffix) for path in predictor_paths)] == []


def test_every_operation_answers_as_documented(cluster, document):
    description = cluster.read_description()
    with cluster.create_client() as client:
        client.ingest(create_records())
        erasure = client.erase(["u0"], wait="purged")
        version = client.wait_until_settled(WAIT_SECONDS).version
    for url in (description.gateway_urls[0], description.predictor_urls[0]):
        wait_until(lambda url=url: send_request(url, "GET", "/health/ready", None).status == 200)
    values = {"id": erasure.id, "index": 0, "version": version, "model": "expunge", "name": "status.js"}
    values["digest"] = 64 * "0"  # This cluster has no base. `test_bases.py` backs one up.
    # Routes with `version` come first, because creating an ensemble publishes later versions. Deletions come last.
    operations = list_operations(document)
    operations.sort(key=lambda operation: ("{version}" not in operation[1], operation[0] == "DELETE"))
    for method, path, item in operations:
        target = path.format(**values | ({"name": "node-2"} if method in ("PUT", "DELETE") else {}))
        if (method, path) == ("DELETE", "/v1/quorum/{name}"):
            target = path.format(name="node-3")  # It is no member, so the request is complete at once.
        if path.startswith("/v1/ensembles/"):
            target = path.format(name="second" if method in ("PUT", "DELETE") else "default")
        if path.endswith("/pins"):
            target = path.format(name="default")
        body = EXAMPLE_BODIES[item["operationId"]] if "requestBody" in item else None
        if body is not None:
            validate_body(document, item["requestBody"]["content"], body)
        token_names = [name for requirement in item["security"] for name in requirement]
        token = getattr(description, token_names[0]) if token_names else None
        for url in {server["description"]: server["url"] for server in reversed(item["servers"])}.values():
            if token is not None:
                refusal = send_request(url, method, target, None, body)
                assert refusal.status == 401, f"{method} {path}"
                validate_body(document, item["responses"]["default"]["content"], refusal.body)
            reply, content = send_request(url, method, target, token, body), item["responses"]["200"]["content"]
            expected_status = 404 if "{digest}" in path else 200
            assert reply.status == expected_status, f"{method} {path}: {reply.body}"
            if expected_status != 200:
                validate_body(document, item["responses"]["default"]["content"], reply.body)
            elif "application/json" in content:
                validate_body(document, content, reply.body)
            else:
                assert {reply.headers["content-type"].partition(";")[0], "*/*"} & content.keys(), f"{method} {path}"
