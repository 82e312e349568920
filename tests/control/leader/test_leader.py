"""The order of ledger appends, commits, watermarks and replies, as explicit event sequences."""

import pytest

from expunge import protocol
from expunge.config import ClusterConfig, Config
from expunge.control import events
from expunge.control.leader import term as leader
from expunge.control.leader.admission import MAX_ENTRY_TOMBSTONES
from expunge.control.leader.term import Leader
from expunge.control.machine import ControlMachine
from expunge.errors import NotLeaderError, OverloadedError, UnavailableError
from expunge.formats import TOMBSTONE_BYTES, LedgerHead
from tests.support.control import NODES, create_version_poll

SUBMISSION = protocol.SubmitErasures([protocol.ErasureRequest("erasure", 0, bytes(TOMBSTONE_BYTES), bytes(2))])


class ScriptedDriver:
    """Collects the leader's commands, so that a test decides when each one finishes.

    The writes to the archive finish at once, except those of `held_archive_commands`.
    """

    def __init__(self, held_archive_commands=events.ArchiveFinishedErasures):
        self._held_archive_commands = held_archive_commands
        self.now, self.commit_number, self.commands = 0.0, 1, []
        self.machine = ControlMachine(Config(cluster=ClusterConfig(NODES)), {}, self.commit_number, 0, 0)
        self.leader = Leader(self.machine, b"fingerprint")

    def send_event(self, event):
        for command in self.leader.handle_event(event, events.ClockReading(self.now, self.now)):
            if isinstance(command, events.ArchiveCommand) and not isinstance(command, self._held_archive_commands):
                self.confirm_archive_write(command)
            else:
                self.commands.append(command)

    def confirm_archive_write(self, command):
        sequence, version = self.machine.header.ledger_head.sequence, self.machine.versions.header.version
        self.send_event(events.ArchiveUpdated(command, sequence, version))

    def take_commands(self, command_type):
        selected = [command for command in self.commands if isinstance(command, command_type)]
        self.commands = [command for command in self.commands if not isinstance(command, command_type)]
        return selected

    def finish_commit(self):
        assert len(self.take_commands(events.Commit)) == 1
        self.commit_number += 1
        self.send_event(events.Committed(self.commit_number))

    def submit_erasure(self, caller):
        self.send_event(events.RequestReceived(SUBMISSION, caller))
        (lookup,) = self.take_commands(events.ReadFinishedErasures)
        return lookup

    def start_admission_commit(self, lookup):
        self.send_event(events.FinishedErasuresRead(lookup.lookup_id, {}))
        (append,) = self.take_commands(events.AppendEntry)
        self.send_event(events.EntryAppended(LedgerHead(append.entry.sequence, b"digest")))
        assert self.leader.needs_iteration
        self.send_event(events.Tick())

    def get_erasure_state(self):
        return self.machine.erasures.get_details("erasure").status.get_state()


@pytest.fixture
def driver():
    return ScriptedDriver()


def test_reply_waits_for_the_commit_and_acknowledgment_for_the_watermark(driver):
    driver.send_event(events.RequestReceived(protocol.OpenIngest(), "ingest"))
    driver.start_admission_commit(driver.submit_erasure("gateway"))
    assert [type(command) for command in driver.commands] == [events.Commit]
    driver.finish_commit()
    assert {reply.caller for reply in driver.take_commands(events.SendReply)} == {"ingest", "gateway"}
    (watermark,) = driver.take_commands(events.WriteWatermark)
    driver.send_event(events.Tick())
    assert driver.get_erasure_state() == "queued"
    driver.send_event(events.WatermarkWritten(watermark.commit_number))
    driver.send_event(events.Tick())
    assert not driver.take_commands(events.ArchiveFinishedErasures), "a time is copied only after its commit"
    driver.finish_commit()
    (write,) = driver.take_commands(events.ArchiveFinishedErasures)
    assert driver.get_erasure_state() == "queued"
    driver.confirm_archive_write(write)
    driver.send_event(events.Tick())
    assert driver.get_erasure_state() == "acknowledged"
    assert write.erasures == [driver.machine.erasures.get_details("erasure")]


