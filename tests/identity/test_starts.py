"""Which disks may start on a ledger archive, and which erasures they apply."""

import asyncio
import shutil
import socket

import pytest
from msgspec.structs import replace

from expunge.cluster.identity import inherit_id_rules
from expunge.errors import ClusterReplacedError, IdentityConflictError, InvalidInputError, UnavailableError
from expunge.services.controller.archive_client import ArchiveClient
from expunge.services.controller.incarnation import ReplacementMonitor, claim_archives
from expunge.services.pauses import PauseDetector
from expunge.storage.archive.claims import ClaimDirectory
from expunge.storage.archive.search import find_archives
from tests.support import identities
from tests.support.disks import read_files
from tests.support.identities import Disks


async def start_with_erasure(settings, label="original"):
    disks = Disks(settings)
    await disks.start_cluster()
    await disks.erase_user(label)
    return disks


async def check_refusal(disks, tmp_path, error_type=IdentityConflictError):
    expected_files = read_files(tmp_path / "archive", "*/*/*/*")
    with pytest.raises(error_type):
        await disks.start_cluster()
    assert read_files(tmp_path / "archive", "*/*/*/*") == expected_files != {}


@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize("skips_check", [False, True])
@pytest.mark.parametrize("change", ["path", "host name", "addresses", "two of three addresses"])
async def test_disks_at_another_location_write_nothing_without_the_flag(
    create_settings, tmp_path, monkeypatch, change, skips_check, is_empty
):
    location, other_location = {
        "path": (tmp_path / "data", tmp_path / "copy"),
        "host name": (tmp_path / "data", tmp_path / "data"),
        "addresses": ("abc", "xyz"),
        "two of three addresses": ("abc", "ayz"),
    }[change]
    original = await start_with_erasure(create_settings(location))
    create_disks = Disks if is_empty else original.take_snapshot
    with monkeypatch.context() as patch:
        if change == "host name":
            patch.setattr(socket, "gethostname", lambda: "clone")
        await check_refusal(create_disks(create_settings(other_location, skips_archive_check=skips_check)), tmp_path)
    await original.start_cluster()
    with monkeypatch.context() as patch:
        if change == "host name":
            patch.setattr(socket, "gethostname", lambda: "clone")
        # `expunge node --moved` raises the quorum's generation.
        moved = create_disks(create_settings(other_location, generation=2, is_moved=True))
        assert await moved.start_cluster() == {"original"}
        record = await moved.client.read_record()
        for is_moved in (True, False):
            restarted = moved.take_snapshot(create_settings(other_location, generation=2, is_moved=is_moved))
            await restarted.start_cluster()
            assert await restarted.client.read_record() == record
    for is_moved in (False, True):
        replaced = original.take_snapshot(create_settings(location, is_moved=is_moved))
        await check_refusal(replaced, tmp_path, ClusterReplacedError)


async def test_archive_follows_machines_that_are_replaced_one_at_a_time(create_settings, tmp_path):
    disks = await start_with_erasure(create_settings("abc"))
    for generation, hosts in enumerate(["bcd", "cde", "def"], start=2):
        await (disks := disks.take_snapshot(create_settings(hosts, generation))).start_cluster()
    assert (await disks.client.read_record()).incarnation.number == 1
    assert await Disks(create_settings("def")).start_cluster() == {"original"}
    await check_refusal(Disks(create_settings("abc")), tmp_path)


async def test_empty_volume_applies_no_erasure_of_a_copy_at_its_path(create_settings, tmp_path, monkeypatch):
    original = await start_with_erasure(create_settings(tmp_path / "data"))
    monkeypatch.setattr(socket, "gethostname", lambda: "container-of-the-copy")
    copy = Disks(create_settings(tmp_path / "data", cluster_id="test"))
    await copy.restore_backup(original, "copy")
    await copy.start_cluster()
    await copy.erase_user("trial")
    monkeypatch.setattr(socket, "gethostname", lambda: "new-container")
    await check_refusal(Disks(create_settings(tmp_path / "data")), tmp_path)
    assert await Disks(create_settings(tmp_path / "data", is_moved=True)).start_cluster() == {"original"}


