"""`init-certificates` renews exactly the certificates that no longer name their node."""

from datetime import timedelta

import pytest
from cryptography import x509

from expunge.cluster.credentials import write_certificates
from expunge.config import NodeConfig


@pytest.mark.parametrize("hosts", [("127.0.0.1", "127.0.0.2"), ("a.test", "b.test"), ("a.test", "0:0:0:0:0:0:0:1")])
def test_certificate_is_renewed_after_a_change_of_host(tmp_path, hosts):
    nodes = [NodeConfig("a", hosts[0]), NodeConfig("b", "127.0.0.3")]
    write_certificates(tmp_path, nodes, timedelta(days=1), ["shared.test"])
    nodes[0] = NodeConfig("a", hosts[1])
    assert write_certificates(tmp_path, nodes, timedelta(days=1)) == [tmp_path / "a"]
    certificate = x509.load_pem_x509_certificate((tmp_path / "a" / "certificate.pem").read_bytes())
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    assert [str(name.value) for name in names] == [hosts[1].replace("0:0:0:0:0:0:0:", "::"), "shared.test"]
    assert write_certificates(tmp_path, nodes, timedelta(days=1)) == []
