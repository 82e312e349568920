"""An invalid request for a new ensemble is refused as invalid input."""

import pytest

from expunge.errors import ExpungeError, InvalidInputError
from tests.support.system import create_config


def test_seed_above_64_bits_is_invalid_input(start_cluster):
    with start_cluster(create_config(), node_count=1).create_client() as client, pytest.raises(ExpungeError) as error:
        client.create_ensemble("next", {"ensemble": {"seed": 2**64}})
    assert isinstance(error.value, InvalidInputError)
