"""A body that repeats a key is refused, because a decoder keeps only its last value."""

import pytest

from expunge.api import ErasureBody
from expunge.errors import InvalidInputError
from expunge.services.gateway.http import decode_body


@pytest.mark.parametrize(
    "body",
    [
        b'{"user_ids": ["ann"], "user_ids": ["bob"]}',
        b'{"user_ids": ["ann"], "user\\u005fids": ["bob"], "reference": "a:b"}',
        b'{"records": [{"user_id": "ann", "record_id": "m1", "record_id": "m2"}]}',
    ],
)
def test_erasure_with_a_repeated_key_is_refused(body):
    with pytest.raises(InvalidInputError, match="repeats a key"):
        decode_body(body, ErasureBody)


def test_objects_may_share_their_keys():
    body = b'{"records": [{"user_id": "ann", "record_id": "m1"}, {"user_id": "ann", "record_id": "m2"}]}'
    assert len(decode_body(body, ErasureBody).records) == 2
