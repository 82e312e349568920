"""The real leader, standbys, etcd, ledger, archive and grantors, with stand-ins for the processes of many nodes.

The phases run in order: `idle`, `tokenless`, then under ingest and single erasures `steady`, `monitoring` and each
of `--waves`.
The leader has the first CPU to itself, the quorum's other processes the next `--quorum-cpus`, and the stand-ins the
rest. Where `stand_in_load` is near 1, the stand-ins are the limit and the times are too high. Exits 1 if a check fails.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import psutil
import uvloop

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.failover import count_terms
from benchmarks.harness.clusters import copy_logs
from benchmarks.harness.output import format_result, print_progress, print_result
from benchmarks.harness.stand_ins import (
    ALL_SHARDS,
    SHARD_RECORD_COUNT,
    Count,
    FleetSize,
    SharedState,
    create_batch_commit,
    run_stand_ins,
)
from expunge import protocol
from expunge.api import ClusterStatus
from expunge.cluster.deployment import resolve_local_deployment
from expunge.cluster.temporary import TemporaryCluster
from expunge.config import PORTS_PER_NODE, NodeConfig, ProcessSettings
from expunge.errors import UnavailableError
from expunge.formats import ERASURE_STATES
from expunge.services.controller.leadership import SAMPLE_INTERVAL_SECONDS
from expunge.services.leader_client import LeaderClient
from expunge.services.store.node_directory import load_disk_id
from expunge.transport.rpc import RpcPool

PROFILES: dict[str, dict[str, Any]] = {
    "fleet": {},
    "large": {"nodes": 48, "slots_per_node": 5, "predictors_per_node": 3, "record_rate": 15_000, "erasure_rate": 3.5}
    | {"waves": [500_000], "job_seconds": 0.1, "status_rate": 4},
    "wide": {"shards": 1024, "nodes": 63, "slots_per_node": 2, "predictors_per_node": 1, "record_rate": 5000}
    | {"erasure_rate": 2, "waves": [50_000]},
    "tiny": {"shards": 16, "nodes": 5, "slots_per_node": 2, "predictors_per_node": 2, "record_rate": 500}
    | {"erasure_rate": 5, "waves": [1000], "idle_seconds": 0, "tokenless_seconds": 1, "steady_seconds": 1},
}
QUORUM_SIZE = 3
# The real processes that the stand-ins replace. They are suspended, since the supervisor would restart killed ones.
REPLACED_ROLES = ("trainer", "predictor", "store", "reducer")
MONITORING_PATHS = ("/v1/status", "/metrics")
MONITORING_REQUEST_COUNT = 5
REQUEST_ID_COUNT = 100_000
LEADER_FAULTS = ("kill", "pause", "machine", "zone")
# An erasure is scheduled this long before its send, so that its stand-in sees it in time.
LEAD_SECONDS = 0.05
ACKNOWLEDGED, RETRAINED = ERASURE_STATES.index("acknowledged"), ERASURE_STATES.index("retrained")


def list_processes(cluster: TemporaryCluster) -> list[tuple[str, str, psutil.Process]]:
    """Return the node, the role and the handle of each running process."""
    description, processes = cluster.read_description(), []
    for entry in (*description.processes, *description.grantors):
        with contextlib.suppress(psutil.Error, IndexError):
            process = psutil.Process(entry.pid)
            title = "".join(process.cmdline())  # As in "expunge node-0/trainer-1".
            role = "etcd" if entry.role == "etcd" else title.partition("/")[2].partition("-")[0]
            processes.append((entry.node, role, process))
    return processes


def compute_quantiles(seconds: np.ndarray) -> dict[str, float]:
    if not len(seconds):
        return {}
    return dict(zip(("p50", "p99", "max"), np.percentile(seconds, [50, 99, 100]).round(3).tolist(), strict=True))


class FleetDriver:
    def __init__(
        self,
        cluster: TemporaryCluster,
        settings: ProcessSettings,
        shared: SharedState,
        stand_ins: list[psutil.Process],
        arguments: argparse.Namespace,
    ) -> None:
        self.result: dict[str, Any] = {}
        self.violations: list[str] = []
        self._cluster = cluster
        self._shared = shared
        self._stand_ins = stand_ins
        self._arguments = arguments
        self._leader = LeaderClient(RpcPool(settings.secrets.internal_token, None), settings)
        self._generator = np.random.default_rng(arguments.seed)
        self._leader_node = ""

    async def run_phases(self) -> None:
        arguments, controls = self._arguments, self._shared.controls
        await self._load_shards()
        if arguments.idle_seconds:
            async with self._measure_phase("idle"):
                await asyncio.sleep(arguments.idle_seconds)
        if arguments.tokenless_seconds:
            controls["tokenless_predictors"] = arguments.tokenless_predictors
            await asyncio.sleep(1)
            async with self._measure_phase("tokenless"):
                await asyncio.sleep(arguments.tokenless_seconds)
            controls["tokenless_predictors"] = 0
        controls["record_rate"] = arguments.record_rate
        load = asyncio.gather(self._schedule_erasures(), self._request_statuses())
        if arguments.steady_seconds:
            await asyncio.sleep(arguments.steady_seconds / 2)
            async with self._measure_phase("steady"):
                await asyncio.sleep(arguments.steady_seconds)
            async with self._measure_phase("monitoring") as figures:
                for path in MONITORING_PATHS:
                    figures[path] = await asyncio.to_thread(self._time_requests, path)
        for index, account_count in enumerate(arguments.waves):
            await asyncio.sleep(arguments.steady_seconds / 2 * bool(index))
            async with self._measure_phase(f"wave_{index}_of_{account_count}") as figures:
                figures["recovery_seconds"] = await self._run_wave(account_count)
        load.cancel()
        await asyncio.gather(load, return_exceptions=True)
        controls["record_rate"] = 0
        await self._check_end_state()

    async def _get_status(self) -> ClusterStatus:
        data = await self._leader.call(protocol.GetClusterStatus(), self._arguments.timeout_seconds)
        return msgspec.json.decode(data, type=ClusterStatus)

    async def _wait_for_status(self, is_reached: Callable[[ClusterStatus], bool]) -> None:
        async with asyncio.timeout(self._arguments.timeout_seconds):
            while not is_reached(await self._get_status()):
                await asyncio.sleep(0.5)

    async def _load_shards(self) -> None:
        size = self._shared.size
        slot_count = size.nodes * size.slots_per_node
        await self._wait_for_status(lambda status: sum(node.trainer_count for node in status.nodes) == slot_count)
        await self._isolate_leader()
        attempt = await self._leader.call(protocol.OpenIngest(is_bulk=True))
        await self._leader.call(
            create_batch_commit(attempt.attempt_id, np.arange(size.shards), SHARD_RECORD_COUNT, True)
        )
        await self._wait_for_status(lambda status: status.voting_shards == size.shards and status.is_settled)
        await asyncio.sleep(1)

    async def _isolate_leader(self) -> None:
        self._leader_node, cpus = (await self._get_status()).leader_node, self._arguments.cpus
        for node, role, process in list_processes(self._cluster):
            is_leader = (node, role) == (self._leader_node, "controller")
            with contextlib.suppress(OSError, psutil.Error):
                for thread in process.threads():
                    os.sched_setaffinity(thread.id, cpus[:1] if is_leader else cpus[1:] or cpus)

    async def _schedule_erasures(self) -> None:
        """Open loop. A few gateways get most of the requests."""
        size, generator, send_time = self._shared.size, self._generator, time.monotonic() + LEAD_SECONDS
        while self._arguments.erasure_rate:
            send_time += generator.exponential(1 / self._arguments.erasure_rate)
            await asyncio.sleep(max(send_time - LEAD_SECONDS - time.monotonic(), 0))
            node_index = self._select_gateway(int(size.nodes * generator.random() ** 3))
            self._shared.schedule_erasure(generator.integers(size.shards), 1, node_index, send_time)

    def _select_gateway(self, index: int) -> int:
        """Clients use no gateway that the fault will cut off."""
        index %= self._shared.size.nodes
        return self._select_gateway(index + 1) if index in self._list_failing_nodes() else index

    def _list_failing_nodes(self) -> range:
        leader_index = int(self._leader_node.removeprefix("node-"))
        ends = {"machine": leader_index + 1, "zone": self._shared.size.nodes}
        return range(leader_index, ends.get(self._arguments.leader_fault, 0), QUORUM_SIZE)

    async def _request_statuses(self) -> None:
        while self._arguments.status_rate:
            with contextlib.suppress(UnavailableError):
                await self._leader.call(protocol.GetClusterStatus())
            await asyncio.sleep(1 / self._arguments.status_rate)

    async def _run_wave(self, account_count: int) -> float:
        shared, start_time = self._shared, time.monotonic() + LEAD_SECONDS
        id_counts = [
            min(REQUEST_ID_COUNT, account_count - start) for start in range(0, account_count, REQUEST_ID_COUNT)
        ]
        indexes = [
            shared.schedule_erasure(ALL_SHARDS, id_count, self._select_gateway(index), start_time)
            for index, id_count in enumerate(id_counts)
        ]
        async with self._fail_leader(), asyncio.timeout(self._arguments.timeout_seconds):
            while not (times := shared.erasures["state_times"][indexes, RETRAINED]).all():
                await asyncio.sleep(0.05)
        return round(float(times.max() - start_time), 2)

    @contextlib.asynccontextmanager
    async def _fail_leader(self) -> AsyncIterator[None]:
        """A killed controller restarts within a second. The other faults last until the end of the wave.

        `machine` pauses all processes of the leader's node, and cuts its stand-in off. `zone` cuts off its whole zone.
        """
        if (fault := self._arguments.leader_fault) is None:
            yield
            return
        await asyncio.sleep(LEAD_SECONDS + 1)
        processes = [
            process
            for node, role, process in list_processes(self._cluster)
            if node == self._leader_node
            and (role == "controller" or (self._list_failing_nodes() and role not in REPLACED_ROLES))
        ]
        self._shared.is_cut_off[list(self._list_failing_nodes())] = True
        for process in processes:
            process.send_signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        try:
            await self._isolate_leader()
            yield
        finally:
            self._shared.is_cut_off[:] = False
            for process in processes if fault != "kill" else ():
                process.resume()

    def _time_requests(self, path: str) -> dict[str, float]:
        """A real gateway answers them, one after the other."""
        description, durations = self._cluster.read_description(), []
        headers = {"Authorization": f"Bearer {description.monitor_token or description.token}"}
        for _ in range(MONITORING_REQUEST_COUNT):
            start_time = time.monotonic()
            with urllib.request.urlopen(
                urllib.request.Request(description.gateway_urls[0] + path, None, headers)
            ) as reply:
                size = len(reply.read())
            durations.append(time.monotonic() - start_time)
        return {
            "kb": round(size / 1e3),
            "mean_seconds": round(sum(durations) / len(durations), 3),
            "max_seconds": round(max(durations), 3),
        }

    async def _read_stage_totals(self) -> dict[tuple[str, str], protocol.StageTotal]:
        activity = await self._leader.call(protocol.GetActivity(), self._arguments.timeout_seconds)
        return {(total.kind, total.stage): total for total in activity.stage_totals}

    async def _add_stages(
        self, figures: dict[str, Any], old_totals: dict[tuple[str, str], protocol.StageTotal]
    ) -> None:
        await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
        for (kind, stage), total in (await self._read_stage_totals()).items():
            old = old_totals.get((kind, stage), protocol.StageTotal(kind, stage, 0, 0))
            if total.count > old.count:
                mean_seconds = (total.seconds - old.seconds) / (total.count - old.count)
                figures.setdefault(f"{kind}_mean_ms", {})[stage] = round(1000 * mean_seconds)

    def _take_sample(self) -> Counter[str]:
        sample: Counter[str] = Counter(time=time.monotonic())
        for node, role, process in list_processes(self._cluster):
            is_leader = (node, role) == (self._leader_node, "controller")
            with contextlib.suppress(psutil.Error):
                sample["leader" if is_leader else role] += sum(process.cpu_times()[:2])
                if is_leader:
                    io = process.io_counters()
                    sample.update(sent=io.write_chars, received=io.read_chars, writes=io.write_count)
        sample["stand_ins"] = sum(sum(process.cpu_times()[:2]) for process in self._stand_ins)
        sample.update({count.name: self._shared.counts[:, count].sum().item() for count in Count})
        return sample

    def _start_profiler(self, name: str) -> subprocess.Popen[bytes] | None:
        if not self._arguments.py_spy_directory:
            return None
        processes = list_processes(self._cluster)
        (pid,) = (process.pid for node, role, process in processes if (node, role) == (self._leader_node, "controller"))
        path = Path(self._arguments.py_spy_directory, f"{name}.txt")
        command = ["py-spy", "record", "--pid", str(pid), "--format", "raw", "--gil", "--nonblocking", "--rate", "200"]
        return subprocess.Popen([*command, "--output", path], stdout=subprocess.DEVNULL)

    @contextlib.asynccontextmanager
    async def _measure_phase(self, name: str) -> AsyncIterator[dict[str, Any]]:
        await self._isolate_leader()
        figures: dict[str, Any] = {}
        stage_totals = await self._read_stage_totals()
        has_one_leader = not (self._arguments.leader_fault and name.startswith("wave"))
        profiler, before = self._start_profiler(name), self._take_sample()
        try:
            yield figures
        finally:
            after = self._take_sample()
            if profiler:
                profiler.send_signal(signal.SIGINT)
                await asyncio.to_thread(profiler.wait)
        change = {key: after[key] - before[key] for key in after}
        rates = {key: value / change["time"] for key, value in change.items()}
        if has_one_leader:
            figures["leader"] = {
                "cores": round(rates["leader"], 2),
                "sent_mb_per_second": round(rates["sent"] / 1e6, 1),
                "received_mb_per_second": round(rates["received"] / 1e6, 1),
                "writes_per_second": round(rates["writes"]),
            }
        figures["cores_each"] = {role: round(rates[role] / QUORUM_SIZE, 2) for role in ("grantor", "ledger", "etcd")}
        figures["stand_in_load"] = round(rates["stand_ins"] / len(self._stand_ins), 2)
        figures["per_second"] = {
            count.name.lower(): round(rates[count.name], 1) for count in Count if count <= Count.FAILED_CALLS
        }
        if name.startswith("wave"):
            figures["erasure_jobs_per_shard"] = round(change["ERASURE_JOBS"] / self._shared.size.shards, 2)
        if change["TOKENLESS_REQUESTS"]:
            figures["mean_wait_ms"] = round(1000 * change["TOKENLESS_SECONDS"] / change["TOKENLESS_REQUESTS"], 1)
        if change["STOPPED_SAMPLES"]:
            share, reason = change["STOPPED_SAMPLES"] / change["SAMPLES"], self._shared.controls["stop_reason"]
            self.violations.append(f"P4: in {name}, predictors were stopped for {share:.2%} of the time: {reason}")
        await self._add_latencies(figures, before["time"], after["time"])
        if has_one_leader and name.startswith(("steady", "wave")):
            await self._add_stages(figures, stage_totals)
        self.result[name] = figures
        print_progress(format_result({name: figures}))

    async def _add_latencies(self, figures: dict[str, Any], start_time: float, end_time: float) -> None:
        """Wait for every single erasure of the phase, so that the slowest count too."""
        erasures = self._shared.erasures[: self._shared.controls["erasure_count"]]
        times = erasures["scheduled_time"]
        indexes = np.flatnonzero((erasures["id_count"] == 1) & (times >= start_time) & (times < end_time))
        async with asyncio.timeout(self._arguments.timeout_seconds):
            while not erasures["state_times"][indexes, RETRAINED].all():
                await asyncio.sleep(0.05)
        for state_index in (ACKNOWLEDGED, RETRAINED) if len(indexes) else ():
            seconds = erasures["state_times"][indexes, state_index] - times[indexes]
            figures[f"{ERASURE_STATES[state_index]}_seconds"] = compute_quantiles(seconds)

    async def _check_end_state(self) -> None:
        shared, start_time = self._shared, time.monotonic()
        await self._add_latencies({}, 0, start_time + 1)
        await self._wait_for_status(lambda status: status.voting_shards == shared.size.shards)
        if self._arguments.waits_for_purge:
            await self._wait_for_status(lambda status: not status.unpurged_erasures)
            self.result["purge_seconds_after_load"] = round(time.monotonic() - start_time, 1)
        if late_count := shared.erasures["is_late"].sum():
            self.violations.append(f"P6: {late_count} erasures were enforced after their deadline")
        if count := shared.counts[:, Count.P2_VIOLATIONS].sum():
            self.violations.append(f"P2: {count:.0f} times, a predictor had a lease below an acknowledged version")
        if count := shared.counts[:, Count.P3_VIOLATIONS].sum():
            self.violations.append(f"P3: {count:.0f} requests without a token got an older version than a reply")


def list_disks(cluster: TemporaryCluster, settings: ProcessSettings, node_count: int) -> list[tuple[NodeConfig, str]]:
    """The nodes beyond the quorum's share one address, whose ports the cluster has reserved and does not use."""
    members = settings.config.cluster.nodes
    port = cluster.base_port + QUORUM_SIZE * PORTS_PER_NODE
    disks = [(node, load_disk_id(cluster.data_directory / node.name)) for node in members] + [
        (NodeConfig(f"node-{index}", members[0].host, port), secrets.token_hex(16))
        for index in range(QUORUM_SIZE, node_count)
    ]
    return [
        (msgspec.structs.replace(node, zone=f"zone-{index % QUORUM_SIZE}"), disk_id)
        for index, (node, disk_id) in enumerate(disks)
    ]