@pytest.mark.parametrize("is_finished", [False, True])
@pytest.mark.parametrize("is_lookup_failing", [False, True])
def test_repeat_that_was_looked_up_before_the_original_was_admitted_joins_it(driver, is_finished, is_lookup_failing):
    original_lookup, repeat_lookup = driver.submit_erasure("original"), driver.submit_erasure("repeat")
    driver.start_admission_commit(original_lookup)
    driver.finish_commit()
    erasures, finished_erasures = driver.machine.erasures, {}
    if is_finished:
        erasures.record_purge(erasures.unfinished["erasure"], 0)
        erasures.confirm_copies(erasures.list_uncopied_records(1))
        erasures.report_copied_states(0)
        finished_erasures["erasure"] = erasures.get_details("erasure")
        erasures.forget_erasures(["erasure"])
    if is_lookup_failing:
        driver.send_event(events.LedgerCommandFailed(repeat_lookup, "too few ledger nodes answered"))
        driver.now += leader.RETRY_DELAY_SECONDS
        driver.send_event(events.Tick())
    else:
        driver.send_event(events.FinishedErasuresRead(repeat_lookup.lookup_id, {}))
    while lookups := driver.take_commands(events.ReadFinishedErasures):
        driver.send_event(events.FinishedErasuresRead(lookups[0].lookup_id, finished_erasures))
    for _ in range(2):
        driver.now += leader.HEARTBEAT_SECONDS
        driver.send_event(events.Tick())
        driver.finish_commit()
    sequences = {reply.caller: reply.result[0].sequence for reply in driver.take_commands(events.SendReply)}
    assert (sequences, driver.take_commands(events.AppendEntry)) == ({"original": 1, "repeat": 1}, [])


def test_leader_repeats_a_failed_watermark_and_steps_down_after_the_timeout(driver):
    driver.send_event(events.Tick())
    driver.finish_commit()
    driver.submit_erasure("gateway")
    (watermark,) = driver.take_commands(events.WriteWatermark)
    driver.send_event(events.LedgerCommandFailed(watermark, "no quorum"))
    driver.now += leader.LEDGER_TIMEOUT_SECONDS + 1
    driver.send_event(events.Tick())
    assert (driver.take_commands(events.WriteWatermark), driver.take_commands(events.StepDown)) == ([watermark], [])
    driver.send_event(events.LedgerCommandFailed(watermark, "no quorum"))
    assert driver.take_commands(events.StepDown)
    assert [(reply.caller, type(reply.result)) for reply in driver.leader.end_term()] == [("gateway", NotLeaderError)]


@pytest.mark.parametrize("command_type", [events.ReadFinishedErasures, events.AppendEntry])
def test_idle_leader_steps_down_when_a_ledger_command_before_any_commit_times_out(driver, command_type):
    command = driver.submit_erasure("gateway")
    if command_type is events.AppendEntry:
        driver.send_event(events.FinishedErasuresRead(command.lookup_id, {}))
        (command,) = driver.take_commands(command_type)
    driver.now += leader.LEDGER_TIMEOUT_SECONDS + 1
    driver.send_event(events.LedgerCommandFailed(command, "no quorum"))
    assert driver.take_commands(events.StepDown)


def test_leader_repeats_an_overdue_ledger_command_while_the_standbys_cannot_write_either(driver):
    lookup = driver.submit_erasure("gateway")
    driver.now += leader.LEDGER_TIMEOUT_SECONDS + 1
    assert driver.leader.get_ledger_wait_seconds(driver.now) == leader.LEDGER_TIMEOUT_SECONDS + 1
    driver.send_event(events.LedgerCommandFailed(lookup, "no quorum", is_outage_shared=True))
    driver.now += 1
    driver.send_event(events.Tick())
    assert (driver.take_commands(events.ReadFinishedErasures), driver.take_commands(events.StepDown)) == ([lookup], [])


