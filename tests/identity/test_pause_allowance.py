"""The grantors use an allowance for pauses only if every replacement waits for it."""

import pytest
from msgspec.structs import replace

from expunge.identity.claims import ALLOWED_UNCHECKED_SECONDS, Incarnation
from expunge.storage.archive import claims
from expunge.storage.archive.backends import DirectoryFiles
from expunge.storage.archive.location import create_claim
from tests.control.versions.test_acknowledgment import ServingDriver
from tests.support.identities import create_settings


@pytest.mark.parametrize(("cluster_version", "expected_seconds"), [(1, 0), (2, ALLOWED_UNCHECKED_SECONDS)])
def test_allowance_starts_with_cluster_version_2(cluster_version, expected_seconds):
    driver = ServingDriver()
    driver.machine.shards.apply_catalog(replace(driver.machine.shards.catalog, cluster_version=cluster_version))
    driver.advance_time(2)
    assert {grantor.update.allowed_unchecked_seconds for grantor in driver.grantors.values()} == {expected_seconds}


@pytest.mark.parametrize(
    ("old_seconds", "expected_seconds"), [(5, (25, 5)), (10, (25, 10)), (25, (25, 5)), (300, (300, 300))]
)
async def test_claim_has_the_allowance_once_in_the_field_that_release_0_8_0_waits_for(
    tmp_path, old_seconds, expected_seconds
):
    """That release writes no `unchecked_seconds`. After a rollback, it has kept this release's `lease_seconds`."""
    directory = claims.ClaimDirectory(DirectoryFiles(tmp_path), ".")
    claim = create_claim(create_settings(tmp_path, "abc"), Incarnation(1, "token"))
    await directory.write_claim(replace(claim, lease_seconds=old_seconds, unchecked_seconds=0))
    await directory.write_claim(claim)
    stored = await directory.read_highest_claim()
    assert (stored.lease_seconds, stored.get_max_lease_seconds()) == expected_seconds


@pytest.mark.parametrize(("unchecked_seconds", "expected_seconds"), [(0, 10), (ALLOWED_UNCHECKED_SECONDS, 30)])
async def test_replacement_waits_for_the_allowance_of_its_original(
    tmp_path, monkeypatch, unchecked_seconds, expected_seconds
):
    directory, waits = claims.ClaimDirectory(DirectoryFiles(tmp_path), "."), []
    monkeypatch.setattr(claims, "compute_retention_seconds", lambda seconds: waits.append(seconds) or 0)
    original, replacement = (create_claim(create_settings(tmp_path, "abc"), Incarnation(n, "token")) for n in (1, 2))
    await directory.write_claim(
        replace(original, lease_seconds=5 + unchecked_seconds, unchecked_seconds=unchecked_seconds)
    )
    await claims.take_over([directory], replacement)
    assert waits == [expected_seconds]
