"""What a derived token may read, what an item's result quotes, and what a stopped predictor leaves."""

import hashlib
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from expunge.api import RecordKey
from expunge.client.prediction_tokens import derive_prediction_token
from expunge.cluster.credentials import generate_secrets
from expunge.config import NamedToken
from expunge.data.records.json_items import create_item_error, create_item_results
from expunge.errors import ForbiddenError
from expunge.services.authorization import Authorizer, compute_predictor_digests
from expunge.services.predictor.metrics import PredictorMetrics
from tests.support.fake_serving import create_config, start_predictor
from tests.support.waiting import wait_until

TOKEN = "t" * 32


@pytest.mark.parametrize("scopes", [("monitor",), ("monitor", "predict"), ("admin",)])
def test_derived_token_has_at_most_the_predict_scope(scopes):
    secrets = replace(generate_secrets(), named_tokens={"name": NamedToken(scopes=scopes, values=(TOKEN,))})
    authorizer = Authorizer(lambda: compute_predictor_digests(secrets))
    header = f"Bearer {derive_prediction_token(TOKEN)}".encode()
    authorizer.check_scope(f"Bearer {TOKEN}".encode(), "monitor")
    with pytest.raises(ForbiddenError):
        authorizer.check_scope(header, "monitor")
    if scopes == ("monitor",):
        with pytest.raises(ForbiddenError, match="has no scope"):
            authorizer.check_scope(header, "predict")
    else:
        assert authorizer.check_scope(header, "predict").name == "name"


def test_result_of_an_item_does_not_quote_its_unknown_key():
    with pytest.raises(msgspec.ValidationError) as error:
        msgspec.json.decode(b'{"user4711": "message"}', type=RecordKey)
    assert b"user4711" not in msgspec.json.encode(create_item_results(1, {0: create_item_error(0, str(error.value))}))


@pytest.mark.parametrize(
    ("key", "is_quoted"), [("userId", True), ("user_id1", False), ("a` - at `$.alice", False), ("alice", False)]
)
def test_only_a_misspelled_field_is_quoted(key, is_quoted):
    with pytest.raises(msgspec.ValidationError) as error:
        msgspec.convert({key: "message"}, RecordKey)
    item_error = create_item_error(0, str(error.value))
    assert (key[-5:] in item_error.reason, key[-5:] in item_error.field) == (is_quoted, is_quoted)


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux keeps the counters in /dev/shm")
async def test_stopped_predictor_leaves_no_shared_memory_file(tmp_path):
    config = create_config()
    async with start_predictor(tmp_path, replace(config, serving=replace(config.serving, processes_per_node=2))):
        pass
    paths = list(Path("/dev/shm").glob(f"expunge-*-{hashlib.sha256(bytes(tmp_path)).hexdigest()[:16]}"))
    for path in paths:
        path.unlink()
    assert paths == []


def test_successor_of_a_stopped_process_shares_the_counters_of_the_others(tmp_path):
    first, second = (PredictorMetrics(tmp_path, index, process_count=2) for index in range(2))
    first.set_values(version=71)
    second.close()
    successor = PredictorMetrics(tmp_path, 1, process_count=2)
    assert b'version{process="0"} 71' in successor.encode_text()
    first.close()
    successor.close()


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux keeps the counters in /dev/shm")
def test_table_of_a_killed_process_is_removed_at_the_next_start(tmp_path):
    pattern = f"expunge-*-{hashlib.sha256(bytes(tmp_path)).hexdigest()[:16]}"
    code = (
        "import pathlib, sys; from expunge.services.predictor.metrics import PredictorMetrics;"
        " metrics = PredictorMetrics(pathlib.Path(sys.argv[1]), 0, 2); print(flush=True); input()"
    )
    with subprocess.Popen(
        [sys.executable, "-c", code, tmp_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as child:
        child.stdout.readline()
        assert list(Path("/dev/shm").glob(pattern))
        child.kill()
    metrics = PredictorMetrics(tmp_path / "other", 0, process_count=2)
    wait_until(lambda: not list(Path("/dev/shm").glob(pattern)))  # Another test may be removing it.
    metrics.close()