async def test_cluster_that_moves_to_the_location_of_a_copy_ignores_its_archive(create_settings):
    original = await start_with_erasure(create_settings("abc"))
    await start_with_erasure(create_settings("xyz", cluster_id="test"), "trial")
    assert await original.take_snapshot(create_settings("xyz", is_moved=True)).start_cluster() == {"original"}
    assert await Disks(create_settings("xyz")).start_cluster() == {"original"}


async def test_directory_is_identified_by_its_resolved_path(create_settings, tmp_path):
    (tmp_path / "link").symlink_to(tmp_path / "data")
    original = await start_with_erasure(create_settings(tmp_path / "data"))
    assert await original.take_snapshot(create_settings(tmp_path / "link")).start_cluster() == {"original"}


async def test_empty_disks_without_an_id_found_no_cluster_at_the_location_of_another_id(create_settings, tmp_path):
    await start_with_erasure(create_settings("abc", cluster_id="production"))
    await check_refusal(Disks(create_settings("abc")), tmp_path)
    with pytest.raises(InvalidInputError, match='id = "production"'):
        await inherit_id_rules(create_settings("abc"), ())
    assert await Disks(create_settings("abc", cluster_id="production")).start_cluster() == {"original"}
    assert await Disks(create_settings("abc", cluster_keys={"id": "primary"})).start_cluster() == set()


async def test_ledger_of_another_cluster_id_is_refused(create_settings, tmp_path):
    original = await start_with_erasure(create_settings("abc"))
    await check_refusal(original.take_snapshot(create_settings("abc", cluster_id="test")), tmp_path)


@pytest.mark.parametrize("hosts", ["def", "uvw", "xyz"])
async def test_cluster_that_was_founded_beside_another_archive_fences_nothing(create_settings, tmp_path, hosts):
    """The hosts give tokens on both sides of the original's."""
    await start_with_erasure(create_settings("abc"))
    other = await start_with_erasure(identities.create_settings(str(tmp_path / "other-archive"), hosts))
    await check_refusal(other.take_snapshot(create_settings(hosts)), tmp_path, UnavailableError)


async def test_running_cluster_is_replaced_by_one_with_the_same_addresses(create_settings):
    original = await start_with_erasure(create_settings("abc"))
    snapshot = original.take_snapshot()
    await Disks(create_settings("abc")).restore_backup(original, "replace")
    with pytest.raises(ClusterReplacedError):
        await claim_archives(original.client, await original.client.find_archives(), is_at_rest=False)
    # Stopped disks cannot be told from a rollback of the replacement's.
    assert await snapshot.start_cluster() == {"original"}


@pytest.mark.parametrize(("is_readable", "expected_location"), [(True, "x:8700"), (False, "an unknown location")])
async def test_replacement_is_remembered_without_the_archive(
    create_settings, tmp_path, monkeypatch, is_readable, expected_location
):
    original = await start_with_erasure(create_settings("abc"))
    await Disks(create_settings("xyz")).restore_backup(original, "replace")
    (claim_path,) = tmp_path.glob("archive/**/claims/000002_*")
    claim_data, pauses = claim_path.read_bytes(), PauseDetector()
    claim_path.write_bytes(claim_data if is_readable else b"")
    next(tmp_path.glob("archive/**/copies/claims_000002_*")).unlink()
    errors = await run_one_check(ReplacementMonitor(original.client, lambda: False, pauses), pauses, monkeypatch)
    assert f"incarnation 2 at {expected_location}" in str(errors[0])
    claim_path.write_bytes(claim_data)
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    restarted_monitor = ReplacementMonitor(original.client, lambda: True, PauseDetector())
    with pytest.raises(ClusterReplacedError):
        await restarted_monitor.check_replacement()
    (tmp_path / "unmounted").rename(tmp_path / "archive")
    await original.restore_backup(None, "replace")
    await restarted_monitor.check_replacement()


async def run_one_check(monitor, pauses, monkeypatch):
    """Return the refusals of the check."""

    async def stop_checks():
        raise InterruptedError

    errors = []
    monkeypatch.setattr(pauses.has_resumed, "wait", stop_checks)
    with pytest.raises(InterruptedError):
        await monitor.run_checks(errors.append)
    return errors


