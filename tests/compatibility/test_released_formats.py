"""What each release has stored still opens, whole."""

import json
import tarfile
from contextlib import closing, suppress
from pathlib import Path

import pytest

from expunge import Client
from expunge.cluster.temporary import TemporaryCluster
from tests.compatibility.create_fixture import RECEIPT_FILE_NAMES, REFERENCE, SUPERSEDED_RECORD, TEXTS
from tests.support.commands import get_json_output
from tests.support.in_memory_shard import create_record
from tests.support.system import MODEL_TABLE, SHARD_COUNT, create_config, get_settled_digests
from tests.support.waiting import WAIT_SECONDS, wait_until


def extract_fixture(format_version: int, output_directory: Path) -> dict:
    """Return the results that the fixture's cluster gave when it was stored."""
    with tarfile.open(Path(__file__).with_name(f"format-{format_version}.tar.xz")) as archive:
        archive.extractall(output_directory, filter="data")
    return json.loads((output_directory / "expected.json").read_text())


def is_migrated(data_directory: Path) -> bool:
    """Return whether the sweep has deleted the dense models and the many checkpoint objects of format 1."""
    directories = [data_directory / f"node-0/objects/shard-{index}" for index in range(SHARD_COUNT)]
    with suppress(FileNotFoundError):
        return all(
            0 < max((path.stat().st_size for path in directory.glob("*-model")), default=0) < 512 * 1024
            and len(list(directory.glob("*-checkpoint*"))) <= 2
            for directory in directories
        )
    return False


@pytest.mark.parametrize("file_name", RECEIPT_FILE_NAMES)
@pytest.mark.parametrize("format_version", [2, 3, 4, 5, 6, 7, 8])
def test_stored_receipt_that_names_ensembles_verifies(tmp_path, format_version, file_name):
    expected = extract_fixture(format_version, tmp_path)
    arguments = ("--verify", tmp_path / file_name, "--public-key", tmp_path / "public-key.pem")
    receipt = get_json_output("receipt", *arguments)["receipt"]
    assert (receipt["format_version"], receipt["user_id"]) == (6 if format_version >= 7 else 3, "u0")
    assert [(item["id"], item["matched_records"]) for item in receipt["erasures"]] == [(expected["erasure_id"], 6)]


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("format_version", [1, 2, 3, 4, 5, 6, 7, 8])
def test_stored_cluster_serves_remembers_and_erases(tmp_path, format_version, is_restored):
    expected = extract_fixture(format_version, tmp_path)
    cluster = TemporaryCluster(tmp_path / "data", create_config().removeprefix(MODEL_TABLE), node_count=1)
    # A first start moves the stored cluster to this test's path and ports.
    cluster.start("--moved")
    description = cluster.read_description()
    # The move waits for the leases of the previous location, which takes longer than the SDK's default timeout.
    with Client(description.gateway_urls, token=description.token, timeout_seconds=WAIT_SECONDS) as client:
        client.get_status()
    if is_restored:
        cluster.stop()
        get_json_output("restore", "--data-directory", cluster.data_directory, "--backup", tmp_path / "backup")
        cluster.start()
    with closing(cluster), cluster.create_client() as client:
        assert get_settled_digests(client) == expected["digests"]
        assert client.predict(TEXTS).scores == expected["scores"]
        if format_version >= 2:
            # The stored revision marker keeps the superseded record out of every ensemble.
            client.ingest([SUPERSEDED_RECORD])
            assert get_settled_digests(client) == expected["digests"]
            client.wait_until_settled(WAIT_SECONDS, ensemble="second")
            assert client.predict(TEXTS, ensemble="second").scores == expected["second_scores"]
        if format_version >= 3:
            # It has version 2 of subword.
            client.wait_until_settled(WAIT_SECONDS, ensemble="third")
            assert client.predict(TEXTS, ensemble="third").scores == expected["third_scores"]
        wait_until(lambda: is_migrated(cluster.data_directory))
        assert client.predict(TEXTS).scores == expected["scores"]
        erasure = client.get_erasure(expected["erasure_id"])
        assert (erasure.state, erasure.matched_records) == ("purged", 7)
        if format_version >= 7:
            assert (erasure.requested_by, erasure.reference) == ("token", REFERENCE)
            client.wait_until_settled(WAIT_SECONDS, ensemble="labels")
            assert client.predict(TEXTS, ensemble="labels").outputs["scam"].scores == expected["scam_scores"]
        if format_version >= 8:
            assert client.get_erasure(expected["list_id"]).matched_records == 1
            assert client.ingest([create_record(user_id, 1) for user_id in ("long0", "unknown7")]).suppressed == 2
        assert client.ingest([create_record("u0", 1, "replayed")]).suppressed == 1
        assert client.erase(["u4"]).wait_until("purged", WAIT_SECONDS).matched_records == 2
        # The stored checkpoints were loaded: only the user's last two slices were trained.
        shards, sequence = client.get_status().shards, 3 if format_version >= 8 else 2
        assert min(shard.last_trained_slice_count for shard in shards if shard.erasure_sequence == sequence) == 2
        assert all(client.audit_shard(index).is_match for index in range(SHARD_COUNT))
        if format_version >= 3:
            client.wait_until_settled(WAIT_SECONDS, ensemble="third")
            assert all(client.audit_shard(index, ensemble="third").is_match for index in range(2))
        if format_version >= 7:
            client.wait_until_settled(WAIT_SECONDS, ensemble="labels")
            assert client.audit_shard(0, ensemble="labels").is_match
