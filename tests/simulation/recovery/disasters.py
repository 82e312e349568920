"""Damages a stopped cluster, recovers it as docs/operating/restore.md tells an operator to, and checks the result."""

import math

from expunge.control.state.recovery_report import describe_findings
from expunge.recovery.evidence import Consent
from tests.simulation.checker import ViolationError
from tests.simulation.recovery.execution import (
    CrashError,
    DirectStorage,
    Recovery,
    RefusalError,
    read_state,
    run_without_waiting,
)
from tests.simulation.recovery.profiles import START_KINDS
from tests.simulation.recovery.survivors import Disks, get_key_shard_index

CRASH_PROBABILITY = 0.3


class Disaster:
    """`current` is the Snapshot of the stopped cluster, and `archive` is its ArchiveContents or None."""

    def __init__(self, random, profile, config, current, snapshots, backups, archive, counters):
        self._random, self._config, self._archive, self._counters = random, config, archive, counters
        self._profile, self._current, snapshot = profile, current, random.choice(snapshots)
        self.kind = random.choice([kind for kind in profile.kinds if backups or kind != "discarded records"])
        self._backup = random.choice(backups) if backups and random.random() < 0.8 else None
        if backups and random.random() < profile.first_backup_probability:
            self._backup = backups[0]
        # The snapshot whose objects and metadata survive, or None.
        self._objects_source = self._metadata_source = current
        self.disks = disks = current.disks.copy()
        if self.kind == "rollback":
            self._objects_source = self._metadata_source = snapshot
            self.disks = snapshot.disks.copy()
        elif self.kind == "empty disks":
            self._objects_source = self._metadata_source = None
            self.disks = Disks()
        elif self.kind in ("lost ledger", "old ledger"):
            disks.ledger_items = dict(snapshot.disks.ledger_items) if self.kind == "old ledger" else {}
        elif self.kind in ("lost metadata", "old metadata"):
            self._metadata_source = snapshot if self.kind == "old metadata" else None
            disks.metadata = dict(snapshot.disks.metadata) if self.kind == "old metadata" else {}
        elif self.kind == "lost objects":
            groups = sorted({get_key_shard_index(key) for key in disks.object_keys}, key=str)
            lost_groups = random.sample(groups, min(len(groups), random.choice([1, 1, 2, 99])))
            disks.object_keys = {key for key in disks.object_keys if get_key_shard_index(key) not in lost_groups}
        elif self.kind == "discarded records":
            self._backup = self._backup or random.choice(backups)
        self._has_whole_ledger = self.kind not in START_KINDS
        self._old_state = self.read_state()
        source = self._objects_source
        self._surviving_records = (
            self.disks.list_records(item.id for item in source.ensembles.ensembles) if source else set()
        )
        self._consent = Consent()

    def read_state(self):
        return run_without_waiting(read_state(self._config, DirectStorage(self.disks, 0)))[1]

    def recover_cluster(self, unix_time):
        """Return the last plan, which may be that of a repetition."""
        self._unix_time, plan = unix_time, None
        if self.kind in START_KINDS and self._archive:
            plan = self._try_recovery(Recovery.start_cluster)
            if plan is None and self.kind == "rollback" and self._objects_source.generation == self._current.generation:
                raise ViolationError("I9", f"a start refuses a rollback of every disk: {self._refusal}")
        if plan is None:
            plan = self._restore_cluster()
            if self._random.random() < self._profile.repetition_probability:
                plan = self._restore_cluster()
                self._counters["repeated restore"] += 1
        else:
            self._backup = None
        self._counters[f"{'restore' if self._consent.is_restore else 'start'} after {self.kind}"] += 1
        return plan

    def _restore_cluster(self):
        # Without an archive, only the operator knows that every disk is old.
        accepts_lost_ledger = self._consent.accepts_lost_ledger or (self.kind in START_KINDS and not self._archive)
        discards_newer_records = self.kind == "discarded records"
        for accepts in (accepts_lost_ledger, True):
            self._consent = Consent(
                is_restore=True, accepts_lost_ledger=accepts, discards_newer_records=discards_newer_records
            )
            if plan := self._try_recovery(Recovery.restore_cluster, self._backup, self._consent):
                return plan
            if self._has_whole_ledger and self._current.generation == 0:
                raise ViolationError("I9", f"a restore refuses an intact ledger: {self._refusal}")
        raise ViolationError("I9", f"a restore refuses every consent: {self._refusal}")

    def _try_recovery(self, function, *arguments):
        """Return None after a refusal. A run that crashes is repeated."""
        write_count = self._random.randrange(12) if self._random.random() < CRASH_PROBABILITY else math.inf
        try:
            recovery = Recovery(self._config, self.disks, self._archive, self._unix_time, write_count)
            return run_without_waiting(function(recovery, *arguments))
        except CrashError:
            self._counters["interrupted recovery"] += 1
            return self._try_recovery(function, *arguments)
        except RefusalError as error:
            self._refusal = error
            return None

    # What must hold

    def list_expected_records(self):
        """Return the accepted records that any source of the recovery has."""
        records = set()
        if self._objects_source and self.kind != "discarded records":
            records |= self._objects_source.accepted_records & self._surviving_records
        if self._backup:
            records |= self._backup.snapshot.accepted_records & self._backup.list_records()
        return records

    def check_erasures(self, plan, report):
        """Return the ids that the report calls lost."""
        chain_ids, reported_ids = plan.erasures.erasures.keys(), frozenset(report.lost_erasure_ids if report else ())
        for status in self._current.statuses.values():
            if status.id not in chain_ids and (self._has_whole_ledger or (self._archive and status.acknowledged_at)):
                raise ViolationError("P1", f"after {self.kind}, the recovery loses erasure {status.id}")
        # The old state is evidence of its unfinished erasures, and of those that its report calls lost.
        known_ids = {
            *self._old_state.erasure_records,
            *(self._metadata_source.reported_ids if self._metadata_source else ()),
        }
        if hidden_ids := known_ids - chain_ids - reported_ids:
            raise ViolationError("report", f"after {self.kind}, no report names the lost erasures {sorted(hidden_ids)}")
        if self._has_whole_ledger and self._current.generation == 0 and plan.erasures.revoked_statuses:
            raise ViolationError("I9", f"the recovery revokes the true {plan.erasures.revoked_statuses[0]}")
        self._counters["lost erasure"] += bool(reported_ids)
        self._counters["renumbered erasure"] += bool(plan.history.ledger.new_entries and plan.replaces_state)
        return reported_ids

    def check_ensembles(self, catalog, report):
        if self._metadata_source is None or self._metadata_source is not self._objects_source:
            return  # The stores' copy of the catalog may be a moment older than the truth.
        old_catalog = self._metadata_source.ensembles
        if self._backup and self._backup.snapshot.ensembles.get_precedence() > old_catalog.get_precedence():
            old_catalog = self._backup.snapshot.ensembles
        if not old_catalog.find_ensemble(catalog.promoted_id):
            raise ViolationError("ensembles", f"after {self.kind}, the deleted {catalog.promoted_id=} is served")
        if catalog.promoted_id != self._metadata_source.ensembles.promoted_id and not report.previous_ensemble:
            names = {item.get_ensemble(None).name for item in (catalog, self._metadata_source.ensembles)}
            if self._current.generation == 0 and len(names) > 1:
                raise ViolationError("report", f"after {self.kind}, no report says that another ensemble is served")
        self._counters["deleted source"] += bool(report and report.undeleted_ensembles)
        self._counters["restore of several ensembles"] += self._consent.is_restore and len(catalog.ensembles) > 1
        is_intact = self.kind == "no damage" and self._current.generation == 0
        if is_intact and any(describe_findings(report)):
            raise ViolationError("ensembles", f"a restore of intact disks has changed the cluster: {report}")

    def check_lost_changes(self, report, archived_records):
        """`archived_records` are all accepted ones, unless the archive had an outage before the stop."""
        if self._consent.is_restore or self.kind not in ("rollback", "empty disks"):
            return
        old_records = self._objects_source.disks.contents if self._objects_source else {}
        if lost_records := archived_records.difference(*(content.records for content in old_records.values())):
            self._counters["lost records"] += 1
            if report is None or report.changes_lost_since is None:
                raise ViolationError("report", f"after {self.kind}, no report covers the lost {sorted(lost_records)}")