@pytest.mark.parametrize("ledger_state", ["running", "down", "frozen"])
@pytest.mark.parametrize("claim_state", ["absent", "readable", "damaged", "hanging"])
async def test_restarted_controller_notices_a_replacement(
    create_settings, tmp_path, monkeypatch, ledger_state, claim_state
):
    settings = replace(create_settings("abc"), node_directory=str(tmp_path))
    original, pauses = await start_with_erasure(settings), PauseDetector()
    assert await run_one_check(ReplacementMonitor(original.client, lambda: False, pauses), pauses, monkeypatch) == []
    if claim_state != "absent":
        await Disks(create_settings("xyz")).restore_backup(original, "replace")
    if claim_state == "damaged":
        (claim_path,) = tmp_path.glob("archive/**/claims/000002_*")
        claim_path.write_bytes(b"")
        next(tmp_path.glob("archive/**/copies/claims_000002_*")).unlink()

    if claim_state == "hanging":
        monkeypatch.setattr(ClaimDirectory, "_read_claim", lambda *arguments: asyncio.Event().wait())

    async def fail_read(keys):
        if ledger_state == "frozen":
            await asyncio.Event().wait()
        raise UnavailableError("the ledger is down")

    if ledger_state != "running":
        monkeypatch.setattr(original.client.ledger, "read_items", fail_read)
    monitor = ReplacementMonitor(ArchiveClient(settings, original.client.ledger), lambda: True, pauses)
    errors = await asyncio.wait_for(run_one_check(monitor, pauses, monkeypatch), 30)
    assert [type(error) for error in errors] == ([] if claim_state == "absent" else [ClusterReplacedError])
    assert (monitor.unconfirmed_replacement is None) == (claim_state == "absent")
    assert monitor.replacement is None


async def test_running_cluster_whose_ledger_loses_its_record_keeps_its_incarnation(create_settings):
    disks = await start_with_erasure(create_settings("abc"))
    expected_incarnation = disks.client.incarnation
    disks.client.ledger.items.clear()
    assert not await claim_archives(disks.client, await disks.client.find_archives(), is_at_rest=False)
    record = await disks.client.record_archive(await disks.client.open_claimed_archive())
    assert await disks.client.read_record() == record and record.incarnation == expected_incarnation


async def test_returning_member_does_not_lower_the_incarnation(create_settings):
    original = await start_with_erasure(create_settings("abc"))
    for _ in range(5):
        await original.client.write_record(await original.client.read_record())
    replacement = Disks(create_settings("xyz"))
    await replacement.restore_backup(original, "replace")
    await replacement.client.ledger.merge_items(original.client.ledger.items.values())
    assert (await replacement.client.read_record()).incarnation.number == 2


@pytest.mark.parametrize("hosts", ["abc", "xyz"])
async def test_absent_archive_is_an_error(create_settings, tmp_path, hosts):
    record = await (await start_with_erasure(create_settings("abc"))).client.read_record()
    shutil.rmtree(tmp_path / "archive")
    assert "is not there" in (await find_archives(create_settings(hosts), [record])).error


async def test_lagging_replica_does_not_stand_for_an_unreachable_archive(mock_s3, other_mock_s3):
    original = Disks(identities.create_settings(mock_s3.config, "abc"))
    await original.start_cluster()
    other_mock_s3.objects.update(mock_s3.objects)
    await original.erase_user("original")
    mock_s3.intercept_request = lambda request: (403, "AccessDenied")
    with pytest.raises(UnavailableError, match="cannot read the ledger archive"):
        await Disks(identities.create_settings(other_mock_s3.config, "abc")).restore_backup(original, "replace")


async def test_start_reads_nothing_of_the_archives_of_copies(mock_s3):
    original = await start_with_erasure(identities.create_settings(mock_s3.config, "abc"))
    await start_with_erasure(identities.create_settings(mock_s3.config, "xyz", cluster_id="test"), "trial")
    paths = []
    mock_s3.intercept_request = lambda request: paths.append(request.path)
    await original.start_cluster()
    assert paths and all("primary" in path for path in paths)


async def test_empty_disks_do_not_found_a_cluster_below_the_mount_point_of_their_archive(create_settings, tmp_path):
    await start_with_erasure(settings := create_settings("abc"))
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    (tmp_path / "archive").mkdir()
    with pytest.raises(UnavailableError, match="is the directory mounted"):
        await Disks(settings).start_cluster()
    (tmp_path / "unmounted").replace(tmp_path / "archive")
    assert await Disks(settings).start_cluster() == {"original"}
    shutil.rmtree(tmp_path / "archive")
    assert await Disks(replace(settings, skips_archive_check=True)).start_cluster() == set()