def test_timeout_of_a_ledger_command_does_not_count_from_an_earlier_one_that_succeeded(driver):
    driver.start_admission_commit(driver.submit_erasure("gateway"))
    driver.now += leader.LEDGER_TIMEOUT_SECONDS + 1
    request = protocol.ErasureRequest("later", 0, bytes(TOMBSTONE_BYTES), bytes(2))
    driver.send_event(events.RequestReceived(protocol.SubmitErasures([request]), "gateway"))
    (lookup,) = driver.take_commands(events.ReadFinishedErasures)
    driver.send_event(events.LedgerCommandFailed(lookup, "no quorum"))
    assert not driver.take_commands(events.StepDown)


@pytest.mark.parametrize(
    ("message", "expected_error"),
    [
        (protocol.SubmitErasures([]), OverloadedError),
        (protocol.OpenIngest(), OverloadedError),
        (protocol.PollJobs("trainer", "node-0", []), UnavailableError),
        (protocol.FailJob(1, ""), UnavailableError),
        (protocol.PollSweep(None, "disk"), UnavailableError),
    ],
)
def test_full_queue_refuses_new_work_and_makes_other_calls_retry(driver, monkeypatch, message, expected_error):
    monkeypatch.setattr(leader, "MAX_UNANSWERED_REQUESTS", 0)
    driver.send_event(events.RequestReceived(message, "caller"))
    assert [type(reply.result) for reply in driver.commands] == [expected_error]


@pytest.mark.parametrize(
    ("sent_at", "is_stalled", "expected_received_at"),
    [(10, True, 10), (-500, True, 0), (500, True, 60), (None, True, 60), (10, False, 60)],
)
def test_time_in_the_socket_of_a_stalled_leader_counts_and_clock_skew_does_not(
    driver, sent_at, is_stalled, expected_received_at
):
    for driver.now in [0] if is_stalled else [index / 4 for index in range(240)]:
        driver.send_event(events.RequestReceived(create_version_poll(1), "predictor"))
    driver.now = 60
    driver.send_event(events.RequestReceived(protocol.SubmitErasures(SUBMISSION.erasures, sent_at), "gateway"))
    driver.start_admission_commit(*driver.take_commands(events.ReadFinishedErasures))
    assert driver.machine.erasures.get_details("erasure").status.received_at == expected_received_at


def test_small_submission_overtakes_a_wave_and_the_queue_is_reported_to_the_scheduler(driver):
    id_counts = {"first": MAX_ENTRY_TOMBSTONES + 1, "second": MAX_ENTRY_TOMBSTONES - 50, "rest": 50, "third": 100}
    id_counts["individual"] = 1
    for name, count in id_counts.items():
        request = protocol.ErasureRequest(name, 0, bytes(TOMBSTONE_BYTES * count), bytes(2 * count))
        driver.send_event(events.RequestReceived(protocol.SubmitErasures([request]), name))
    for lookup in driver.take_commands(events.ReadFinishedErasures):
        driver.send_event(events.FinishedErasuresRead(lookup.lookup_id, {}))
    for names in (["first"], ["individual", "second", "rest"], ["third"]):
        assert driver.machine.queued_id_count == sum(id_counts.values())
        (append,) = driver.take_commands(events.AppendEntry)
        assert [erasure.id for erasure in append.entry.erasures] == names
        driver.send_event(events.EntryAppended(LedgerHead(append.entry.sequence, b"digest")))
        driver.send_event(events.Tick())
        driver.finish_commit()
        id_counts = {name: count for name, count in id_counts.items() if name not in names}
    assert driver.machine.queued_id_count == 0
