"""The work of one iteration that removes purged erasures from the control state."""

import pytest
from msgspec.structs import replace

from expunge.control.leader.history import HistoryOffloader
from expunge.formats import ShardResult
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/leader-stalls-on-purged-lists.md")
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
