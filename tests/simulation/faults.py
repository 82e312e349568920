"""Injects faults. `end_faults` ends those that the cluster is not expected to settle under."""

import math

from expunge.control.quorum.changes import MIN_MEMBER_COUNT
from expunge.storage.metadata.commit_log import COMMIT_NUMBER_KEY
from tests.simulation.kernel import LinkFault
from tests.simulation.ledger import LedgerDisk
from tests.simulation.storage import MetadataServer
from tests.simulation.store import Disk

# A takeover, a lease and a few iterations.
CONTROL_RECOVERY_SECONDS = 6
# A grantor that has started waits for a leader, and for the end of its predecessor's grants.
GRANTOR_RECOVERY_SECONDS = 3
# A timed-out write and its repetition.
ARCHIVE_RECOVERY_SECONDS = 2
CONTROL_NAMES = ("controller", "metadata", "ledger", "grantor")
MAX_DELAY_SECONDS = 2.5
PARTITION = LinkFault(loss_probability=1)


class FaultInjector:
    def __init__(self, cluster, process):
        self._cluster = cluster
        self._process = process
        self._world = cluster.world
        self._random = cluster.world.random
        self._has_wiped_disk = self._has_lost_ledger_disk = False
        self._metadata_backups = []
        # By name, when each grantor has recovered from its last fault.
        self._grantor_recovery_times = {}
        faults = [
            self._crash_process,
            self._pause_process,
            self._degrade_links,
            self._isolate_process,
            self._disconnect_predictor,
            self._delay_and_isolate_predictor,
            self._force_takeover,
            self._pause_all_controllers,
            self._wipe_disk,
            self._fail_deletions,
            self._lose_ledger_disk,
            self._pause_archive,
            self._fail_jobs,
            self._stall_disks,
            self._slow_down_links,
            self._isolate_zone,
            self._hide_new_models,
            self._restart_grantors,
            self._stop_predictor,
            self._depose_leader_unnoticed,
            self._reorder_updates,
        ]
        # Each seed has its own mix, because one kind of fault can hide the effects of another.
        self._faults = self._random.sample(faults, self._random.randint(1, 6))
        # These need three ledger nodes or spare grantors, which few seeds have.
        if len(cluster.names["ledger"]) == 3 and self._random.random() < 0.3:
            self._faults.append(self._lose_ledger_disk)
        if len(cluster.names["grantor"]) == 5 and self._random.random() < 0.5:
            self._faults.append(self._random.choice([self._isolate_zone, self._grow_quorum_unnoticed]))
        if cluster.is_grantor_seed and len(cluster.names["grantor"]) == 5:
            self._faults = [self._random.choice([self._isolate_zone, self._grow_quorum_unnoticed])]
        elif cluster.is_grantor_seed:
            self._faults = [self._restart_grantors, self._depose_leader_unnoticed]
        self._roles = self._random.sample([*cluster.names, "controller", "predictor", "grantor", "metadata"], 3)

    def inject_fault(self):
        self._metadata_backups.append(dict(self._cluster.metadata.values))
        self._random.choice(self._faults)(self._random.uniform(0.2, 5))

    def end_faults(self):
        self._world.link_faults.clear()
        self._reveal_models()
        for name, process in list(self._world.processes.items()):
            process.resume_time = 0
            if process is not self._process:
                self._restart_process(name)

    def roll_back_metadata(self):
        """Restore an earlier copy of the metadata store that the ledger's watermark is ahead of, if there is one.

        A controller that has been frozen since the copy was made cannot detect the rollback
        (journal/decisions/simulation.md).
        """
        cluster = self._cluster
        numbers = set(range(1, cluster.ledger.commit_watermark))
        for controller in cluster.list_processes("controller"):
            if controller.log is not None:
                numbers -= {controller.log.position.commit_number, controller.log.position.commit_number + 1}
        backups = [values for values in self._metadata_backups if int(values.get(COMMIT_NUMBER_KEY, 0)) in numbers]
        if backups:
            # The store restarts, so the transactions that were on their way to it are lost.
            cluster.metadata.is_alive = False
            cluster.metadata = MetadataServer(self._world, cluster.checker)
            cluster.metadata.values = self._random.choice(backups)
            cluster.checker.is_rolled_back, cluster.checker.control_recovery_time = True, math.inf
            cluster.checker.counters["rollback"] += 1
            for name in cluster.names["grantor"] if self._random.random() < 0.5 else ():
                self._crash_grantor(name)

    def _choose_process(self):
        role = self._random.choice(self._roles)
        if role == "controller" and (leaders := self._cluster.list_leaders()):
            return self._random.choice(leaders)
        return self._world.processes[self._random.choice(self._cluster.names.get(role, [role]))]

    def _suspend_deadline(self, seconds):
        checker = self._cluster.checker
        end_time = self._world.time + seconds + CONTROL_RECOVERY_SECONDS
        checker.control_recovery_time = max(checker.control_recovery_time, end_time)

    def _record_control_fault(self, name, seconds):
        """A fault of a grantor suspends P6 only while the members lack a majority without a fault (A6)."""
        if not name.startswith("grantor"):
            return self._suspend_deadline(seconds)
        times, now = self._grantor_recovery_times, self._world.time
        times[name] = max(times.get(name, 0), now + seconds + GRANTOR_RECOVERY_SECONDS)
        # Any three of five grantors may become the members.
        member_count = min(len(self._cluster.names["grantor"]), MIN_MEMBER_COUNT)
        end_times = sorted((time for time in times.values() if time > now), reverse=True)[member_count // 2 :]
        return end_times and self._suspend_deadline(end_times[0] - now - GRANTOR_RECOVERY_SECONDS)

    def crash_leader(self):
        for leader in self._cluster.list_leaders():
            self._crash_process(0.5, leader)

    def _crash_process(self, seconds, process=None):
        process = process or self._choose_process()
        if process.name in CONTROL_NAMES:
            return self._pause_process(seconds, process)
        if process.name.startswith(CONTROL_NAMES):
            self._record_control_fault(process.name, seconds)
        process.is_alive = False
        return self._world.schedule_event(seconds, self._process, self._restart_process, process.name)

    def _restart_process(self, name):
        if not self._world.processes[name].is_alive and name not in self._cluster.vanished_names:
            self._cluster.start_process(name)

    def _pause_process(self, seconds, process=None):
        process = process or self._choose_process()
        if process.name.startswith(CONTROL_NAMES):
            self._record_control_fault(process.name, seconds)
        if process is self._cluster.metadata and process.resume_time <= self._world.time:
            process.stall_start_time = self._world.time
        process.resume_time = max(process.resume_time, self._world.time + seconds)

    def _pause_all_controllers(self, seconds):
        """There is no leader, possibly for longer than the deadline, while the predictors renew their leases."""
        for name in self._cluster.names["controller"]:
            self._pause_process(
                seconds + self._cluster.config.erasure.deadline_seconds / 2, self._world.processes[name]
            )

    def _stall_disks(self, seconds):
        """Every process that writes to a disk blocks, for several leases."""
        for process in [
            self._cluster.metadata,
            *self._cluster.list_processes("ledger"),
            *self._cluster.list_processes("store"),
        ]:
            self._pause_process(seconds + 2, process)

    def _slow_down_links(self, seconds):
        """Nothing is lost, and every message is late."""
        delay_seconds = self._random.uniform(0.05, 0.5)
        self._set_process_links(self._choose_process().name, LinkFault(0, 0, delay_seconds, delay_seconds), seconds)

    def _isolate_zone(self, seconds):
        """Cut off one process of each role, or a predictor with most grantors, which the operator then replaces."""
        cluster = self._cluster
        members = [node.name for node in cluster.quorum.members]
        spares = [name for name in cluster.names["grantor"] if name not in members]
        if len(spares) == 2 and not cluster.quorum.change and not cluster.quorum_changes:
            zone = [*self._random.sample(members, 2), self._random.choice(cluster.names["predictor"])]
            cluster.quorum_changes = [*(("add", name) for name in spares), *(("remove", name) for name in zone[:2])]
            if self._random.random() < 0.3:
                return
        else:
            zone = [self._random.choice(names) for names in cluster.names.values() if len(names) > 1]
        others = [name for name in self._world.processes if name not in zone]
        links = [(name, other) for name in zone for other in others]
        self._set_links(links + [link[::-1] for link in links], PARTITION, seconds + 2)

    def _hide_new_models(self, seconds):
        """The leader commits versions that at most one predictor can load."""
        names = self._cluster.names["predictor"]
        self._cluster.new_model_readers = self._random.sample(names, self._random.randint(0, 1))
        self._world.schedule_event(seconds, self._process, self._reveal_models)

    def _reveal_models(self):
        self._cluster.unreadable_models, self._cluster.new_model_readers = {}, None

    def _restart_grantors(self, seconds):
        """One grantor, or a majority, loses its memory for a moment, while another may be out of the leader's reach."""
        cluster = self._cluster
        lagging, *others = self._random.sample(cluster.list_processes("grantor"), len(cluster.names["grantor"]))
        if others and self._random.random() < 0.7:
            peers = [*cluster.names["controller"], *self._random.choice([[], cluster.names["predictor"]])]
            self._set_links([(peer, lagging.name) for peer in peers], PARTITION, seconds + 1)
        for process in (others or [lagging])[: self._random.randint(1, 2)]:
            self._world.schedule_event(
                self._random.random() * seconds, self._process, self._crash_grantor, process.name
            )

    def _depose_leader_unnoticed(self, seconds):
        """The leader is frozen, and resumes without the metadata store just as most grantors restart."""
        names, seconds = self._cluster.names["grantor"], seconds + 2
        for leader in self._cluster.list_leaders():
            self._pause_process(seconds, leader)
            self._set_links([(leader.name, "metadata")], PARTITION, seconds + 2)
            for name in self._random.sample(names, len(names) // 2 + 1):
                self._world.schedule_event(seconds, self._process, self._crash_grantor, name)

    def _reorder_updates(self, seconds):
        names = self._cluster.names
        links = [(controller, grantor) for controller in names["controller"] for grantor in names["grantor"]]
        self._set_links(links, LinkFault(0, 1, 0, 1), seconds)

    def _grow_quorum_unnoticed(self, seconds):
        """One member and both spares hear from no predictor, while the spares are added."""
        cluster = self._cluster
        members = [node.name for node in cluster.quorum.members]
        spares = [name for name in cluster.names["grantor"] if name not in members]
        if len(spares) == 2 and not cluster.quorum.change and not cluster.quorum_changes:
            links = [(name, grantor) for name in cluster.names["predictor"] for grantor in (members[0], *spares)]
            self._set_links(links, PARTITION, seconds + 6)
            self._world.schedule_event(2, self._process, self._add_spares, spares)

    def _add_spares(self, spares):
        cluster = self._cluster
        if cluster.quorum.generation == 1 and not cluster.quorum_changes:
            cluster.quorum_changes = [("add", name) for name in spares]

    def _crash_grantor(self, name):
        self._crash_process(0.05, self._world.processes[name])

    def _stop_predictor(self, seconds):
        predictor = self._random.choice(self._cluster.list_processes("predictor"))
        if predictor.is_alive:
            predictor.stop_gracefully()
            self._world.schedule_event(seconds, self._process, self._restart_process, predictor.name)

    def _pause_archive(self, seconds):
        """A stalled archive delays acknowledgments, but the erasures must still be enforced by their deadline."""
        self._expect_archive_lag(seconds)
        self._pause_process(seconds, self._cluster.archive)

    def _expect_archive_lag(self, seconds):
        archive = self._cluster.archive
        archive.recovery_time = max(archive.recovery_time, self._world.time + seconds + ARCHIVE_RECOVERY_SECONDS)

    def _wipe_disk(self, seconds):
        """The cluster survives the loss of one disk."""
        if not self._has_wiped_disk:
            self._has_wiped_disk = True
            store = self._random.choice(self._cluster.list_processes("store"))
            store.is_alive = False
            self._cluster.disks[store.name] = Disk(store.create_id())
            self._world.schedule_event(seconds, self._process, self._restart_process, store.name)

    def _fail_deletions(self, seconds):
        self._random.choice(list(self._cluster.disks.values())).recovery_time = self._world.time + seconds

    def _lose_ledger_disk(self, seconds):
        """While one ledger node is cut off, the machine of another returns with an empty or an old disk."""
        names = self._cluster.names["ledger"]
        if len(names) == 3 and not self._has_lost_ledger_disk:
            self._has_lost_ledger_disk = True
            lost_name, lagging_name, current_name = self._random.sample(names, 3)
            self._set_links(self._list_links(lagging_name), PARTITION, seconds)
            disks = [self._cluster.ledger.disks[lost_name].copy_disk(), LedgerDisk(self._cluster, lost_name)]
            self._world.schedule_event(
                seconds, self._process, self._replace_ledger_disk, self._random.choice(disks), current_name
            )

    def _replace_ledger_disk(self, disk, current_name):
        """The only node that has the last writes, `current_name`, is cut off at the same time."""
        ledger, name = self._cluster.ledger, disk.node_name
        self._world.processes[name].is_alive = False
        ledger.disks[name], ledger.start_ids[name] = disk, "second"
        self._restart_process(name)
        self._set_links(self._list_links(current_name), PARTITION._replace(), self._random.uniform(0.2, 3))
        self._cluster.checker.counters["lost ledger disk"] += 1

    def _list_links(self, name):
        return [link for peer in self._world.processes for link in ((name, peer), (peer, name))]

    def _fail_jobs(self, _seconds):
        """Neither fault may stop retraining, so both outlast `end_faults`."""
        if self._random.random() < 0.5:
            self._cluster.failing_job_kind = self._random.choice(["audit", "rewrite"])
        elif len(names := self._cluster.names["trainer"]) > 1:
            self._cluster.failing_trainer_name = self._random.choice(names)

    def _force_takeover(self, _seconds):
        self._suspend_deadline(1)
        for controller in self._cluster.list_processes("controller"):
            controller.is_takeover_forced = controller.term is None

    def _degrade_links(self, seconds):
        random = self._random
        fault = LinkFault(random.random() * 0.3, random.random() * 0.5, 0, random.random() * MAX_DELAY_SECONDS)
        self._set_process_links(self._choose_process().name, fault, seconds)

    def _isolate_process(self, seconds):
        self._set_process_links(self._choose_process().name, PARTITION, seconds)

    def _set_process_links(self, name, fault, seconds):
        """Apply `fault` to all links of the process or to some, in one direction or in both."""
        share = self._random.choice([0.5, 1])
        peers = [peer for peer in self._world.processes if self._random.random() < share]
        outgoing, incoming = [(name, peer) for peer in peers], [(peer, name) for peer in peers]
        self._set_links(self._random.choice([outgoing, incoming, outgoing + incoming]), fault, seconds)

    def _disconnect_predictor(self, seconds):
        """The predictor loses the leader, and still reaches the grantors and the metadata store."""
        name = self._random.choice(self._cluster.names["predictor"])
        links = [(name, controller) for controller in self._cluster.names["controller"]]
        self._set_links(links + [link[::-1] for link in links], PARTITION, seconds + 1)
        return name

    def _delay_and_isolate_predictor(self, seconds):
        """The predictor loses the leader. The replies to its rounds become slow, and then it can send no more."""
        name = self._disconnect_predictor(seconds)
        lease_seconds = self._cluster.config.serving.lease_seconds
        fault = LinkFault(0, 0, 0.2 * lease_seconds, self._random.uniform(0.3, 0.7) * lease_seconds)
        grantor_names = self._cluster.names["grantor"]
        self._set_links([(grantor, name) for grantor in grantor_names], fault, seconds + 1)
        delay_seconds = self._random.random() * lease_seconds
        links = [(name, peer) for peer in (*grantor_names, "metadata")]
        self._world.schedule_event(delay_seconds, self._process, self._set_links, links, PARTITION, seconds)

    def _set_links(self, links, fault, seconds):
        for link in links:
            if all(name.startswith(CONTROL_NAMES) for name in link):
                name = next((name for name in link if name.startswith("grantor")), link[0])
                self._record_control_fault(name, seconds + fault.max_delay_seconds)
        if any("archive" in link for link in links):
            self._expect_archive_lag(seconds + fault.max_delay_seconds)
        self._world.link_faults.update(dict.fromkeys(links, fault))
        self._world.schedule_event(seconds, self._process, self._heal_links, links, fault)

    def _heal_links(self, links, fault):
        for link in links:
            if self._world.link_faults.get(link) is fault:
                del self._world.link_faults[link]
