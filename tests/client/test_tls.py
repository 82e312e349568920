import asyncio
import ssl
from datetime import timedelta
from pathlib import Path

import pytest

from expunge import AsyncClient
from expunge.cluster.credentials import write_certificates
from expunge.config import NodeConfig
from expunge.errors import InvalidInputError
from tests.support.fake_cluster import TOKEN, run_fake_cluster


def create_server_context(directory: Path) -> ssl.SSLContext:
    """Return a context whose certificate is signed by a new authority, `directory`/node-0/ca.pem."""
    [node_directory] = write_certificates(directory, [NodeConfig("node-0")], timedelta(days=1))
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(node_directory / "certificate.pem", node_directory / "key.pem")
    return context


async def test_certificates_are_verified_against_the_ca_file(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    context, directory = create_server_context(tmp_path), tmp_path / "node-0"
    monkeypatch.delenv("EXPUNGE_CA_FILE", raising=False)
    async with run_fake_cluster(1, context) as cluster:
        async with AsyncClient(cluster.get_gateway_urls(), TOKEN) as client:
            with pytest.raises(InvalidInputError, match="EXPUNGE_CA_FILE"):
                await client.predict(["a"])
        assert not cluster.gateways[0].requests
        async with AsyncClient(cluster.get_gateway_urls(), TOKEN, ca_file=directory / "ca.pem") as client:
            assert (await client.predict(["a"])).version == 5
        monkeypatch.setenv("EXPUNGE_CA_FILE", str(directory / "ca.pem"))
        async with AsyncClient(cluster.get_gateway_urls(), TOKEN) as client:
            assert (await client.predict(["a"])).version == 5


async def test_no_call_fails_with_one_invalid_certificate(tmp_path: Path) -> None:
    async with (
        run_fake_cluster(1, create_server_context(tmp_path / "trusted")) as trusted,
        run_fake_cluster(1, create_server_context(tmp_path / "untrusted")) as untrusted,
    ):
        trusted.listed_predictors += untrusted.predictors
        gateway_urls = trusted.get_gateway_urls() + untrusted.get_gateway_urls()
        async with AsyncClient(gateway_urls, TOKEN, ca_file=tmp_path / "trusted" / "node-0" / "ca.pem") as client:
            for _ in range(4):
                assert (await client.predict(["a"])).scores == [0.75]
                assert (await client.erase(["u1"])).state == "acknowledged"
                assert (await client.ingest_arrow(b"arrow")).accepted == 1
        assert untrusted.gateways[0].requests == untrusted.predictors[0].requests == []


async def test_call_fails_before_its_timeout_if_every_certificate_is_invalid(tmp_path: Path) -> None:
    create_server_context(tmp_path / "trusted")
    ca_file = tmp_path / "trusted" / "node-0" / "ca.pem"
    async with (
        run_fake_cluster(3, create_server_context(tmp_path / "untrusted")) as cluster,
        AsyncClient(cluster.get_gateway_urls(), TOKEN, ca_file=ca_file, timeout_seconds=3600) as client,
        asyncio.timeout(60),
    ):
        with pytest.raises(InvalidInputError, match="EXPUNGE_CA_FILE"):
            await client.erase(["u1"])
        with pytest.raises(InvalidInputError, match="EXPUNGE_CA_FILE"):
            await client.ingest_arrow(b"arrow")
