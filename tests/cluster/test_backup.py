"""`expunge backup` writes only backups that a restore accepts."""

import fcntl
import os
from types import SimpleNamespace

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from expunge.cluster.backup.directory import Backup, create_backup
from expunge.errors import InvalidInputError
from expunge.formats import ClusterIdentity, ErasureDetails, ErasureStatus, LedgerHead
from expunge.storage.backup_files import ArchiveWriter, LedgerCopy
from expunge.storage.ledger.protocol import create_item
from expunge.storage.objects.interface import compute_digest
from expunge.training.shard_copy import ShardCopier
from tests.support.in_memory_shard import ONE_SHARD, InMemoryShard, create_ledger_entry, create_record

PIN_ID = 1000
COMMIT_NUMBER = 77


class FakeGateway:
    """Has the client methods that a backup calls. The shard has applied entry 1, and the ledger has four entries."""

    def __init__(self, copied_sequences=(1, 2, 3, 4)):
        self.shard = shard = InMemoryShard()
        shard.ingest([create_record(f"u{index}", index % 3) for index in range(9)])
        shard.erase(e1=["u0"])
        shard.train()
        shard.rewrite()
        self.heads, self.items = [LedgerHead()], []
        for sequence in range(1, 5):
            entry = create_ledger_entry(sequence, {f"e{sequence}": ["u0"]}, shard.key, ONE_SHARD.ensemble)
            value = msgpack.encode(replace(entry, parent_digest=self.heads[-1].digest))
            self.heads.append(LedgerHead(sequence, compute_digest(value)))
            if sequence in copied_sequences:
                self.items.append(create_item(f"entry/{sequence:020d}/{self.heads[-1].digest.hex()}", 0, value))
            self.items += [create_item(f"{prefix}/e{sequence}", 3, b"purged") for prefix in ("erasure", "status/0")]
        self.items.append(create_item("mark", COMMIT_NUMBER, msgpack.encode(self.heads[-1])))
        self.identity = ClusterIdentity(ONE_SHARD, "", entry.key_fingerprint)
        self.handle_write = lambda: None
        self.completion_count = 0

    def complete_backup(self):
        self.completion_count += 1

    def get_status(self):
        ensemble = SimpleNamespace(id=0, name="default", state="promoted", total_shards=1)
        return SimpleNamespace(ensembles=[ensemble], problems=[])

    def download_backup_archive(self, shard_index, file, ensemble=None):
        writer = ArchiveWriter(lambda data: (file.write(data), self.handle_write()))
        if shard_index is None:
            writer.start_put("page", msgpack.encode(sorted(self.items, key=lambda item: item.key)))
            unfinished = [ErasureDetails(ErasureStatus(f"e{sequence}", sequence, 1, 0), []) for sequence in (2, 4)]
            contents = LedgerCopy(self.identity, "backup/marker", unfinished)
        else:
            shard = self.shard
            copier = ShardCopier(ONE_SHARD, "", shard.tombstones, shard.objects, writer, PIN_ID, hides_last_job=True)
            contents = copier.copy_shard(replace(shard.create_snapshot(), ledger_head=self.heads[1]))
        file.write(writer.encode_ending(contents))

    def create_backup(self, directory):
        return create_backup(self, directory, lambda count, total: None)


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
