"""P8 for the checkpoints and models that are in a store's buffer pool or a trainer's shared buffers."""

import random
import sys

import numpy as np
import pyarrow as pa
import pytest

from expunge.data.records.schema import get_record_schema
from expunge.models.base import pack_texts
from expunge.models.registry import describe_environment, load_model
from expunge.models.weights import encode_sparse_weights
from expunge.training.audit import train_records
from faults.memory_search import read_buffer_pool, read_shared_buffers
from tests.support.in_memory_shard import ONE_SHARD, create_record
from tests.support.system import MODEL_TABLE
from tests.support.waiting import WAIT_SECONDS, wait_until

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="the search reads /proc")

# A job lasts several seconds, and each slice is too short for a replicated checkpoint.
CONFIG = f"{MODEL_TABLE}[ensemble]\nshard_count = 1\n[training]\nslots_per_node = 1\nmin_slice_seconds = 0.15\n"
SLICE_COUNT = 24
SIGNATURE_BYTES = 64


def create_canary(user_id: str):
    """Return the only record of the first slice, so that the first checkpoint lists exactly its weights."""
    return create_record(user_id, 0) | {"text": " ".join(f"{user_id}x{index}" for index in range(8))}


def create_other_records():
    """The checkpoint of the second slice is large enough for a pack to pass through a shared buffer."""
    generator = random.Random(0)
    large_slice = [
        create_record(f"u{index}", 1) | {"text": " ".join(f"w{generator.getrandbits(32)}" for _ in range(40))}
        for index in range(800)
    ]
    return large_slice + [create_record("u0", offset, f"r{offset}") for offset in range(2, SLICE_COUNT)]


def compute_checkpoint_signature(canary) -> bytes:
    model = load_model(ONE_SHARD)
    state = model.create_state()
    model.train_slice(state, pack_texts([canary["text"]]), np.array([canary["label"]], np.int8))
    return np.flatnonzero(state["parameters"].any(axis=1)).astype("<u4").tobytes()


def compute_model_signature(canary, other_records) -> bytes:
    """Return bytes of the stored model that it has only if it was trained on `canary`."""
    schema, environment = get_record_schema(ONE_SHARD.ensemble), describe_environment(load_model(ONE_SHARD))
    tainted_data, clean_data = (
        bytes(encode_sparse_weights(train_records(pa.Table.from_pylist(records, schema), ONE_SHARD)[0], environment))
        for records in ([canary, *other_records], other_records)
    )
    offsets = range(len(tainted_data) // 2 // SIGNATURE_BYTES * SIGNATURE_BYTES, len(tainted_data), SIGNATURE_BYTES)
    return next(part for offset in offsets if (part := tainted_data[offset:][:SIGNATURE_BYTES]) not in clean_data)


def test_no_buffer_holds_a_checkpoint_or_model_of_a_purged_user(start_cluster):
    cluster, other_records = start_cluster(CONFIG), create_other_records()
    processes = cluster.read_description().processes

    def read_pools() -> list[bytes]:
        return [read_buffer_pool(process.pid) for process in processes if process.role == "store"]

    def read_trainer_buffers() -> list[bytes]:
        pids = [process.pid for process in processes if process.role == "trainer"]
        return [data for pid in pids for data in read_shared_buffers(pid)]

    def has_signature(buffers: list[bytes], signature: bytes) -> bool:
        return any(signature in data for data in buffers)

    with cluster.create_client() as client:
        # The first user is erased after a job has finished.
        canary = create_canary("first")
        signatures = [compute_checkpoint_signature(canary), compute_model_signature(canary, other_records)]
        client.ingest([canary, *other_records])
        wait_until(lambda: has_signature(read_trainer_buffers(), signatures[0]))
        for signature in signatures:
            wait_until(lambda: has_signature(read_pools(), signature))  # noqa: B023
        client.erase(["first"]).wait_until("purged", WAIT_SECONDS)
        pools, trainer_buffers = read_pools(), read_trainer_buffers()
        assert [has_signature(pools + trainer_buffers, signature) for signature in signatures] == [False, False]
        # The retrain has overwritten the signature if it reused that buffer, so the trainers must hold nothing at all.
        assert trainer_buffers
        assert not any(data.strip(b"\0") for data in trainer_buffers)

        # The second user's erasure cancels the job, which has not yet passed its buffer to the store.
        canary = create_canary("second")
        signature = compute_checkpoint_signature(canary)
        client.ingest([canary])
        wait_until(lambda: has_signature(read_trainer_buffers(), signature))
        client.erase(["second"]).wait_until("purged", WAIT_SECONDS)
        assert not has_signature(read_pools() + read_trainer_buffers(), signature)
