"""docs/operating/backup-to-a-bucket.md."""

import contextlib
import itertools
import random
import shutil
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import msgspec
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from expunge.cli.main import run_command
from expunge.cluster.backup import bucket as bucket_module
from expunge.cluster.backup import bucket_run, download
from expunge.cluster.backup.bucket import BackupBucket, list_complete_names
from expunge.cluster.backup.bucket_run import create_bucket_backup
from expunge.cluster.backup.pieces import PIECE_BYTES, Piece, decode_piece, encode_piece
from expunge.errors import InvalidInputError, UnavailableError
from expunge.formats import EPOCH_SHIFT
from expunge.storage.archive.ledger_archive import ARCHIVE_KEY, ArchiveRecord
from expunge.storage.ledger.client import CHANGE_NUMBER_KEY
from expunge.storage.ledger.protocol import create_item
from tests.support.commands import get_json_output
from tests.support.disks import create_canary
from tests.support.fake_backup_gateway import FakeGateway
from tests.support.garage import run_garage
from tests.support.in_memory_shard import create_record
from tests.support.restores import RECORDS, check_cluster
from tests.support.system import create_config
from tests.support.waiting import WAIT_SECONDS

KEEP_DURATION = timedelta(days=10)


class Backups:
    """Backs up a FakeGateway to the mock, on the day that a test chooses."""

    def __init__(self, mock_s3, monkeypatch):
        self.gateway, self.bucket, self.objects = FakeGateway(), BackupBucket(mock_s3.config), mock_s3.objects
        self.gateway.marker_items = [create_item("backup/marker", 0, b"")]
        self._monkeypatch = monkeypatch

    def create_backup(self, day, is_full=False):
        now = datetime(2026, 3, 1, tzinfo=UTC) + timedelta(days=day)
        self._monkeypatch.setattr(bucket_run, "datetime", SimpleNamespace(now=lambda zone: now))
        return create_bucket_backup(self.gateway, self.bucket, KEEP_DURATION, is_full, lambda count, total: None)

    def list_ids(self):
        return [name.id for name in list_complete_names(self.bucket.list_backups())]

    def get_backup_objects(self):
        return {key: data for key, data in self.objects.items() if key.startswith("expunge/backups/")}


@pytest.fixture
def backups(mock_s3, monkeypatch):
    monkeypatch.setattr(bucket_module, "PIECE_BYTES", 4096)
    monkeypatch.setattr(download, "RETRY_DELAY_SECONDS", 0)
    return Backups(mock_s3, monkeypatch)


def find_canary_keys(objects, user_id):
    """Search the bytes that each piece stores itself."""

    def read_literals(data):
        return pa.input_stream(pa.py_buffer(msgspec.msgpack.decode(data, type=Piece).literals), "zstd").read()

    text = create_canary(user_id)["text"].encode()
    return [key for key, data in objects.items() if ".archive." in key and text in read_literals(data)]


@settings(max_examples=50, derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.binary(min_size=1, max_size=40), st.integers(1, 30), st.booleans(), st.booleans())))
def test_piece_returns_its_bytes_whatever_it_shares_with_its_base(blocks):
    base = b"".join(block * count for block, count, is_in_base, _ in blocks if is_in_base)
    data = b"".join(block * count for block, count, _, is_in_data in blocks if is_in_data)
    assert decode_piece(encode_piece(data, base), lambda: base) == data


def test_damaged_piece_is_refused_or_returns_its_bytes():
    base = random.Random(0).randbytes(600)
    encoded = encode_piece(data := base[300:] + b"new" + base[:200], base)
    for index, mask in itertools.product(range(len(encoded)), (1, 0x80, 0xFF)):
        with contextlib.suppress(ValueError):
            damaged = encoded[:index] + bytes([encoded[index] ^ mask]) + encoded[index + 1 :]
            assert decode_piece(damaged, lambda: base) == data
    with pytest.raises(ValueError, match="outside"):
        decode_piece(encoded, lambda: base[:400])


