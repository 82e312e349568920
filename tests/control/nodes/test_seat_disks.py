"""Two machines with one name never count as one member. Real grantors poll the real leader's state machine."""

import pytest
from msgspec.structs import replace

from expunge.config import Quorum
from expunge.control.machine import ControlMachine
from expunge.control.nodes.seat_disks import SEAT_DISKS_KEY
from expunge.control.quorum.changes import has_majority
from expunge.control.quorum.grantor import Grantor, RenewLease, compute_retention_seconds
from expunge.errors import UnavailableError
from expunge.protocol import PollSweep, RemoveNode
from tests.support.control import NODES, ControlDriver

NAMES = {node.name for node in NODES}
# By disk id, the node.
MACHINES = {"old": NODES[0], "second": NODES[1], "third": NODES[2], "new": NODES[0], "new-second": NODES[1]}


class SeatDriver(ControlDriver):
    def __init__(self):
        self.quorum = Quorum(1, NODES)
        super().__init__()
        self.lease_seconds = self.config.serving.lease_seconds
        self.grantors = {key: Grantor(node.name, self.lease_seconds, self.now) for key, node in MACHINES.items()}
        self.run_iteration(*(PollSweep(MACHINES[key], key) for key in ("old", "second", "third")))
        self.run_machines("old second third")

    def replace_leader(self):
        self.commit_number += 1
        self.machine = ControlMachine(self.config, self.stored, self.commit_number, self.now, self.now, self.quorum)
        self.set_archived_position(float("inf"), float("inf"))
        self.run_iteration()

    def run_machines(self, disk_ids, seconds=10):
        for _ in range(round(seconds * 4)):
            self.now += 0.25
            machine = self.machine
            self.quorum = replace(
                self.quorum, generation=max(self.quorum.generation, machine.seat_disks.get_required_generation())
            )
            machine.grantors.adopt_quorum(self.quorum)
            for disk_id in disk_ids.split():
                poll = replace(self.grantors[disk_id].create_poll(self.now), disk_id=disk_id)
                machine.record_serving_poll(poll, self.now)
                self.run_iteration(poll)
                if machine.seat_disks.may_get_updates(poll):
                    update = machine.grantors.answer_poll(poll, self.now, True)
                    self.grantors[disk_id].apply_update(poll, self.now, update, self.now)

    def can_grant_lease(self, disk_ids):
        replies, version = [], self.machine.versions.header.version
        for disk_id in disk_ids.split():
            try:
                replies.append(self.grantors[disk_id].renew_lease(RenewLease("predictor", version, version), self.now))
            except UnavailableError:
                continue
        return any(
            has_majority((item.node_name for item in replies if item.generation == reply.generation), NAMES)
            for reply in replies
        )

    def replace_disk(self, disk_id="new"):
        self.run_iteration(PollSweep(MACHINES[disk_id], disk_id))

    def is_counted(self, disk_id):
        return self.machine.seat_disks.is_report_counted(
            replace(self.grantors[disk_id].create_poll(self.now), disk_id=disk_id)
        )


@pytest.fixture
def driver():
    return SeatDriver()


def test_predecessor_is_in_no_majority_once_its_successor_is(driver):
    assert driver.can_grant_lease("old third")
    driver.replace_disk()
    driver.run_machines("new second third")
    driver.replace_leader()
    driver.run_machines("old new second third")
    assert driver.can_grant_lease("new second") and driver.is_counted("new")
    assert not driver.can_grant_lease("old third") and not driver.is_counted("old")


def test_new_cluster_keeps_its_first_generation_through_a_failover(driver):
    driver.replace_leader()
    driver.run_machines("old second third")
    assert driver.quorum.generation == 1


