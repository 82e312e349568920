"""`expunge backup` writes only backups that a restore accepts."""

import fcntl
import os

import pytest
from msgspec import msgpack

from expunge.cluster.backup.directory import Backup
from expunge.errors import InvalidInputError
from expunge.storage.ledger.protocol import create_item
from tests.support.fake_backup_gateway import COMMIT_NUMBER, FakeGateway


@pytest.mark.parametrize("copied_sequences", [(1, 2), (1, 2, 4)])
def test_ledger_that_grew_during_the_copy_is_read_as_a_consistent_prefix(tmp_path, copied_sequences):
    gateway = FakeGateway(copied_sequences)
    gateway.create_backup(tmp_path)
    backup = Backup(tmp_path)
    items = {item.key: item for page in backup.iterate_ledger_pages() for item in page}
    assert items.pop("mark") == create_item("mark", COMMIT_NUMBER, msgpack.encode(gateway.heads[2]))
    entry_keys = [f"entry/{head.sequence:020d}/{head.digest.hex()}" for head in gateway.heads[1:3]]
    assert list(items) == [*entry_keys, "erasure/e1", "erasure/e2", "status/0/e1", "status/0/e2"]
    assert [details.status.id for details in backup.ledger.unfinished_erasures] == ["e2"]


def test_backup_fails_if_its_ledger_lacks_an_entry_that_a_shard_applied(tmp_path):
    with pytest.raises(InvalidInputError, match="gap"):
        FakeGateway(copied_sequences=(2, 3, 4)).create_backup(tmp_path)
    assert list(tmp_path.iterdir()) == []


def test_slow_download_keeps_the_model_that_is_swept_after_its_pin(tmp_path):
    gateway = FakeGateway()
    gateway.handle_write = lambda: gateway.shard.objects.data.pop(gateway.shard.model.reference.key, None)
    assert gateway.create_backup(tmp_path).model_count == 1


def test_backup_fails_if_a_downloaded_part_is_corrupt(tmp_path):
    class CorruptingGateway(FakeGateway):
        def download_backup_archive(self, shard_index, file, ensemble=None):
            super().download_backup_archive(shard_index, file)
            if shard_index is not None:
                file.seek(0)
                file.write(b"corrupt")

    gateway = CorruptingGateway()
    with pytest.raises(InvalidInputError, match="offset 0"):
        gateway.create_backup(tmp_path)
    assert (list(tmp_path.iterdir()), gateway.completion_count) == ([], 0)


def test_interrupted_backup_leaves_no_records(tmp_path):
    def raise_interrupt():
        raise KeyboardInterrupt

    gateway = FakeGateway()
    gateway.handle_write = raise_interrupt
    with pytest.raises(KeyboardInterrupt):
        gateway.create_backup(tmp_path)
    assert list(tmp_path.iterdir()) == []


def test_files_of_a_killed_backup_are_replaced(tmp_path):
    for name in ("shard-0000.archive", "shard-0007.archive", "ledger.archive", ".backup.json"):
        (tmp_path / name).write_bytes(b"incomplete")
    assert FakeGateway().create_backup(tmp_path).record_count == 8
    assert sorted(path.name for path in tmp_path.iterdir()) == ["backup.json", "ledger.archive", "shard-0000.archive"]


@pytest.mark.parametrize("name", ["backup.json", "notes.txt"])
def test_directory_with_another_file_is_left_unchanged(tmp_path, name):
    paths = {tmp_path / name, tmp_path / "shard-0000.archive"}
    for path in paths:
        path.touch()
    with pytest.raises(InvalidInputError, match="not an empty"):
        FakeGateway().create_backup(tmp_path)
    assert set(tmp_path.iterdir()) == paths


def test_directory_of_a_running_backup_is_left_unchanged(tmp_path):
    (tmp_path / "shard-0000.archive").touch()
    descriptor = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    with pytest.raises(InvalidInputError, match="another backup"):
        FakeGateway().create_backup(tmp_path)
    os.close(descriptor)
    assert (tmp_path / "shard-0000.archive").exists()
