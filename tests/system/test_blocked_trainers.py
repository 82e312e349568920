"""A build whose plug-in does not return from a slice, on real processes."""

import contextlib
import ctypes
import os

import pytest

from expunge.errors import ExpungeError
from expunge.models.base import unpack_texts
from tests.support.model_plugins import ByteModel
from tests.support.system import create_config, create_records
from tests.support.waiting import WAIT_SECONDS, wait_until

GIL_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-jobs-gil-blocks-other-ensembles.md"
)


class BlockingModel(ByteModel):
    library_class = ctypes.CDLL

    def train_slice(self, state, inputs, labels):
        if "blocking" in unpack_texts(inputs) and os.path.exists(os.environ["BLOCK_DIRECTORY"]):
            command = b'cd "$BLOCK_DIRECTORY" && touch started; while [ -e started ]; do sleep 0.2; done'
            self.library_class(None).system(command)
        super().train_slice(state, inputs, labels)


class GilHoldingModel(BlockingModel):
    library_class = ctypes.PyDLL


@pytest.mark.parametrize(
    ("class_name", "timeout_seconds"),
    [("BlockingModel", WAIT_SECONDS), pytest.param("GilHoldingModel", 20, marks=GIL_FAILURE)],
)
def test_promoted_plug_in_trains_after_a_blocked_build_is_deleted(
    start_cluster, tmp_path, monkeypatch, class_name, timeout_seconds
):
    (block_directory := tmp_path / "block").mkdir()
    monkeypatch.setenv("BLOCK_DIRECTORY", str(block_directory))
    config = create_config(extra='[model]\nname = "tests.support.model_plugins:ByteModel"\n')
    cluster, records = start_cluster(config, node_count=1), create_records(20)
    with cluster.create_client() as client:
        client.ingest([records[0] | {"text": "blocking"}, *records[2:]])
        client.wait_until_settled(WAIT_SECONDS)
        client.create_ensemble("next", {"model": {"name": f"tests.system.test_blocked_trainers:{class_name}"}})
        wait_until((block_directory / "started").exists)
        try:
            client.delete_ensemble("next")
            batch_number = client.ingest([records[1]]).batch_number
            with contextlib.suppress(TimeoutError, ExpungeError):
                client.wait_until_settled(timeout_seconds)
            assert client.get_status().trained_batch_number >= batch_number
        finally:
            (block_directory / "started").unlink()
