"""I6 and P6 between the real leader and real grantors, with a ledger and a metadata store that answer at once."""

import itertools

import pytest

from expunge import protocol
from expunge.config import NodeConfig, Quorum, QuorumChange
from expunge.control import events
from expunge.control.leader.term import Leader
from expunge.control.machine import ControlMachine
from expunge.control.quorum.grantor import Grantor, RenewLease
from expunge.control.status.summary import MAX_ACTIVATION_SECONDS, create_status
from expunge.formats import TOMBSTONE_BYTES, LedgerHead
from tests.support.control import NODES, ControlDriver, create_version_poll

STEP_SECONDS = 0.05
RETENTION_SECONDS = 5.25


class ServingDriver:
    """Has eight voters, no trainer, and three predictors that renew their leases at `applied_versions`."""

    def __init__(self, **erasure_options):
        trained = ControlDriver(**erasure_options)
        self.config, self.stored, self.now = trained.config, trained.stored, trained.now
        self.commit_number, self.first_version = trained.commit_number, trained.machine.versions.header.version
        self.grantors = {node.name: Grantor(node.name, 5, self.now) for node in NODES}
        self.cut_off_names, self.replies = set(), {}
        self.applied_versions = dict.fromkeys(("p0", "p1", "p2"), self.first_version)
        self.loaded_versions = dict.fromkeys(self.applied_versions, ())
        self._poll_numbers = itertools.count()
        self.replace_leader()
        self.advance_time(RETENTION_SECONDS + 1)

    def replace_leader(self):
        self.commit_number += 1
        self.machine = ControlMachine(
            self.config, self.stored, self.commit_number, self.now, self.now, quorum=Quorum(1, NODES)
        )
        self._leader = Leader(self.machine, b"")

    def send_event(self, event):
        for command in self._leader.handle_event(event, events.ClockReading(self.now, self.now)):
            match command:
                case events.SendReply():
                    command.caller(command.result)
                case events.Commit():
                    self.stored = {key: value for key, value in (self.stored | command.changes.state).items() if value}
                    self.commit_number += 1
                    self.send_event(events.Committed(self.commit_number))
                case _ if isinstance(command, events.ArchiveCommand):
                    sequence, version = self.machine.header.ledger_head.sequence, self.machine.versions.header.version
                    self.send_event(events.ArchiveUpdated(command, sequence, version))
                case events.AppendEntry():
                    self.send_event(events.EntryAppended(LedgerHead(command.entry.sequence)))
                case events.WriteWatermark():
                    self.send_event(events.WatermarkWritten(command.commit_number))
                case events.StoreFinishedErasures():
                    self.send_event(events.FinishedErasuresStored([item.status.id for item in command.erasures]))
                case events.ReadFinishedErasures():
                    self.send_event(events.FinishedErasuresRead(command.lookup_id, {}))

    def advance_time(self, seconds=3 * STEP_SECONDS):
        for _ in range(round(seconds / STEP_SECONDS)):
            self.now += STEP_SECONDS
            for name in self.grantors.keys() - self.cut_off_names:
                self._poll_leader(self.grantors[name])
            for name, version in self.applied_versions.items():
                fields = {"number": next(self._poll_numbers), "loaded_versions": self.loaded_versions[name]}
                self.send_event(events.RequestReceived(create_version_poll(version, name, **fields), lambda _: None))
            self.send_event(events.Tick())
            if self._leader.needs_iteration:
                self.send_event(events.Tick())
            self.granted_seconds = {name: self._renew_lease(name) for name in self.applied_versions}

    def _poll_leader(self, grantor):
        poll, sent_time = grantor.create_poll(self.now), self.now
        self.send_event(
            events.RequestReceived(poll, lambda update: grantor.apply_update(poll, sent_time, update, self.now))
        )

    def _renew_lease(self, name):
        request = RenewLease(name, self.applied_versions[name], self.applied_versions[name])
        return sorted(grantor.renew_lease(request, self.now).granted_seconds for grantor in self.grantors.values())[1]

    def erase(self, *shard_indexes):
        erasure_id = f"e{self.machine.header.ledger_head.sequence}"
        indexes = b"".join(index.to_bytes(2, "little") for index in shard_indexes)
        request = protocol.ErasureRequest(erasure_id, 0, bytes(len(shard_indexes) * TOMBSTONE_BYTES), indexes)
        caller = lambda reply: self.replies.update({erasure_id: reply})  # noqa: E731
        self.send_event(events.RequestReceived(protocol.SubmitErasures([request]), caller))
        self.advance_time()
        return erasure_id

    def apply_version(self, version, *names):
        self.applied_versions |= dict.fromkeys(names or self.applied_versions, version)
        self.advance_time()

    def get_state(self, erasure_id):
        return self.machine.erasures.unfinished[erasure_id].record.status.get_state()


@pytest.fixture
def driver():
    return ServingDriver()


def test_acknowledgment_waits_for_each_predictor_even_if_the_shard_was_already_out(driver):
    erasure_ids = [driver.erase(3), driver.erase(3)]
    driver.apply_version(driver.first_version + 1, "p0", "p1")
    assert [driver.get_state(key) for key in erasure_ids] == ["queued", "queued"]
    driver.apply_version(driver.first_version + 1)
    assert [driver.get_state(key) for key in erasure_ids] == ["acknowledged", "acknowledged"]


