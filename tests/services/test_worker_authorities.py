"""The authorities of workers' predictors before and after the finalization of an upgrade."""

from types import SimpleNamespace

import msgspec
import pytest
from cryptography import x509

from expunge.api import PredictorList
from expunge.catalog import create_default_catalog
from expunge.cluster.credentials import generate_secrets
from expunge.config import ClusterConfig, Config, NodeConfig, ProcessSettings, TlsConfig
from expunge.data.tombstones.keys import derive_key
from expunge.services.gateway.worker_routes import WorkerRoutes
from expunge.services.identity import create_identity
from expunge.services.worker.protocol import Enrollment, compute_relay_salt
from expunge.transport.certificates import CertificateAuthority


def list_key_ids(certificates):
    return {
        item.extensions.get_extension_for_class(x509.AuthorityKeyIdentifier).value.key_identifier
        for item in x509.load_pem_x509_certificates(certificates.encode())
    }


@pytest.mark.parametrize("cluster_version", [1, 2])
async def test_authority_of_the_previous_release_is_used_until_the_finalization(tmp_path, cluster_version):
    secrets, config = generate_secrets(), Config(cluster=ClusterConfig(tls=TlsConfig("a", "b", "c")))
    node, key = NodeConfig("a", "127.0.0.1"), bytes.fromhex(secrets.tombstone_key)
    settings = ProcessSettings(role="gateway", node=node, node_directory=str(tmp_path), config=config, secrets=secrets)
    catalog = create_default_catalog(config.get_specification(), cluster_version)
    routes = WorkerRoutes(
        SimpleNamespace(settings=settings, catalog=catalog, tombstone_key=key, nodes=[], worker_predictor_urls=["url"])
    )
    salt = compute_relay_salt(create_identity(settings), settings.cluster_id)
    enrollment = Enrollment(
        protocol_version=0, config=config, model_version="", ensembles=(), relay_salt=salt, training_keys={}
    )
    request = SimpleNamespace(headers={"Authorization": f"Bearer {secrets.worker_token}"})
    enrollment = routes._add_predictor_credentials(enrollment, request, "127.0.0.1")
    listing = msgspec.json.decode((await routes.list_predictors(request)).body, type=PredictorList)

    issuer_ids, listed_ids = list_key_ids(enrollment.predictor_certificate), list_key_ids(listing.worker_ca_certificate)
    old_ids = list_key_ids(CertificateAuthority(derive_key(key, "worker certificates", 32).hex()).certificate.decode())
    assert issuer_ids < listed_ids and len(listed_ids - old_ids) == 2
    assert (issuer_ids == old_ids) == (old_ids < listed_ids) == (cluster_version == 1)
    assert enrollment.has_token_authority == (cluster_version == 2)
