"""The real control machine and replacement planner, among machines that are cut off, replaced and brought back."""

import random
from collections import Counter
from dataclasses import dataclass
from unittest import mock

import pytest
from msgspec.structs import replace

from expunge.config import ClusterConfig, NodeConfig, Quorum
from expunge.control.nodes.membership import DRAINING_TIMEOUT_SECONDS
from expunge.control.nodes.replaced_volumes import ReplacedVolumeTracker
from expunge.control.quorum import replacement
from expunge.control.quorum.changes import advance_change, has_majority, is_change_applied, list_member_sets
from expunge.control.quorum.replacement import ReplacementPlanner
from expunge.protocol import PollSweep, RemoveNode
from tests.simulation import cluster as cluster_module
from tests.simulation.scenario import run_seed
from tests.simulation.store import Store
from tests.support.control import ControlDriver

TIMEOUT_SECONDS = 20
# After this long, the stores substitute for a silent owner.
OWNER_TIMEOUT_SECONDS = 10
FAULT_SECONDS = 200
SETTLING_SECONDS = 400


@dataclass
class Machine:
    node: NodeConfig
    disk_id: str
    start_time: float = 0
    last_poll_time: float = 0
    can_join_quorum: bool = True


class World:
    def __init__(self, seed: int) -> None:
        self.random, self.counters = random.Random(seed), Counter()
        zones = self.random.choice(["xyzxyz", "xyzxyzxy", "-----"])
        nodes = [
            NodeConfig(f"node-{index}", f"host-{index}", zone=zone.strip("-") or None)
            for index, zone in enumerate(zones)
        ]
        cluster = ClusterConfig(
            tuple(nodes),
            quorum_size=self.random.choice([3, 5]),
            replacement_timeout_seconds=TIMEOUT_SECONDS,
            replaced_volumes_are_destroyed=seed % 4 > 0,
        )
        self.driver = ControlDriver(shard_count=2, node_count=len(nodes))
        self.driver.config = replace(self.driver.config, cluster=cluster)
        self.quorum = Quorum(1, cluster.list_initial_members())
        self.seat_count = len(self.quorum.members)
        self.machines = {
            node.name: Machine(node, f"disk-{node.name}", last_poll_time=self.driver.now) for node in nodes
        }
        self.replaced_disk_ids, self.declared_disk_ids, self.removed_names = set(), set(), set()
        self.owner_names, self.repair_end_time = frozenset(self.machines), 0.0
        self.contact_times = dict.fromkeys(nodes, self.driver.now)
        self.replace_leader()
        self.run_second()

    def replace_leader(self) -> None:
        self.driver.replace_leader()
        self.planner = ReplacementPlanner(TIMEOUT_SECONDS)

    def list_running(self) -> list[Machine]:
        return [machine for machine in self.machines.values() if machine.start_time <= self.driver.now]

    def inject_fault(self) -> None:
        now, machine = self.driver.now, self.random.choice(self.list_running())
        kind = self.random.choice(["cut", "cut", "leader", "disk", "address", "name", "growth"])
        running_names = {item.node.name for item in self.list_running() if item.node in self.quorum.list_nodes()}
        has_slack = all(
            has_majority(running_names - {machine.node.name}, names) for names in list_member_sets(self.quorum)
        )
        if kind == "leader":
            self.replace_leader()
        elif kind == "cut":
            machine.start_time = now + self.random.choice([3, 15, 30, 100])
        elif kind == "growth":
            node = replace(machine.node, name=f"node-{now:.0f}-added", host=f"host-{now:.0f}-added")
            self.machines[node.name] = Machine(node, f"disk-{now:.0f}", now, now)
        elif has_slack and not self.quorum.change and machine.last_poll_time == now:
            node, start_time = machine.node, now + self.random.choice([2, 10, 40])
            if kind != "disk":
                name = f"node-{now:.0f}-new" if kind == "name" else node.name
                node = replace(node, name=name, host=f"host-{now:.0f}-new")
            del self.machines[machine.node.name]
            # The leader refuses a known name at a new address until the old one has timed out.
            start_time = max(start_time, now + DRAINING_TIMEOUT_SECONDS + 2) if kind == "address" else start_time
            self.machines[node.name] = Machine(node, f"disk-{now:.0f}", start_time, now)
            self.machines[node.name].can_join_quorum = self.random.random() < 0.8
            self.replaced_disk_ids.add(machine.disk_id)
            if kind == "name":
                self.driver.run_iteration(RemoveNode(machine.node.name))  # The platform's termination hook.
                self.removed_names.add(machine.node.name)

    def run_second(self) -> None:
        self.driver.now += 1
        now, machine = self.driver.now, self.driver.machine
        is_waiting = now - machine.start_time <= DRAINING_TIMEOUT_SECONDS
        members = machine.membership.members
        running = self.list_running()
        polling = [
            item
            for item in running
            if not (is_waiting and item.node.name in members and members[item.node.name].record.node != item.node)
        ]
        has_new_disk = any(
            item.node.name not in members or members[item.node.name].record.disk_id != item.disk_id for item in polling
        )
        for item in polling:
            item.last_poll_time = now
        self.contact_times |= {item.node: now for item in running}
        names = frozenset(node.name for node, time in self.contact_times.items() if now - time < OWNER_TIMEOUT_SECONDS)
        if names != self.owner_names or has_new_disk:
            self.owner_names, self.repair_end_time = names, now + self.random.choice([1, 5, 25])
        fields = {"counted_node_names": names, "missing_copy_count": int(now < self.repair_end_time)}
        self.driver.run_iteration(
            *(PollSweep(item.node, item.disk_id, machine.leader_term, 1, **fields) for item in polling)
        )
        self.check_declarations()
        self.advance_quorum(running)

    def check_declarations(self) -> None:
        prefix = "presumed-destroyed/"
        disk_ids = {key.removeprefix(prefix) for key in self.driver.stored if key.startswith(prefix)}
        if disk_ids != self.declared_disk_ids:
            assert self.driver.config.cluster.replaced_volumes_are_destroyed
            assert disk_ids <= self.replaced_disk_ids, "a node that is merely unreachable was declared destroyed"
            assert self.driver.now >= self.repair_end_time, "a volume was declared destroyed before the repair"
            assert {item.node.name for item in self.list_running()} <= self.driver.machine.membership.members.keys()
            self.counters["declaration"] += 1
        self.declared_disk_ids = disk_ids

    def advance_quorum(self, running: list[Machine]) -> None:
        old, now, membership = self.quorum, self.driver.now, self.driver.machine.membership
        nodes = [item.node for item in running]
        names = {node.name for node in nodes if node in old.list_nodes()}
        if not has_majority(names, {node.name for node in old.members}):
            return  # No commit succeeds.
        if old.change is None:
            running_nodes = [member.record.node for member in membership.list_running_members(now)]
            removed_names = [node.name for node in old.members if membership.is_removed(node.name)]
            storage_nodes = membership.list_storage_nodes()
            self.quorum = self.planner.plan_change(old, nodes, storage_nodes, running_nodes, now, removed_names)
            if (change := self.quorum.change) and change.action == "remove":
                is_destroyed = all(item.node != change.node for item in self.machines.values())
                is_superseded = change.node.name in (*self.removed_names, *(node.name for node in nodes))
                is_overdue = now - self.contact_times[change.node] >= TIMEOUT_SECONDS
                assert old.vacancy is None
                assert (is_destroyed and is_superseded) or is_overdue, "a member was removed before the timeout"
        elif (reverted := self.planner.plan_reversal(old, now)) != old:
            self.quorum = reverted
            self.counters["reversal"] += 1
        elif self.random.random() < 0.5 and has_majority(names, list_member_sets(old)[1]):
            is_ready = any(item.node == old.change.node and item.can_join_quorum for item in running)
            if old.change.action == "remove" or is_change_applied(old) or is_ready:
                self.quorum = advance_change(old)
                self.counters[old.change.action] += 1
        assert len(self.quorum.members) in (self.seat_count, self.seat_count - 1)
        assert max(Counter(node.get_zone() for node in self.quorum.members).values()) <= self.seat_count // 2
        self.driver.machine.grantors.adopt_quorum(self.quorum)

    def run_scenario(self) -> None:
        for _ in range(FAULT_SECONDS):
            if self.random.random() < 0.08 and len(self.list_running()) > 3:
                self.inject_fault()
            self.run_second()
        for item in self.machines.values():
            item.can_join_quorum = True
        for _ in range(SETTLING_SECONDS):
            self.run_second()
            if self.find_unfinished_work() is None:
                return
        raise AssertionError(self.find_unfinished_work())

    def find_unfinished_work(self) -> str | None:
        nodes, membership = {item.node for item in self.list_running()}, self.driver.machine.membership
        if len(nodes) < len(self.machines):
            return "a machine has not started"
        if self.quorum.change or len(nodes.intersection(self.quorum.members)) < self.seat_count:
            return f"the quorum is incomplete: {self.quorum}"
        awaited_ids = {disk.record.disk_id for disk in membership.list_required_sweepers()} & self.replaced_disk_ids
        if awaited_ids and self.driver.config.cluster.replaced_volumes_are_destroyed:
            return f"purges wait for {awaited_ids}"
        return None


