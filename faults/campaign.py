"""Runs the workload on a new cluster while seeded rounds of one to three overlapping faults hit it."""

import asyncio
import contextlib
import logging
import random
import sys
import time
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from expunge import AsyncClient
from expunge.control.quorum.changes import MIN_MEMBER_COUNT
from expunge.errors import ExpungeError
from expunge.services.store.options import StoreOptions
from expunge.storage.ledger.protocol import MAX_PAGE_ITEMS
from faults.agent_faults import AGENT_KINDS
from faults.backends import Backend
from faults.checks.facts import CLOCK_TOLERANCE_SECONDS
from faults.cluster import Cluster, Node, read_prefix_name
from faults.damage_faults import ARCHIVE_KINDS, DAMAGE_FAULT_KINDS
from faults.disk_search import DiskSearcher, list_background_indexes
from faults.ensemble_faults import ENSEMBLE_KINDS
from faults.history import BUCKET_NAME, DiskDeclaration, Fault, History, Round
from faults.injection import FAULT_KINDS, FaultMissedError, Target
from faults.namespaces import DISK_BYTES
from faults.operator_actions import OPERATOR_KINDS
from faults.operator_mistakes import MISTAKE_KINDS
from faults.purge_faults import PURGE_KINDS
from faults.queue_limits import QUEUE_LIMIT_KINDS
from faults.quorum_faults import QUORUM_KINDS
from faults.records import ID_BLOCK_SIZE
from faults.recovery_faults import RECOVERY_KINDS
from faults.replication import list_durable_keys, wait_until_replicated
from faults.scenarios import DEFAULT_LEASE_SECONDS, Scenario
from faults.scripted_erasure import ScriptedErasure
from faults.slow_faults import SLOW_KINDS, STALL_KINDS
from faults.worker_faults import WORKER_KINDS
from faults.workload import RecoveryError, Workload

logger = logging.getLogger(__name__)

DEFAULT_KINDS = FAULT_KINDS | QUORUM_KINDS | WORKER_KINDS | ENSEMBLE_KINDS | OPERATOR_KINDS
# These count as operator faults. Each takes minutes, so a run draws one only if it names it.
DIRECTED_KINDS = QUEUE_LIMIT_KINDS | MISTAKE_KINDS
# The names that stand for several kinds in `--kinds`.
KIND_GROUPS = {
    "default": DEFAULT_KINDS,
    "operator": OPERATOR_KINDS,
    "damage": {name: FAULT_KINDS[name] for name in ("damage_disk", "damage_database")}
    | DAMAGE_FAULT_KINDS
    | ARCHIVE_KINDS,
    "slow": SLOW_KINDS,
    "stall": STALL_KINDS,
    "agent": AGENT_KINDS,
    "directed": DIRECTED_KINDS,
    "recovery": RECOVERY_KINDS,
    "purge": PURGE_KINDS,
}
ALL_KINDS = {name: kind for group in KIND_GROUPS.values() for name, kind in group.items()}
_DEALT_KINDS = OPERATOR_KINDS | ARCHIVE_KINDS | DIRECTED_KINDS | RECOVERY_KINDS | PURGE_KINDS
ORDINARY_KINDS = {name: kind for name, kind in ALL_KINDS.items() if name not in _DEALT_KINDS}
# A directed fault has up to this many steps, each of which gets the recovery timeout.
_DIRECTED_STEP_COUNT = 3
# A backup then reads the ledger in several pages, between which it changes.
_EXTRA_ERASURE_COUNT = MAX_PAGE_ITEMS
_SEARCH_INTERVAL_SECONDS = 2
_WARM_UP_SECONDS = 4
_CONFIG_TEMPLATE = """
[ensemble]
shard_count = {options.shard_count}
placement = "{options.placement}"
id_block_size = {id_block_size}
aggregation = "{options.aggregation}"
undated_slice_count = 1
[model]
name = "{model_name}"
version = {model_version}
[erasure]
deadline_seconds = {options.deadline_seconds}
[serving]
lease_seconds = {lease_seconds}
processes_per_node = {options.predictor_count}
[training]
slots_per_node = {slot_count}
min_slice_seconds = {options.min_slice_seconds}
"""
# The default slots would occupy every core of the machine once for each node.
_DEFAULTS_CONFIG_TEMPLATE = """
[ensemble]
shard_count = {options.shard_count}
aggregation = "count_weighted"
[model]
name = "subword"
version = 2
[training]
slots_per_node = 1
"""


