"""The disk search reports exactly the weights and the ids that a file holds."""

import io

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.models.weights import encode_weights
from expunge.training.state_delta import DeltaEncoder, copy_state
from faults.disk_search import decode_file
from tests.support.delta_v1 import DeltaEncoderV1

WEIGHT_INDEXES = [3, 70, 1000, 1001, 4095]


def test_truncated_delta_yields_the_weights_of_its_remaining_blocks() -> None:
    base = {"parameters": np.zeros((4096, 2), np.float32)}
    state = copy_state(base)
    state["parameters"][WEIGHT_INDEXES] = 1
    data = DeltaEncoderV1(base).encode_delta(state)
    results = {tuple(decode_file(data[:size]).checkpoint_weights.tolist()) for size in range(len(data) + 1)}
    assert results == {(), (3, 70), (3, 70, 1000, 1001), tuple(WEIGHT_INDEXES)}


def test_pack_yields_the_weights_of_every_checkpoint_before_a_torn_one() -> None:
    state = {"parameters": np.zeros((4096, 2), np.float32), "bias": np.zeros(2)}
    encoder, pack, expected = DeltaEncoder(state), b"", set()
    for indexes, is_full in [(WEIGHT_INDEXES, False), ([9], True), (range(2000, 3000), False), ([77], False)]:
        state["parameters"][list(indexes)] = state["bias"][0] = len(pack) + 1
        delta = encoder.encode_delta(state)
        pack += encode_weights(state) if is_full else delta
        expected.update(indexes)
        assert decode_file(pack + pack[:20]).checkpoint_weights.tolist() == sorted(expected)


@pytest.mark.parametrize("user_count", [12, 300, 20_000])
def test_compressed_ids_are_found_in_a_segment_without_its_footer(user_count) -> None:
    generator = np.random.default_rng(0)
    user_ids = [f"cnryu{number:010x}" for number in generator.integers(1 << 40, size=user_count)]
    pq.write_table(pa.table({"user_id": user_ids}), buffer := io.BytesIO(), compression="zstd", write_statistics=False)
    data = buffer.getvalue()[:-8]
    assert user_ids[5].encode() not in data
    assert decode_file(data).tokens == set(user_ids)