def run_worlds(seeds: range) -> Counter:
    counters = Counter()
    with mock.patch.object(replacement, "PREPARATION_TIMEOUT_SECONDS", 30):
        for seed in seeds:
            try:
                (world := World(seed)).run_scenario()
            except AssertionError as error:
                error.add_note(f"{seed=}")
                raise
            counters += world.counters
    return counters


def test_dead_members_and_replaced_volumes_need_no_operator_and_unreachable_nodes_stay():
    assert run_worlds(range(60)).keys() >= {"add", "remove", "reversal", "declaration"}


def test_simulation_detects_the_early_removal_of_a_member_that_is_only_silent(monkeypatch):
    initialize = ReplacementPlanner.__init__
    monkeypatch.setattr(ReplacementPlanner, "__init__", lambda planner, seconds: initialize(planner, seconds / 2))
    with pytest.raises(AssertionError, match="before the timeout"):
        run_worlds(range(60))


def test_simulation_detects_a_declaration_before_the_repair(monkeypatch):
    monkeypatch.setattr(ReplacedVolumeTracker, "_are_copies_repaired", lambda *_: True)
    with pytest.raises(AssertionError, match="before the repair"):
        run_worlds(range(60))


def test_promises_hold_when_the_policy_replaces_the_operator_after_a_wiped_disk(monkeypatch):
    async def skip_operator_step(store):
        pass

    monkeypatch.setattr(Store, "_declare_destroyed_disks", skip_operator_step)
    monkeypatch.setattr(
        cluster_module, "ClusterConfig", lambda nodes: ClusterConfig(nodes, replaced_volumes_are_destroyed=True)
    )
    states = [run_seed(seed).checker.state for seed in range(40)]
    assert any(key.startswith("presumed-destroyed/") for state in states for key in state)