def run_fleet(cluster: TemporaryCluster, arguments: argparse.Namespace) -> dict[str, Any]:
    with cluster.create_client() as client:
        client.wait_until_settled(arguments.timeout_seconds)
    settings = resolve_local_deployment(cluster.data_directory).list_processes()[0]
    serving = msgspec.structs.replace(settings.config.serving, processes_per_node=arguments.predictors_per_node)
    config = msgspec.structs.replace(settings.config, serving=serving)
    settings = msgspec.structs.replace(settings, role="agent", config=config)
    size = FleetSize(
        arguments.shards,
        arguments.nodes,
        arguments.slots_per_node,
        arguments.predictors_per_node,
        arguments.job_seconds,
        arguments.slow_nodes,
    )
    stand_in_cpus = arguments.cpus[1 + arguments.quorum_cpus :] or arguments.cpus[-1:]
    shared = SharedState(size, min(len(stand_in_cpus), size.nodes))
    disks, context = list_disks(cluster, settings, size.nodes), multiprocessing.get_context("fork")
    with contextlib.ExitStack() as cleanup:
        for _, role, process in list_processes(cluster):
            if role in REPLACED_ROLES:
                process.suspend()
                cleanup.callback(process.kill)
        stand_ins = []
        for index in range(shared.process_count):
            child = context.Process(target=run_stand_ins, args=(settings, shared, index, disks), daemon=True)
            child.start()
            cleanup.callback(child.kill)
            os.sched_setaffinity(child.pid, stand_in_cpus)
            stand_ins.append(psutil.Process(child.pid))
        os.sched_setaffinity(0, arguments.cpus[1:] or arguments.cpus)
        driver = FleetDriver(cluster, settings, shared, stand_ins, arguments)
        try:
            uvloop.run(driver.run_phases())
        except TimeoutError:
            driver.violations.append(f"a phase did not end within timeout_seconds={arguments.timeout_seconds}")
        expected_term_count = 1 + bool(arguments.leader_fault) * len(arguments.waves)
        if (term_count := count_terms(cluster.data_directory)) > expected_term_count:
            driver.violations.append(f"{term_count - expected_term_count} elections had no fault as their cause")
    return driver.result | {"violations": driver.violations}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", choices=PROFILES, default="fleet")
    parser.add_argument("--shards", type=int, default=4096)
    parser.add_argument("--nodes", type=int, default=200)
    parser.add_argument("--slots-per-node", type=int, default=8)
    parser.add_argument("--predictors-per-node", type=int, default=5)
    parser.add_argument("--record-rate", type=float, default=50_000, help="records a second")
    parser.add_argument("--erasure-rate", type=float, default=100, help="single erasures a second")
    parser.add_argument("--status-rate", type=float, default=0, help="status requests a second, under the load")
    parser.add_argument("--job-seconds", type=float, default=0.3, help="the mean duration of a retrain")
    parser.add_argument("--slow-nodes", type=int, default=0, help="the nodes whose jobs take twice as long")
    parser.add_argument("--waves", type=int, nargs="*", default=[500_000, 5_000_000], help="the accounts of each wave")
    parser.add_argument("--leader-fault", choices=LEADER_FAULTS, help="what happens a second into each wave")
    parser.add_argument("--waits-for-purge", action="store_true", help="end only when every erasure is purged")
    parser.add_argument("--idle-seconds", type=float, default=3)
    parser.add_argument("--tokenless-seconds", type=float, default=4)
    parser.add_argument("--tokenless-predictors", type=int, default=5, help="those of a node that get such requests")
    parser.add_argument("--steady-seconds", type=float, default=16, help="half as long again warms up first")
    parser.add_argument("--timeout-seconds", type=float, default=120)
    parser.add_argument("--quorum-cpus", type=int, default=1)
    parser.add_argument("--py-spy-directory", default="", help="save the leader's stacks of each phase there")
    parser.add_argument("--log-directory", default="")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--json", action="store_true")
    parser.set_defaults(**PROFILES[parser.parse_args().profile], cpus=sorted(os.sched_getaffinity(0)))
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    config_text = (
        f'ensemble.shard_count = {arguments.shards}\nmodel.name = "logistic"\n'
        "training.slots_per_node = 1\ntraining.audit_interval_seconds = 0"
    )
    with (
        tempfile.TemporaryDirectory(prefix="expunge-fleet-") as directory,
        TemporaryCluster(Path(directory), config_text, QUORUM_SIZE, "etcd", QUORUM_SIZE) as cluster,
    ):
        result = run_fleet(cluster, arguments)
        if arguments.log_directory:
            copy_logs(cluster, arguments.log_directory)
    print_result(result if arguments.json else {"violations": result["violations"]}, arguments.json)
    sys.exit(bool(result["violations"]))


if __name__ == "__main__":
    main()
