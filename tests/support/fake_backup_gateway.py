"""The client of a cluster with one shard, from which a backup can be made."""

from types import SimpleNamespace

from msgspec import msgpack
from msgspec.structs import replace

from expunge.cluster.backup.download import create_backup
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
        # The markers of earlier backups.
        self.marker_items = []

    def complete_backup(self):
        self.completion_count += 1

    def get_status(self):
        ensemble = SimpleNamespace(id=0, name="default", state="promoted", total_shards=1)
        return SimpleNamespace(ensembles=[ensemble], problems=[])

    def download_backup_archive(self, shard_index, file, ensemble=None):
        writer = ArchiveWriter(lambda data: (file.write(data), self.handle_write()))
        if shard_index is None:
            writer.start_put("page", msgpack.encode(sorted(self.items + self.marker_items, key=lambda item: item.key)))
            unfinished = [ErasureDetails(ErasureStatus(f"e{sequence}", sequence, 1, 0), []) for sequence in (2, 4)]
            contents = LedgerCopy(self.identity, "backup/marker", unfinished)
        else:
            shard = self.shard
            copier = ShardCopier(ONE_SHARD, "", shard.tombstones, shard.objects, writer, PIN_ID, hides_last_job=True)
            contents = copier.copy_shard(replace(shard.create_snapshot(), ledger_head=self.heads[1]))
        file.write(writer.encode_ending(contents))

    def create_backup(self, directory):
        return create_backup(self, directory, lambda count, total: None)