@pytest.mark.parametrize("has_failover", [False, True])
def test_dead_predictor_delays_an_acknowledgment_until_its_last_grant_has_expired(driver, has_failover):
    del driver.applied_versions["p2"]
    expiry_time = driver.now + RETENTION_SECONDS
    driver.advance_time(2)
    erasure_id = driver.erase(3)
    driver.apply_version(driver.first_version + 1)
    if has_failover:
        driver.replace_leader()
    driver.advance_time(expiry_time - driver.now - STEP_SECONDS)
    assert driver.get_state(erasure_id) == "queued"
    driver.advance_time()
    assert driver.get_state(erasure_id) == "acknowledged"


@pytest.mark.parametrize("has_failover", [False, True])
def test_version_that_most_predictors_cannot_load_stops_none_of_them(driver, has_failover):
    erasure_id = driver.erase(3)
    driver.loaded_versions["p0"] = (driver.first_version + 1,)
    if has_failover:
        driver.replace_leader()
    driver.advance_time(MAX_ACTIVATION_SECONDS + 1)
    assert (driver.get_state(erasure_id), set(driver.granted_seconds.values())) == ("queued", {5})
    status = create_status(driver.machine, "node-0", 0)
    assert driver.machine.activation.served_version == driver.first_version < status.version
    assert "version_not_loaded" in [problem.code for problem in status.problems]
    driver.loaded_versions["p1"] = (driver.first_version + 1,)
    driver.advance_time()
    assert driver.machine.activation.active_version == driver.first_version + 1


@pytest.mark.parametrize("has_leader", [False, True])
def test_predictors_that_cannot_load_the_enforcing_version_stop_before_the_deadline(has_leader):
    driver = ServingDriver(deadline_seconds=20)
    deadline = driver.now + 20
    erasure_id = driver.erase(3)
    driver.cut_off_names.update(() if has_leader else driver.grantors)
    lease_end_time = 0
    while driver.now < deadline - STEP_SECONDS:
        driver.advance_time(STEP_SECONDS)
        lease_end_time = max(lease_end_time, driver.now + seconds if (seconds := driver.granted_seconds["p0"]) else 0)
    assert deadline - 2 < lease_end_time < deadline
    assert driver.get_state(erasure_id) == ("acknowledged" if has_leader else "queued")


def test_erasure_is_reported_as_queued_only_once_a_majority_has_its_countdown(driver):
    driver.cut_off_names.update(("node-1", "node-2"))
    driver.advance_time(1)
    erasure_id = driver.erase(*range(8))
    assert erasure_id not in driver.replies
    driver.cut_off_names.remove("node-1")
    driver.advance_time()
    assert driver.replies[erasure_id][0].get_state() == "queued"
    assert driver.grantors["node-1"].update.countdown_seconds < 900


def test_predictor_that_is_always_one_version_behind_keeps_its_lease(driver):
    driver.erase(0)
    driver.apply_version(driver.first_version + 1, "p0", "p1")
    driver.erase(1)
    driver.apply_version(driver.first_version + 2, "p0", "p1")
    driver.applied_versions["p2"] = driver.first_version + 1
    driver.advance_time(STEP_SECONDS)
    assert driver.granted_seconds["p2"] == 5


def test_sweep_retains_the_models_of_the_active_version_until_the_next_is_active(driver):
    model = driver.machine.shards[3].record.model.reference
    driver.erase(3)
    driver.advance_time(1)
    assert model in [shard.model for shard in driver.machine.purge.view.shards]
    driver.apply_version(driver.first_version + 1)
    driver.advance_time(1)
    assert model not in [shard.model for shard in driver.machine.purge.view.shards]


def test_quorum_change_waits_for_a_majority_of_the_old_members_and_then_for_one_lease(driver):
    added = NodeConfig("node-3")
    driver.cut_off_names.update(("node-1", "node-2"))
    driver.advance_time(1)
    driver.machine.grantors.adopt_quorum(Quorum(3, (*NODES, added), QuorumChange("add", added)))
    driver.advance_time(1)
    assert not driver.machine.grantors.has_handed_over(3, driver.now + 1000)
    driver.cut_off_names.clear()
    driver.advance_time()
    assert not driver.machine.grantors.has_handed_over(3, driver.now + RETENTION_SECONDS - 0.2)
    assert driver.machine.grantors.has_handed_over(3, driver.now + RETENTION_SECONDS)


@pytest.mark.parametrize(("cut_off_names", "is_expected"), [(["node-2"], True), (["node-1", "node-2"], False)])
def test_half_of_four_old_members_ends_the_old_generation(driver, cut_off_names, is_expected):
    driver.cut_off_names.update(cut_off_names)
    driver.advance_time(1)
    driver.machine.grantors.adopt_quorum(Quorum(3, tuple(NODES), QuorumChange("remove", NodeConfig("node-3"))))
    driver.advance_time(1)
    assert driver.machine.grantors.has_handed_over(3, driver.now + RETENTION_SECONDS) == is_expected


def test_grantor_that_restarts_with_a_shorter_lease_waits_for_the_longer_one_once(driver):
    for expected_seconds in (RETENTION_SECONDS, 1.05):
        grantor = driver.grantors["node-0"] = Grantor("node-0", 1, driver.now)
        start_time = driver.now
        driver.advance_time()
        assert grantor.find_next_report_time(driver.now) == pytest.approx(start_time + expected_seconds)
        driver.advance_time(RETENTION_SECONDS + 1)
