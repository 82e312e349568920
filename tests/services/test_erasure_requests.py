"""A long list of ids takes vectorized paths, whose results and refusals must be those of each id alone."""

import numpy as np
import pytest

from expunge.config import EnsembleConfig
from expunge.data.records.id_columns import MIN_VECTORIZED_ROW_COUNT
from expunge.data.tombstones.index import compute_tombstones
from expunge.errors import InvalidInputError
from expunge.services.gateway.erasure_requests import (
    ErasureTargets,
    create_requests,
    list_canonical_ids,
    normalize_user_ids,
)

IDS = [
    *(7, -7, 2**53, "7", "007", "+7", "7.0", " 7", "7\n", "", "NULL", "x" * 1000, "\ud800", "e\u0301", "1,000"),
    *("Ann@Example.org", "+1 503 555 0143", "{123E4567-E89B-12D3-A456-426614174000}", "192.168.100.200"),
]


@pytest.mark.parametrize("is_verbatim", [False, True])
@pytest.mark.parametrize(
    ("id_type", "pattern", "valid_id"),
    [
        ("auto", None, "1"),
        ("auto", "[0-9]+", "1"),
        ("string", None, "a-b"),
        ("integer", None, 1),
        ("uuid", None, "123e4567-e89b-12d3-a456-426614174000"),
        ("phone", None, "+15035550143"),
        ("email", None, "ann@example.org"),
    ],
)
def test_id_in_a_long_list_is_treated_as_it_is_alone(id_type, pattern, valid_id, is_verbatim):
    ensemble = EnsembleConfig(user_id_type=id_type, user_id_pattern=pattern)
    prefix = [valid_id] * MIN_VECTORIZED_ROW_COUNT
    for value in IDS:
        try:
            (expected,) = normalize_user_ids([value], ensemble, "{}", is_verbatim)
        except InvalidInputError as error:
            expected = None
            with pytest.raises(InvalidInputError) as refusal:
                normalize_user_ids([*prefix, value], ensemble, "{}", is_verbatim)
            assert str(refusal.value) == f"{len(prefix)}{str(error)[1:]}"
        else:
            assert normalize_user_ids([*prefix, value], ensemble, "{}", is_verbatim)[-1] == expected
        assert list_canonical_ids([*prefix, value], ensemble, is_verbatim)[-2:] == [str(valid_id), expected]


@pytest.mark.parametrize("extra_keys", [[], [("7", None)], [("7", "a"), ("7", "b")]])
def test_tombstones_are_distinct_and_in_the_order_of_their_bytes(extra_keys):
    user_ids, record_ids = map(list, zip(*[(str(number), None) for number in range(1000)], *extra_keys, strict=True))
    key, ensemble = bytes(32), EnsembleConfig(shard_count=64)
    (_, request) = create_requests(
        [ErasureTargets(["1"], [None], 0), ErasureTargets(user_ids, record_ids, 0)], key, ensemble
    )
    tombstones, shard_indexes = compute_tombstones(user_ids, record_ids, key, ensemble)
    expected = dict(sorted(zip(map(bytes, tombstones), shard_indexes.tolist(), strict=True)))
    assert request.tombstones == b"".join(expected)
    assert np.frombuffer(request.shard_indexes, "<u2").tolist() == list(expected.values())
