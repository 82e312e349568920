"""Which controller may record the identity of a new cluster."""

from types import SimpleNamespace

import pytest

from expunge.config import ModelConfig
from expunge.errors import UnavailableError
from expunge.services.controller.server import Controller
from expunge.services.identity import IDENTITY_KEY


class IdentityWrittenError(Exception):
    pass


@pytest.mark.parametrize(
    ("options", "base_digest", "stored_identity", "expected_error"),
    [
        ({"base": "/source"}, "", None, UnavailableError),
        ({"base": "/source"}, "", b"identity", IdentityWrittenError),
        ({"base": "/source"}, "ab" * 32, None, IdentityWrittenError),
        ({}, "", None, IdentityWrittenError),
    ],
)
async def test_node_without_the_base_does_not_found_the_cluster(options, base_digest, stored_identity, expected_error):
    async def read(keys):
        return [{IDENTITY_KEY: stored_identity}[key] for key in keys]

    async def compare_and_write(expected_values, values):
        raise IdentityWrittenError

    controller = Controller.__new__(Controller)
    model = ModelConfig("package:Model", options=options, base_digest=base_digest)
    controller._settings, controller._identity = SimpleNamespace(config=SimpleNamespace(model=model)), None
    controller._store = SimpleNamespace(read=read, compare_and_write=compare_and_write)
    with pytest.raises(expected_error):
        await controller._check_identity()