def test_increment_after_erasures_in_every_segment_is_small(backups, monkeypatch):
    """This ties the diff to the layout of a segment, whose rows all change a little when a user is removed."""
    monkeypatch.setattr(bucket_module, "PIECE_BYTES", PIECE_BYTES)
    shard, generator = backups.gateway.shard, random.Random(0)
    records = [create_record(f"user{index % 1000}", index % 3, str(index)) for index in range(3000)]
    shard.ingest([record | {"text": generator.randbytes(40).hex()} for record in records])
    shard.train()
    full = backups.create_backup(0)
    shard.erase(e2=[f"user{index}" for index in range(10)])
    incremental = backups.create_backup(1)
    assert incremental.record_count == full.record_count - 30
    assert incremental.stored_bytes < full.stored_bytes / 8


def test_chains_start_at_half_of_the_kept_time_and_no_object_outlasts_it(backups):
    results = {}
    for day in range(0, 24, 2):
        results[day] = backups.create_backup(day)
        listing = backups.bucket.list_backups()
        assert sum(map(len, listing.values())) == len(backups.get_backup_objects())
        oldest_time = min(name.get_start_time() for name in listing)
        assert oldest_time >= datetime(2026, 3, 1, tzinfo=UTC) + timedelta(days=day) - KEEP_DURATION
    assert [day for day, result in results.items() if result.id == result.full_id] == [0, 6, 12, 18]
    assert results[12].deleted_ids == [results[day].id for day in (0, 2, 4)]
    assert backups.list_ids() == [results[day].id for day in range(12, 24, 2)]
    assert results[22].stored_bytes < results[18].stored_bytes / 2
    assert [backups.bucket.open_backup(item).summary.record_count for item in backups.list_ids()] == [8] * 6


@pytest.mark.parametrize("day", [1, 12], ids=["incremental", "full, and then a deletion"])
def test_failure_at_any_request_leaves_each_listed_backup_restorable(backups, mock_s3, day):
    first_id = backups.create_backup(0).id
    initial_objects, first_objects = dict(backups.objects), backups.get_backup_objects()
    for request_count in range(1000):
        remaining_counts = iter(range(request_count))
        # Every later request fails too, as if the command had been killed.
        mock_s3.intercept_request = lambda _, counts=remaining_counts: (
            (403, "AccessDenied") if next(counts, None) is None else None
        )
        try:
            backups.create_backup(day)
            break
        except UnavailableError:
            mock_s3.intercept_request = lambda _: None
        ids = backups.list_ids()
        assert [backups.bucket.open_backup(item).summary.record_count for item in ids] == [8] * len(ids)
        if day == 1 or ids in ([], [first_id]):
            assert first_objects.items() <= backups.objects.items()
        backups.objects.clear()
        backups.objects.update(initial_objects)
    assert 10 < request_count < 999


def test_interrupted_backup_removes_its_objects_and_a_killed_one_is_deleted_with_its_chain(backups):
    backups.create_backup(0)
    expected_objects, gateway = backups.get_backup_objects(), backups.gateway
    download_archive = gateway.download_backup_archive

    def interrupt_ledger(shard_index, file, ensemble=None):
        if shard_index is None:
            raise KeyboardInterrupt
        download_archive(shard_index, file)

    gateway.download_backup_archive = interrupt_ledger
    with pytest.raises(KeyboardInterrupt):
        backups.create_backup(1)
    assert backups.get_backup_objects() == expected_objects
    gateway.download_backup_archive = download_archive
    killed_id = backups.create_backup(2, is_full=True).id
    del backups.objects[f"expunge/backups/{killed_id}/{killed_id}/backup.json"]
    backups.objects["expunge/backups/notes.txt"] = b"another program's"
    last_id = backups.create_backup(13).id
    assert [key for key in backups.get_backup_objects() if last_id not in key] == ["expunge/backups/notes.txt"]