@dataclass(frozen=True, kw_only=True)
class CampaignOptions:
    seed: int
    fault_count: int
    operator_fault_count: int
    backend: Backend
    deadline_seconds: float
    max_overlap: int
    extra_seconds: float
    node_count: int
    predictor_count: int
    min_slice_seconds: float
    shard_count: int
    placement: str
    aggregation: str
    kinds: tuple[str, ...]
    has_namespaces: bool
    scenario: Scenario | None
    planted_bug: str | None
    worker_count: int = 0
    zone_count: int = 0
    has_ensembles: bool = False
    has_revisions: bool = False
    has_corrections: bool = False
    has_shipped_defaults: bool = False
    padding_bytes: int = 0


class Campaign:
    def __init__(self, options: CampaignOptions, run_directory: Path, history: History) -> None:
        self._options = options
        self._history = history
        self._random = random.Random(f"faults-{options.seed}")
        slot_count = 2 if options.min_slice_seconds > 0.1 else 1
        lease_seconds = options.scenario.lease_seconds if options.scenario else DEFAULT_LEASE_SECONDS
        config_text = (_DEFAULTS_CONFIG_TEMPLATE if options.has_shipped_defaults else _CONFIG_TEMPLATE).format(
            model_name="subword" if options.aggregation == "count_weighted" else "logistic",
            model_version=2 if options.aggregation == "count_weighted" else 1,
            slot_count=slot_count,
            lease_seconds=lease_seconds,
            id_block_size=ID_BLOCK_SIZE,
            options=options,
        )
        self._cluster = Cluster(
            run_directory,
            config_text,
            options.node_count,
            options.backend,
            options.has_namespaces,
            options.planted_bug,
            options.worker_count,
            DISK_BYTES * (1 if QUEUE_LIMIT_KINDS.keys().isdisjoint(options.kinds) else 4),
            options.zone_count,
            None if RECOVERY_KINDS.keys().isdisjoint(options.kinds) else MIN_MEMBER_COUNT,
            options.has_shipped_defaults,
        )
        self._cluster.start_nodes(self._cluster.nodes)
        self._workload = Workload(
            self._cluster.config,
            self._cluster.secrets.token,
            options.seed,
            history,
            options.has_ensembles,
            options.has_revisions,
            options.has_corrections,
            options.has_shipped_defaults,
            padding_bytes=options.padding_bytes,
        )
        self._workload.clients.predictor_urls += [
            self._cluster.config.cluster.get_url(worker.config, "predictor") for worker in self._cluster.workers
        ]
        background_indexes = list_background_indexes(self._workload.records)
        self._searchers = {
            node: DiskSearcher(node.name, node.disk_directory, background_indexes) for node in self._cluster.nodes
        }
        self._searchers |= {
            worker: DiskSearcher(worker.name, worker.disk_directory) for worker in self._cluster.workers
        }
        if bucket := self._cluster.bucket:
            self._bucket_searcher = DiskSearcher(BUCKET_NAME, bucket.mirror_directory, background_indexes)
        # Every prefix to which a node was ever bound. That of a copy is not among them.
        self._prefix_names: set[str] = set()
        self._ordinary_count = self._operator_count = 0
        self._undealt_operator_kinds: list[str] = []
        self._unrepaired_keys: set[Path] = set()

    async def run(self) -> None:
        scenario, start_round = self._options.scenario, self._start_round(["start"])
        start_round.impaired_services.update(f"{node.name}/predictor" for node in self._cluster.nodes)
        try:
            script = scenario and partial(self._run_scenario, scenario)
            await self._workload.run_clients(partial(self._inject_faults, start_round), script)
            # The controls of the last search need the final models on the disks, also with a shortened write delay.
            write_delay_seconds = StoreOptions().write_delay_seconds * self._options.has_shipped_defaults
            for delay_seconds in (0, write_delay_seconds + _SEARCH_INTERVAL_SECONDS):
                await asyncio.sleep(delay_seconds)
                for node in self._cluster.nodes + self._cluster.workers:
                    await self._search_disk(node, node.disk_directory)
                await self._search_bucket()
        finally:
            await self._cluster.close()

    async def _run_scenario(self, scenario: Scenario, erasure: ScriptedErasure) -> None:
        """The cluster is idle after it, so no new object overwrites a buffer before the search."""
        await scenario.run(self._cluster, erasure)
        await asyncio.sleep(2 * CLOCK_TOLERANCE_SECONDS)
        for node in self._cluster.nodes:
            await self._search_disk(node, node.objects_directory)

    async def _inject_faults(self, start_round: Round) -> None:
        searches = asyncio.create_task(self._search_disks_repeatedly())
        declarations = asyncio.create_task(self._declare_destroyed_disks())
        try:
            await self._wait_until_ready()
            start_round.ended_at = time.monotonic()
            if self._options.operator_fault_count:
                await self._workload.lengthen_ledger(_EXTRA_ERASURE_COUNT)
            await asyncio.sleep(_WARM_UP_SECONDS)
            await self._inject_rounds()
            await self._wait_until_repaired()
        finally:
            for task in (declarations, searches):
                task.cancel()
                with contextlib.suppress(asyncio.CancelledError):
                    await task

    async def _inject_rounds(self) -> None:
        round_index = 0
        while kinds := self._draw_round():
            nodes = self._draw_nodes(len(kinds))
            disk_nodes = [node for kind, node in zip(kinds, nodes, strict=True) if ALL_KINDS[kind].is_disk_fault]
            if disk_nodes or kinds[0] in _DEALT_KINDS:
                await self._wait_until_repaired()
            if disk_nodes and not self._cluster.bucket:  # With a bucket, the nodes' objects are caches.
                self._unrepaired_keys = list_durable_keys(self._cluster.nodes)
            round_ = self._start_round(kinds)
            with self._cluster.suspend_searches(disk_nodes):
                async with asyncio.TaskGroup() as tasks:
                    for position, (kind, node) in enumerate(zip(kinds, nodes, strict=True)):
                        generator = random.Random(self._random.random())
                        target = Target(
                            self._cluster, node, generator, self._history, self._workload, round_.impaired_services
                        )
                        fault = self._inject_fault(round_index, position, kind, target)
                        if kind in _DEALT_KINDS | DAMAGE_FAULT_KINDS:
                            step_count = _DIRECTED_STEP_COUNT if kind in DIRECTED_KINDS | RECOVERY_KINDS else 1
                            fault = self._workload.wait_for(kind, fault, step_count)
                        tasks.create_task(fault)
                await self._wait_until_ready()
                round_.ended_at = time.monotonic()
                if "damage_new_objects" in kinds and not self._cluster.bucket:
                    self._unrepaired_keys |= list_durable_keys(self._cluster.nodes)
                if disk_nodes or round_index % 4 == 3:
                    await self._workload.wait_for("the purge of a new erasure", self._workload.purge_user())
            round_index += 1

    def _start_round(self, kinds: list[str]) -> Round:
        members = [node.name for node in self._cluster.list_quorum_nodes()]
        times = {"started_at": time.monotonic(), "ended_at": sys.float_info.max}
        return self._history.add_event(Round(kinds=kinds, members=members, impaired_services=set(), **times))

    def _draw_round(self) -> list[str]:
        """Return the kinds of the next round, or none at the end. Operator faults are spread over the whole run."""
        ordinary_count = self._options.fault_count - self._ordinary_count
        operator_count = self._options.operator_fault_count - self._operator_count
        round_size = min(self._options.max_overlap, self._random.choice([1, 2, 2, 3]))
        if not operator_count or self._random.uniform(0, operator_count + ordinary_count / 3) > operator_count:
            return self._draw_kinds(min(ordinary_count, round_size))
        kind = self._deal_operator_kind()
        other_kinds = [] if ALL_KINDS[kind].is_exclusive else self._draw_kinds(min(ordinary_count, round_size - 1))
        return [kind, *(other_kind for other_kind in other_kinds if not ALL_KINDS[other_kind].is_exclusive)]

    def _deal_operator_kind(self) -> str:
        """Draw without replacement, so that a short run has every kind."""
        if not self._undealt_operator_kinds:
            names = [name for name in self._options.kinds if name in _DEALT_KINDS]
            counts = [_DEALT_KINDS[name].weight for name in names]
            self._undealt_operator_kinds = self._random.sample(names, sum(counts), counts=counts)
        return self._undealt_operator_kinds.pop()

    def _draw_kinds(self, count: int) -> list[str]:
        names = [name for name in self._options.kinds if name in ORDINARY_KINDS]
        kinds = self._random.choices(names, [ORDINARY_KINDS[name].weight for name in names], k=count) if count else []
        disk_kinds = [kind for kind in kinds if ORDINARY_KINDS[kind].is_disk_fault]
        if exclusive_kinds := [kind for kind in kinds if ORDINARY_KINDS[kind].is_exclusive]:
            return exclusive_kinds[:1]
        if "fill_disk" in disk_kinds:  # It may fill every disk, and a power loss unmounts one.
            kinds = [kind for kind in kinds if kind != "cut_node_power"]
        return [kind for kind in kinds if kind not in disk_kinds] + disk_kinds[:1]

    def _draw_nodes(self, count: int) -> list[Node]:
        """Return distinct nodes. At least a third of the rounds start with the leader's."""
        nodes = self._random.sample(self._cluster.nodes, len(self._cluster.nodes))
        if self._random.random() < 1 / 3:
            nodes.sort(key=lambda node: node.name != self._workload.clients.leader_node)
        return nodes[:count]

    async def _inject_fault(self, round_index: int, position: int, kind: str, target: Target) -> None:
        lease_seconds = self._cluster.config.serving.lease_seconds
        await asyncio.sleep(target.generator.uniform(0, 1.5 * lease_seconds) if position else 0)
        hold_seconds = target.generator.uniform(*ALL_KINDS[kind].lease_counts) * lease_seconds
        hold_seconds += self._options.extra_seconds
        label = target.node.name + " (leader)" * (target.node.name == self._workload.clients.leader_node)
        started_at, unix_time = time.monotonic(), time.time()
        if not ALL_KINDS[kind].reports_impairment:
            for node in self._cluster.nodes if ALL_KINDS[kind].is_exclusive else [target.node]:
                target.report_impairment(node)
        with contextlib.suppress(FaultMissedError):
            async with ALL_KINDS[kind].inject(target) as detail:
                self._ordinary_count += kind in ORDINARY_KINDS
                self._operator_count += kind in _DEALT_KINDS
                detail = (
                    detail
                    if "crash_point" in kind or kind in _DEALT_KINDS | WORKER_KINDS | ENSEMBLE_KINDS
                    else f"{label} {detail}".strip()
                )
                number = self._ordinary_count + self._operator_count
                logger.info("fault %d at %.3f: %s %s, for %.1f s", number, started_at, kind, detail, hold_seconds)
                await asyncio.sleep(hold_seconds)
            times = {"started_at": started_at, "ended_at": time.monotonic(), "unix_time": unix_time}
            self._history.add_event(Fault(kind=kind, detail=detail, round_index=round_index, **times))

    async def _declare_destroyed_disks(self) -> None:
        """Follow the runbook "Node with an old or empty disk". Any other unswept directory keeps blocking purges."""
        urls, token = self._cluster.config.cluster.list_urls("gateway"), self._cluster.secrets.token
        async with AsyncClient(urls, token, timeout_seconds=2) as client:
            while True:
                await asyncio.sleep(0.5)
                if directory_ids := [item for node in self._cluster.nodes for item in node.destroyed_directory_ids]:
                    with contextlib.suppress(ExpungeError):
                        messages = " ".join(problem.message for problem in (await client.get_status()).problems)
                        for directory_id in filter(messages.__contains__, directory_ids):
                            event = DiskDeclaration(directory_id=directory_id, ended_at=0)
                            try:
                                await client.remove_node(directory_id)
                                event.is_confirmed = True
                            finally:  # A call without a reply may have been applied.
                                event.ended_at = time.monotonic()
                                self._history.add_event(event)
                            logger.info("declared %s destroyed", directory_id)

    async def _wait_until_ready(self) -> None:
        try:
            await self._workload.wait_for("readiness", self._cluster.wait_until_ready())
        except RecoveryError as error:
            raise RecoveryError(f"{self._cluster.unready_services} do not answer: {error}") from None

    async def _wait_until_repaired(self) -> None:
        try:
            await self._workload.wait_for("repair", wait_until_replicated(self._cluster.nodes, self._unrepaired_keys))
        except RecoveryError as error:
            raise RecoveryError(f"{sorted(map(str, self._unrepaired_keys))[:10]} are not repaired: {error}") from None

    async def _search_disks_repeatedly(self) -> None:
        while True:
            await asyncio.sleep(_SEARCH_INTERVAL_SECONDS)
            for node in self._cluster.nodes:
                await self._search_disk(node, node.objects_directory)
            for worker in self._cluster.workers:
                await self._search_disk(worker, worker.disk_directory)
            await self._search_bucket()

    async def _search_bucket(self) -> None:
        if bucket := self._cluster.bucket:
            for node in self._cluster.nodes:
                with contextlib.suppress(OSError, ValueError):  # A fault is replacing the disk.
                    self._prefix_names.add(read_prefix_name(node.disk_directory))
            search = await asyncio.to_thread(bucket.search_objects, self._bucket_searcher, self._prefix_names)
            self._history.add_event(search)

    async def _search_disk(self, node: Node, directory: Path) -> None:
        """An old copy of a disk holds purged records until its node has swept, so it is searched only afterwards."""
        change_count = node.disk_change_count
        if change_count % 2 == 0:
            search = await asyncio.to_thread(self._searchers[node].search_files, directory, node.forged_paths)
            for store in node.list_processes("store"):
                await asyncio.to_thread(self._searchers[node].search_buffers, search, store.pid)
            if node.disk_change_count == change_count:
                self._history.add_event(search)
