"""Both prediction protocols accept gzip bodies up to a limit, and texts that end in half of a surrogate pair."""

import gzip
import json

import pytest

from expunge.services.predictor.routes import MAX_DECOMPRESSED_BYTES
from tests.support.fake_serving import encode_request, start_predictor


def encode_body(path: str, texts: list[str]) -> bytes:
    tensor = {"name": "text", "shape": [len(texts)], "datatype": "BYTES", "data": texts}
    return json.dumps({"texts": texts} if path == "/v1/predict" else {"inputs": [tensor]}).encode()


@pytest.mark.parametrize("path", ["/v1/predict", "/v2/models/expunge/infer"])
async def test_gzip_body_and_lone_surrogate_get_the_scores_of_the_plain_body(tmp_path, path):
    body = encode_body(path, ["hello", "win \ufffd"])
    async with start_predictor(tmp_path) as running:
        expected = await running.send_request(encode_request(body, path))
        for request in (
            encode_request(gzip.compress(body), path, Content_Encoding="gzip"),
            encode_request(encode_body(path, ["hello", "win \ud83d"]), path),
        ):
            response = await running.send_request(request)
            assert (response.status, response.body) == (200, expected.body)
        large_body = gzip.compress(body + b" " * MAX_DECOMPRESSED_BYTES)
        assert (await running.send_request(encode_request(large_body, path, Content_Encoding="gzip"))).status == 413