@pytest.mark.parametrize("damage", [lambda data: data[:-1], lambda data: data[:-9] + bytes(9), lambda data: None])
@pytest.mark.parametrize("file_name", ["shard-0000.archive.0", "backup.json"])
def test_damaged_full_backup_is_refused_and_the_next_backup_does_not_need_it(backups, damage, file_name):
    full_id, incremental_id = backups.create_backup(0).id, backups.create_backup(1).id
    key = f"expunge/backups/{full_id}/{full_id}/{file_name}"
    if (data := damage(backups.objects.pop(key))) is not None:
        backups.objects[key] = data
    for backup_id in (full_id,) if file_name == "backup.json" else (full_id, incremental_id):
        with pytest.raises(InvalidInputError, match=r"damaged|no complete backup"):
            backups.bucket.open_backup(backup_id)
    result = backups.create_backup(2)
    assert bool(result.warnings) == (data is not None or file_name != "backup.json")
    assert backups.bucket.open_backup(None).summary.started_at == result.started_at


def test_refused_backup_deletes_nothing(backups, mock_s3):
    backups.create_backup(0)
    expected_objects = backups.get_backup_objects()
    with pytest.raises(InvalidInputError, match="in the future"):
        backups.create_backup(-1)
    summary_key = next(key for key in expected_objects if key.endswith("backup.json"))
    expected_objects[summary_key] = expected_objects[summary_key].replace(b'"cluster_id":null', b'"cluster_id":"other"')
    backups.objects.update(expected_objects)
    with pytest.raises(InvalidInputError, match="another cluster"):
        backups.create_backup(20)
    mock_s3.version_id = "1"
    mock_s3.intercept_request = lambda request: (403, "AccessDenied") if "versionId" in request.query else None
    with pytest.raises(InvalidInputError, match="would keep the records"):
        backups.create_backup(20)
    assert backups.get_backup_objects() == expected_objects


@pytest.mark.parametrize("code", ["unread_data", "recovery_unaccepted"])
def test_backup_that_may_lack_records_deletes_no_older_one_and_is_no_default(backups, code):
    first_id, status = backups.create_backup(0).id, backups.gateway.get_status()
    status.problems = [SimpleNamespace(code=code, message="Records are missing.")]
    backups.gateway.get_status = lambda: status
    with pytest.raises(UnavailableError, match="but omits"):
        backups.create_backup(20)
    assert (len(backups.list_ids()), backups.list_ids()[0]) == (2, first_id)
    with pytest.raises(InvalidInputError, match=f"may lack records that {first_id} has"):
        backups.bucket.open_backup(None)
    assert backups.bucket.open_backup(backups.list_ids()[1]).summary.record_count == 8
    status.problems = []
    assert backups.create_backup(21).deleted_ids == [first_id]


def test_cluster_that_was_founded_again_deletes_no_backup_until_it_has_recovered(backups):
    first_id, gateway = backups.create_backup(0).id, backups.gateway
    gateway.marker_items = []
    for day in (20, 21):
        with pytest.raises(UnavailableError, match=f"omits those of the backup {first_id}"):
            backups.create_backup(day)
    assert backups.list_ids()[0] == first_id
    gateway.items[-1] = create_item("mark", 1 << EPOCH_SHIFT, gateway.items[-1].value)
    assert backups.create_backup(22).deleted_ids == [first_id]


