"""The SDK checks the value of another library's scalar, and not only its protocols."""

import json
import math

import numpy as np
import pyarrow as pa
import pytest

from expunge.client.bodies import ErasureItemBody, encode_erasure_body, encode_record
from expunge.errors import InvalidInputError


class Tensor:
    """Has the protocols of a scalar of PyTorch, and of a boolean of NumPy 2.2."""

    def __init__(self, value):
        self._value = value

    def __index__(self):
        return int(self._value)

    def tolist(self):
        return self._value


@pytest.mark.parametrize("value", [Tensor(True), Tensor(1.0), np.True_, np.array(True), pa.scalar(None, pa.int64())])
def test_scalar_that_holds_no_integer_is_no_id(value):
    for user_ids, records in [([value], []), ([7, value], []), ([], [{"user_id": "u", "record_id": value}])]:
        with pytest.raises(InvalidInputError, match="must be a string or an integer"):
            encode_erasure_body(user_ids, records)


@pytest.mark.parametrize("user_ids", [[Tensor(0), Tensor(1)], np.arange(2), pa.array([0, 1]), [0, np.uint8(1)]])
def test_integer_scalars_are_ids(user_ids):
    assert json.loads(encode_erasure_body(user_ids, []))["user_ids"] == ["0", "1"]


def test_null_in_an_arrow_column_is_one_invalid_item():
    assert json.loads(ErasureItemBody(pa.array([5, None, 7]), [], False, None, None).data)["user_ids"] == [
        "5",
        None,
        "7",
    ]


@pytest.mark.parametrize(
    "fields",
    [
        {"weight": math.inf},
        {"weight": math.nan},
        {"weight": np.float32("nan")},
        {"weight": np.float64("-inf")},
        {"revision": math.inf},
        {"created_at": math.inf},
        {"labels": {"spam": math.inf}},
    ],
)
def test_number_without_a_json_form_does_not_become_an_absent_field(fields):
    with pytest.raises(InvalidInputError, match="must be finite"):
        encode_record({"user_id": "u", "text": "t"} | fields, 0)


def test_missing_values_become_null():
    record = {"user_id": "u", "weight": None, "record_id": math.nan, "labels": {"weight": np.float64("nan")}}
    assert json.loads(encode_record(record, 0)) == record | {"record_id": None, "labels": {"weight": None}}
