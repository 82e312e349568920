"""All nodes in the output directory of `init-certificates` trust the same authority."""

from datetime import timedelta

import pytest

from expunge.cluster.credentials import write_certificates
from expunge.config import NodeConfig
from expunge.errors import InvalidInputError


def test_renewal_without_the_secret_leaves_one_authority(tmp_path):
    nodes = [NodeConfig("a", "a.test"), NodeConfig("b", "b.test")]
    write_certificates(tmp_path, nodes, timedelta(days=1))
    (tmp_path / "ca.secret").unlink()
    with pytest.raises(InvalidInputError, match=r"ca\.secret is absent"):
        write_certificates(tmp_path, [NodeConfig("a", "new.test"), nodes[1]], timedelta(days=1))
    assert (tmp_path / "a" / "ca.pem").read_bytes() == (tmp_path / "b" / "ca.pem").read_bytes()