@pytest.mark.parametrize(
    ("archive_marker", "change_number", "is_partial"),
    [("first", 5, False), ("first", 6, False), ("first", 4, True), ("second", 6, True)],
)
def test_rollback_that_loses_only_the_marker_keeps_backups_complete(backups, archive_marker, change_number, is_partial):
    def create_history_items(marker, number):
        record = msgspec.msgpack.encode(ArchiveRecord("/archive", marker=marker))
        return [create_item(ARCHIVE_KEY, 1, record), create_item(CHANGE_NUMBER_KEY, number, b"")]

    backups.gateway.marker_items += create_history_items("first", 5)
    first_id = backups.create_backup(0).id
    backups.gateway.marker_items = create_history_items(archive_marker, change_number)
    if is_partial:
        with pytest.raises(UnavailableError, match=f"omits those of the backup {first_id}"):
            backups.create_backup(20)
    else:
        assert backups.create_backup(20).deleted_ids == [first_id]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["backup"], "either --output"),
        (["backup", "--bucket=bucket.toml"], "needs --keep-days"),
        (["backup", "--output=directory", "--keep-days=1"], "are for --bucket"),
        (["delete-backups", "--bucket=bucket.toml", "--keep-days=0"], "above 0"),
        (["delete-backups", "--bucket=bucket.toml", "--keep-days=nan"], "above 0"),
        (["list-backups", "--bucket=absent.toml"], "absent.toml"),
        (["list-backups", "--bucket=bucket.toml"], "exactly one source of credentials"),
        (["restore", "--backup=directory", "--backup-id=1"], "needs --backup-bucket"),
    ],
)
def test_invalid_command_is_refused(tmp_path, monkeypatch, capsys, arguments, message):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "bucket.toml").write_text('[bucket]\nendpoint = "http://127.0.0.1:1"\nbucket = "test"\n')
    assert run_command(arguments) == 1
    assert message in capsys.readouterr().err


def test_incremental_backup_in_garage_restores_without_erased_users_and_its_chain_is_deleted(start_cluster, tmp_path):
    cluster, path = start_cluster(create_config(), node_count=1), tmp_path / "bucket.toml"
    with run_garage(tmp_path / "garage") as garage:
        path.write_text("[bucket]" + garage.format_config().partition("[cluster.s3]")[2])

        def run_backup(*flags):
            return get_json_output("backup", "--data-directory", cluster.data_directory, "--bucket", path, *flags)

        with cluster.create_client() as client:
            client.ingest(RECORDS)
            client.wait_until_settled(WAIT_SECONDS)
            full = run_backup("--keep-days=30")
            client.erase(["u0"])
            client.ingest([create_canary("late")])
            incremental = run_backup("--keep-days=30")
            client.erase(["u1"])
        assert (incremental["full_id"], incremental["deleted_ids"]) == (full["id"], [])
        assert incremental["stored_bytes"] < full["stored_bytes"]
        objects = garage.read_objects()
        assert {key.split("/")[2] for key in find_canary_keys(objects, "u0")} == {full["id"]}
        assert {key.split("/")[2] for key in find_canary_keys(objects, "late")} == {incremental["id"]}

        cluster.stop()
        for directory in (*cluster.data_directory.glob("node-*"), cluster.data_directory / "metadata"):
            shutil.rmtree(directory)
        flags = ["--data-directory", cluster.data_directory, "--allow-lost-ledger", "--replace"]
        get_json_output("restore", "--backup-bucket", path, *flags)
        cluster.start()
        with cluster.create_client() as client:
            check_cluster(client, [*RECORDS, create_canary("late")], ["u0", "u1"])

        # Both backups are older than this.
        last = run_backup("--keep-days=0.00001")
        assert last["deleted_ids"] == [full["id"], incremental["id"]]
        objects = garage.read_objects()
        assert [bool(find_canary_keys(objects, user_id)) for user_id in ("u0", "u1", "u2")] == [False, False, True]
        (listed,) = get_json_output("list-backups", "--bucket", path)["backups"]
        assert (listed["id"], listed["state"], listed["stored_bytes"]) == (last["id"], "complete", last["stored_bytes"])
        assert get_json_output("delete-backups", "--bucket", path, "--keep-days=1")["deleted_ids"] == []
        assert get_json_output("delete-backups", "--bucket", path, "--keep-days=1e-6")["deleted_ids"] == [last["id"]]
        assert not any(garage.read_objects().values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/failing-backups-keep-erased-users.md")
def test_erased_user_leaves_the_bucket_while_backups_fail(backups):
    def refuse_download(*arguments, **options):
        raise UnavailableError("the cluster is down")

    backups.gateway.shard.ingest([create_canary("erased")])
    backups.create_backup(0)
    backups.gateway.shard.erase(e2=["erased"])
    backups.gateway.download_backup_archive = refuse_download
    with pytest.raises(UnavailableError):
        backups.create_backup(KEEP_DURATION.days + 1)
    assert not find_canary_keys(backups.objects, "erased")
