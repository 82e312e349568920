"""A damaged file of the archive is seen although the page cache has it, and a damaged setting stops nothing."""

import errno
import os
import shutil

import msgspec
import pytest

from expunge.identity.claims import Claim, Incarnation, Location
from expunge.storage.archive import backends
from expunge.storage.archive.backends import DamagedFileError, open_archive_files
from expunge.storage.archive.ledger_archive import ArchiveRecord, IdRules, ShardLayout
from tests.storage.archive.test_ledger_archive import create_chain, write_archive

CLAIM = Claim("primary", Incarnation(1, "token"), Location(("host:1",)), 2.5)
SETTINGS = {
    "layout": ShardLayout(8, 0, "hash", 1),
    "id-rules": IdRules("auto", "string"),
    "successor": ArchiveRecord("/next"),
}


@pytest.fixture
async def archive(tmp_path):
    archive = await write_archive(open_archive_files(str(tmp_path), ""), create_chain(2))
    await archive.write_marker("marker")
    await archive.claims.write_claim(CLAIM)
    await archive.write_layout(SETTINGS["layout"])
    await archive.write_id_rules(SETTINGS["id-rules"])
    await archive.write_successor(SETTINGS["successor"])
    return archive


@pytest.fixture(params=["garbage", "unreadable"])
def damage_device(request, monkeypatch):
    """Return a function that damages the present file at a path on the device, and not in the page cache."""
    files, read_from_device = [], backends.read_from_device

    def read_damaged_file(path):
        if not any(file.name == str(path) and os.fstat(file.fileno()).st_nlink for file in files):
            return read_from_device(path)
        if request.param == "unreadable":
            raise OSError(errno.EIO, "bad sector")
        return b"\xa5" * path.stat().st_size

    monkeypatch.setattr(backends, "read_from_device", read_damaged_file)
    yield lambda path: files.append(path.open("rb"))
    for file in files:
        file.close()


async def read_settings(archive):
    values = await archive.read_layout(), await archive.read_id_rules(), await archive.read_successor()
    return dict(zip(SETTINGS, values, strict=True))


async def repair_identity(archive):
    return await archive.repair_identity("marker", CLAIM, SETTINGS["id-rules"], SETTINGS["layout"])


async def test_scrub_finds_an_entry_that_is_damaged_only_on_the_device(archive, damage_device, tmp_path):
    damage_device(path := max(tmp_path.glob("primary/*_entries_*/*")))
    block = await archive.read_block(0)
    assert (len(block.entries), block.damaged_keys) == (1, [str(path.relative_to(tmp_path))])


@pytest.mark.parametrize("name", SETTINGS)
async def test_damaged_setting_is_read_from_its_copy_and_repaired(archive, name, damage_device, tmp_path):
    damage_device(tmp_path / "primary/settings" / name)
    assert await read_settings(archive) == SETTINGS
    assert [await repair_identity(archive), await repair_identity(archive)] == [1, 0]
    damage_device(tmp_path / f"primary/copies/settings_{name}")
    assert await read_settings(archive) == SETTINGS
    damage_device(tmp_path / "primary/settings" / name)
    with pytest.raises(DamagedFileError, match=name):
        await read_settings(archive)


async def test_scrub_adds_the_copies_that_an_earlier_release_did_not_write(archive, damage_device, tmp_path):
    shutil.rmtree(tmp_path / "primary/copies")
    assert await repair_identity(archive) == 0
    for name in SETTINGS:
        damage_device(tmp_path / "primary/settings" / name)
    assert await read_settings(archive) == SETTINGS


async def test_deleted_pointer_stays_deleted(archive, tmp_path):
    (tmp_path / "primary/settings/successor").unlink()
    assert await repair_identity(archive) == 0 and await archive.read_successor() is None


async def test_no_flipped_bit_changes_a_claim(archive, tmp_path):
    (path,) = tmp_path.glob("primary/claims/*")
    data = path.read_bytes()
    # This is how release 0.8.0 reads it.
    assert msgspec.json.decode(data, type=Claim) == CLAIM
    for offset in range(len(data)):
        path.write_bytes(data[:offset] + bytes([data[offset] ^ 1 << offset % 3]) + data[offset + 1 :])
        assert await archive.read_claim() == CLAIM
    path.write_bytes(data.replace(b"2.5", b"0.5"))
    assert (await repair_identity(archive), path.read_bytes()) == (1, data)


async def test_checksum_detects_several_flipped_bits_in_a_claim(archive, tmp_path):
    (path,) = tmp_path.glob("primary/claims/*")
    data = path.read_bytes()
    assert b"2.5" in data
    path.write_bytes(data.replace(b"2.5", b"1.0"))
    assert await archive.read_claim() == CLAIM
    assert (await repair_identity(archive), path.read_bytes()) == (1, data)


async def test_claim_with_a_bad_sector_is_repaired_without_its_copy(archive, damage_device, tmp_path):
    shutil.rmtree(tmp_path / "primary/copies")
    damage_device(next(tmp_path.glob("primary/claims/*")))
    assert (await repair_identity(archive), await archive.read_claim()) == (1, CLAIM)


@pytest.mark.parametrize("name", SETTINGS)
async def test_no_flipped_bit_changes_a_setting_or_its_copy(archive, name, tmp_path):
    data = (path := tmp_path / "primary/settings" / name).read_bytes()
    for offset in range(len(data)):
        path.write_bytes(data[:offset] + bytes([data[offset] ^ 1 << offset % 3]) + data[offset + 1 :])
        assert await read_settings(archive) == SETTINGS
        assert (await repair_identity(archive), path.read_bytes()) == (1, data)


async def test_setting_that_an_earlier_release_has_rewritten_replaces_its_copy(archive, tmp_path):
    (tmp_path / "primary/settings/successor").write_bytes(msgspec.json.encode(expected := ArchiveRecord("/last")))
    assert (await archive.read_successor(), await repair_identity(archive)) == (expected, 0)
    (tmp_path / "primary/settings/successor").write_bytes(b"")
    assert await archive.read_successor() == expected