@pytest.mark.parametrize("running_disk_ids", ["new second third", "new third"])
def test_predecessor_is_in_no_majority_after_a_restore_has_lost_the_seats(driver, running_disk_ids):
    driver.replace_disk()
    del driver.stored[SEAT_DISKS_KEY]
    driver.replace_leader()
    for disk_id in ("second", "third"):
        driver.grantors[disk_id] = Grantor(MACHINES[disk_id].name, driver.lease_seconds, driver.now)
    # A partition may start at any moment, so no member may pass through the predecessor's generation.
    for _ in range(40):
        driver.run_machines(running_disk_ids, seconds=0.25)
        assert not driver.can_grant_lease("old second") and not driver.can_grant_lease("old third")
    driver.run_machines(f"old {running_disk_ids}")
    assert driver.can_grant_lease("new third") and driver.is_counted("new")
    assert not driver.can_grant_lease("old third") and not driver.is_counted("old")


def test_machine_that_was_replaced_before_the_finalization_is_in_no_majority_after_it(driver):
    driver.machine.ensembles.set_cluster_version(1)
    driver.run_machines("old second third")
    driver.replace_leader()
    driver.replace_disk()
    driver.run_machines("new second third")
    assert driver.quorum.generation == 1 and driver.can_grant_lease("old third")
    driver.machine.ensembles.set_cluster_version(2)
    driver.run_machines("new second third", seconds=1)
    assert driver.can_grant_lease("new second") and driver.is_counted("new")
    driver.run_machines("old new second third")
    assert not driver.can_grant_lease("old third") and not driver.is_counted("old")


def test_successor_waits_for_a_member_that_can_grant_leases_with_the_predecessor(driver):
    driver.replace_disk()
    driver.run_machines("new second")
    assert driver.can_grant_lease("old third")
    assert not driver.can_grant_lease("new second") and not driver.is_counted("new")
    driver.run_machines("new second third", seconds=1)
    assert driver.can_grant_lease("new second") and not driver.is_counted("new")
    driver.run_machines("new second third", seconds=compute_retention_seconds(driver.lease_seconds))
    assert driver.is_counted("new")


def test_report_of_the_predecessor_acknowledges_nothing(driver):
    driver.replace_disk()
    driver.run_machines("new second third")
    driver.grantors["old"].update = driver.grantors["new"].update
    erasure_id = driver.erase(0)
    for _ in range(3):
        driver.finish_jobs()
        driver.run_machines("old second", seconds=5)
    assert driver.get_state(erasure_id) == "queued"
    driver.run_machines("new second")
    assert driver.get_state(erasure_id) != "queued"


def test_declaration_of_the_old_disk_ends_the_wait_for_a_lost_member(driver):
    driver.replace_disk()
    driver.run_machines("new second")
    driver.run_iteration(*map(RemoveNode, driver.machine.membership.previous_directories))
    driver.run_machines("new second")
    assert driver.can_grant_lease("new second") and driver.is_counted("new")


def test_majority_of_emptied_members_waits_only_for_the_others(driver):
    driver.replace_disk("new")
    driver.replace_disk("new-second")
    driver.run_machines("new new-second")
    assert not driver.can_grant_lease("new new-second")
    driver.run_machines("new new-second third")
    assert driver.can_grant_lease("new new-second") and driver.is_counted("new")


def test_new_objects_directory_keeps_the_seat_while_another_member_is_down(driver):
    generation = driver.quorum.generation
    driver.run_iteration(PollSweep(MACHINES["old"], "new-objects", node_disk_id="old"))
    driver.run_machines("old second")
    assert driver.can_grant_lease("old second") and driver.is_counted("old")
    assert driver.quorum.generation == generation


def test_declaration_of_an_earlier_objects_directory_does_not_end_the_wait(driver):
    driver.run_iteration(PollSweep(MACHINES["old"], "new-objects", node_disk_id="old"))
    driver.run_iteration(*map(RemoveNode, driver.machine.membership.previous_directories))
    driver.replace_disk()
    driver.run_machines("new second")
    assert not driver.can_grant_lease("new second")
    driver.run_iteration(*map(RemoveNode, driver.machine.membership.previous_directories))
    driver.run_machines("new second")
    assert driver.can_grant_lease("new second")
