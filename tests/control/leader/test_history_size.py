"""The bounds on the state that lists leave in the leader, and on each write that stores or removes it."""

import pytest
from msgspec.structs import replace

from expunge import protocol
from expunge.control import events
from expunge.control.leader import admission, archive_writer
from expunge.control.leader.history import HistoryOffloader
from expunge.errors import OverloadedError
from expunge.formats import TOMBSTONE_BYTES, ShardResult
from tests.support import control

SHARD_COUNT = 256
LIST_COUNT = 100
MAX_RESULTS_PER_WRITE = 20_000


class ReportingDriver(control.ControlDriver):
    """Each train job has one result for each erasure that it covers."""

    def create_result(self, job):
        index = job.snapshot.shard_index
        erasures = self.machine.shards[index].untrained if job.kind == "train" else []
        erasure_ids = (item.record.status.id for item in erasures if item.sequence <= job.snapshot.erasure_sequence)
        results = tuple(ShardResult(erasure_id, index, 0, bytes(4), 1) for erasure_id in erasure_ids)
        return replace(super().create_result(job), results=results)


def test_write_of_purged_erasures_is_bounded_by_their_results(monkeypatch):
    for name in ("check_invariants", "check_status_rows"):  # They would take most of the time.
        monkeypatch.setattr(control, name, lambda machine: None)
    driver = ReportingDriver(shard_count=SHARD_COUNT, trainer_count=16)
    for _ in range(LIST_COUNT):
        driver.erase(*range(SHARD_COUNT))
    while driver.machine.erasures.unpurged:
        driver.finish_jobs()
        driver.sweep_nodes()
    driver.machine.versions.forget_history(driver.machine.versions.header.version)
    commands = []
    HistoryOffloader(driver.machine, commands).start_write(driver.now + 1)
    (command,) = commands
    assert sum(len(details.results) for details in command.erasures) <= MAX_RESULTS_PER_WRITE


def test_archive_writes_are_bounded_by_their_results_and_a_single_erasure_overtakes_the_lists(monkeypatch):
    monkeypatch.setattr(archive_writer, "MAX_RESULTS_PER_WRITE", 20)
    driver, commands = ReportingDriver(training_seconds=0.1), []
    driver.copies_records = False
    list_ids = [driver.erase(*range(8), *range(8), *range(8)) for _ in range(6)]
    single_id = driver.erase(0)
    while driver.machine.erasures.untrained_shards:
        driver.finish_jobs()
    uncopied = driver.machine.erasures.uncopied
    uncopied[single_id] = uncopied.pop(single_id)
    writer = archive_writer.ArchiveWriter(driver.machine, commands)
    writer.start_writes(driver.now)
    writer.handle_update(events.ArchiveUpdated(append := commands.pop(), append.head.sequence, append.version))
    for _ in range(archive_writer.MAX_RECORD_WRITE_COUNT):
        writer.start_writes(driver.now)
    writes = [command for command in commands if isinstance(command, events.ArchiveFinishedErasures)]
    written_ids = [[details.status.id for details in write.erasures] for write in writes]
    assert written_ids == [[*list_ids[:2], single_id], list_ids[2:4], list_ids[4:]]


def test_lists_are_refused_before_single_erasures_until_purged_ones_have_left(monkeypatch):
    monkeypatch.setattr(admission, "MAX_NAMED_SHARD_COUNT", 16)
    driver = ReportingDriver()

    def is_refused(id_count):
        erasure = protocol.ErasureRequest("new", 0, bytes(id_count * TOMBSTONE_BYTES), bytes(2 * id_count))
        try:
            admission.ErasureAdmission(driver.machine, b"", []).submit_erasures(
                protocol.SubmitErasures([erasure]), "gateway", driver.now, driver.now
            )
        except OverloadedError:
            return True
        driver.machine.queued_id_count = 0
        return False

    for expected in [(False, False), (True, False), (True, False), (True, True)]:
        driver.erase(*range(8))
        assert (is_refused(17), is_refused(1)) == expected
    driver.replace_leader()
    while driver.machine.erasures.unpurged:
        assert is_refused(17)
        driver.finish_jobs()
        driver.sweep_nodes()
    driver.machine.erasures.forget_erasures(list(driver.machine.erasures.purged))
    assert driver.machine.erasures.named_shard_count == 0 and not is_refused(17)


def is_list_refused(driver, *erasure_ids):
    erasures = [protocol.ErasureRequest(key, 0, bytes(17 * TOMBSTONE_BYTES), bytes(2 * 17)) for key in erasure_ids]
    try:
        admission.ErasureAdmission(driver.machine, b"", []).submit_erasures(
            protocol.SubmitErasures(erasures), "gateway", driver.now, driver.now
        )
    except OverloadedError:
        return True
    return False


@pytest.mark.parametrize("limit_name", ["MAX_NAMED_SHARD_COUNT", "MAX_UNFINISHED_ERASURES"])
def test_repeat_of_an_unpurged_list_is_accepted_at_the_limit(monkeypatch, limit_name):
    monkeypatch.setattr(admission, limit_name, 1)
    driver = ReportingDriver()
    erasure_id = driver.erase(*[0] * 17)
    assert is_list_refused(driver, "new") and is_list_refused(driver, erasure_id, "new")
    assert not is_list_refused(driver, erasure_id)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/leader-refuses-repeat-of-purged-list.md")
def test_repeat_of_a_purged_list_is_accepted_at_the_limit(monkeypatch):
    monkeypatch.setattr(admission, "MAX_NAMED_SHARD_COUNT", 1)
    driver = ReportingDriver()
    erasure_id = driver.erase(*[0] * 17)
    while driver.machine.erasures.unpurged:
        driver.finish_jobs()
        driver.sweep_nodes()
    driver.machine.erasures.forget_erasures([erasure_id])
    driver.erase(1)
    assert not is_list_refused(driver, erasure_id)
