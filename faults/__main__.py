"""The commands of the fault harness. See README.md in this directory."""

import asyncio
import contextlib
import logging
import shutil
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path
from typing import Annotated, Literal

from cyclopts import App, Parameter

from benchmarks.harness.clusters import check_cluster_is_empty
from expunge import Client
from expunge.cluster.credentials import read_secrets
from expunge.cluster.deployment import load_cluster_config
from faults.backends import Backend
from faults.campaign import ALL_KINDS, KIND_GROUPS, Campaign, CampaignOptions
from faults.checks import check_history
from faults.disk_search import DiskSearcher
from faults.ensemble_faults import ENSEMBLE_KINDS
from faults.history import RECOVERY_TIMEOUT_SECONDS, Fault, History, read_history
from faults.namespaces import enter_private_namespaces
from faults.scenarios import SCENARIOS
from faults.worker_faults import WORKER_KINDS
from faults.workload import Workload

HISTORY_FILE_NAME = "history.msgpack"
_MAX_PRINTED_VIOLATIONS = 8
_DEADLINE_SECONDS = 240
# `outlast_deadline` takes longer than the deadline, so a run that can draw it has this one.
_SHORT_DEADLINE_SECONDS = 40

app = App(name="faults", help="Inject faults into Expunge under load, and check what its clients saw.")


@app.default
def run_campaign(
    *,
    seed: int = 0,
    fault_count: int = 20,
    operator_fault_count: int = 0,
    backend: Backend = "managed_etcd",
    max_overlap: int = 3,
    extra_seconds: float = 0,
    node_count: int = 3,
    zone_count: int = 0,
    worker_count: int = 0,
    ensembles: bool = False,
    revisions: bool = False,
    corrections: bool = False,
    padding_bytes: int = 0,
    shipped_defaults: bool = False,
    predictor_count: int = 1,
    min_slice_seconds: float = 0.05,
    shard_count: int = 8,
    placement: Literal["hash", "id_block"] = "hash",
    aggregation: Literal["mean_logit", "mean_probability", "confidence_weighted", "count_weighted"] = "mean_logit",
    kinds: Annotated[tuple[str, ...], Parameter(consume_multiple=True)] = ("default",),
    scenario: str | None = None,
    planted_bug: str | None = None,
    output_directory: Path | None = None,
) -> None:
    """Start a cluster on this machine, inject faults under load, and check the history.

    Parameters
    ----------
    seed
        Selects the records, the requests and the faults. The timing of real processes still varies.
    fault_count
        The number of ordinary faults to inject.
    operator_fault_count
        The number of operator faults to mix with them.
    backend
        With existing_etcd, the harness runs etcd. With s3, it runs Garage, which must be on PATH.
    max_overlap
        The most faults at once, from 1 to 3.
    extra_seconds
        Holds each fault this much longer, to outlast the product's long timeouts. Use it with --max-overlap 1.
    node_count
        At least 3, on etcd. Or 1, on SQLite and without the faults that need other nodes.
    zone_count
        Puts node i in zone i modulo this. By default, each node is its own zone.
    worker_count
        Workers, each with two slots and a predictor.
    ensembles
        Also replace the served ensemble with one of another layout, and send shadow traffic.
    revisions
        Give most records a revision, and keep sending superseded ones.
    corrections
        Keep replacing stored canaries with higher revisions of another text, label and date.
    padding_bytes
        Spaces after each ordinary message. With 10,000, the segments are large enough to be purged in place.
    shipped_defaults
        Run a new cluster's model, write delay, lease and deadline, with training at full speed.
        It overrides --predictor-count, --min-slice-seconds, --placement, --aggregation and a scenario's lease.
    predictor_count
        Predictor processes on each node.
    min_slice_seconds
        Slows training, so that faults meet running retrains. From 0.25 on, checkpoints are replicated.
    shard_count
        At most 200, so that a census fits one request.
    placement
        With id_block, user ids are ascending numbers, so that new users share a shard.
    aggregation
        majority_vote is excluded, because one canary does not change its score.
        count_weighted runs the model subword, and the others run logistic.
    kinds
        The kinds of faults to draw from, or the groups default, operator, damage, slow, stall, agent, directed,
        recovery and purge.
    scenario
        A name from scenarios.py. It scripts the first erasure, and may change the lease and the cluster's size.
    planted_bug
        A name from planted_bugs.py. The run is then expected to fail.
    output_directory
        A new directory for the history and the logs. By default, a temporary one.
    """
    has_namespaces = enter_private_namespaces()
    selected_scenario = SCENARIOS[scenario] if scenario else None
    if selected_scenario:
        if selected_scenario.needs_namespaces and not has_namespaces:
            sys.exit(f"{scenario} needs root, loop devices, ip and nft")
        node_count = max(node_count, selected_scenario.min_node_count)
        worker_count = max(worker_count, selected_scenario.min_worker_count)
        shard_count = max(shard_count, selected_scenario.min_shard_count)
        min_slice_seconds *= selected_scenario.has_paced_training
    kinds = tuple(dict.fromkeys(kind for name in kinds for kind in KIND_GROUPS.get(name, [name])))
    has_short_deadline = operator_fault_count and "outlast_deadline" in kinds
    if shipped_defaults:  # It would take the default deadline of 15 minutes.
        kinds = tuple(kind for kind in kinds if kind != "outlast_deadline")
    kinds = tuple(kind for kind in kinds if node_count >= ALL_KINDS[kind].min_node_count)
    kinds = tuple(kind for kind in kinds if worker_count or kind not in WORKER_KINDS)
    kinds = tuple(kind for kind in kinds if ensembles or kind not in ENSEMBLE_KINDS)
    if node_count == 1:
        kinds = tuple(kind for kind in kinds if not (ALL_KINDS[kind].needs_peers or ALL_KINDS[kind].is_disk_fault))
    if skipped_kinds := [kind for kind in kinds if ALL_KINDS[kind].needs_namespaces and not has_namespaces]:
        logging.warning("skipping %s, which need root, loop devices, ip and nft", skipped_kinds)
    options = CampaignOptions(
        seed=seed,
        fault_count=fault_count,
        operator_fault_count=operator_fault_count,
        backend=backend,
        deadline_seconds=_SHORT_DEADLINE_SECONDS if has_short_deadline else _DEADLINE_SECONDS,
        max_overlap=min(max_overlap, node_count),
        extra_seconds=extra_seconds,
        node_count=node_count,
        predictor_count=predictor_count,
        min_slice_seconds=min_slice_seconds,
        shard_count=shard_count,
        placement=placement,
        aggregation=aggregation,
        kinds=tuple(kind for kind in kinds if kind not in skipped_kinds),
        has_namespaces=has_namespaces,
        scenario=selected_scenario,
        planted_bug=planted_bug,
        worker_count=worker_count,
        zone_count=zone_count,
        has_revisions=revisions,
        has_corrections=corrections,
        padding_bytes=padding_bytes,
        has_shipped_defaults=shipped_defaults,
        has_ensembles=ensembles or bool(selected_scenario and selected_scenario.has_ensembles),
    )
    run_directory = (output_directory or Path(tempfile.mkdtemp(prefix="expunge-faults-"))).resolve()
    logging.info("writing the history and the logs to %s", run_directory)
    history = History()

    async def run_faults() -> None:
        await Campaign(options, run_directory, history).run()

    try:
        asyncio.run(run_faults())
    finally:
        history.write_file(run_directory / HISTORY_FILE_NAME)
        for name in ("snapshots", "backups", "bucket", "etcd"):
            shutil.rmtree(run_directory / name, ignore_errors=True)
    report_history(history)


@app.command(name="record")
def record_history(*, config: Path, output: Path, seed: int = 0, seconds: float = 3600) -> None:
    """Send the workload to an existing, empty cluster, for `seconds` or until SIGTERM, and write the history.

    The faults come from outside, and must be lifted before the end. `config` is the file of `expunge node`.
    """
    cluster_config, history = load_cluster_config(config), History()
    cluster = cluster_config.cluster
    token = read_secrets(Path(cluster.secrets_file)).token
    with Client(cluster.list_urls("gateway"), token=token, timeout_seconds=RECOVERY_TIMEOUT_SECONDS) as client:
        check_cluster_is_empty(client)

    stop = asyncio.Event()

    async def wait_for_stop() -> None:
        logging.info("the workload is running")
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(stop.wait(), seconds)

    async def run_workload() -> None:
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
        await Workload(cluster_config, token, seed, history).run_clients(wait_for_stop)

    try:
        asyncio.run(run_workload())
    finally:
        history.write_file(output)
    logging.info("wrote %s", output)


@app.command(name="search")
def search_disk(directory: Path, /, *, name: str, output: Path) -> None:
    """Search the data `directory` of the node `name`. Run this on each machine after `record` has ended."""
    search = DiskSearcher(name, directory).search_files(directory)
    search.started_at = sys.float_info.max
    History([search]).write_file(output)


@app.command(name="check")
def check_files(*files: Path) -> None:
    """Check the history of one run, together with the outputs of its `search` commands."""
    report_history(History([event for path in files for event in read_history(path).events]))


def report_history(history: History) -> None:
    """Print the evidence and the violations, and exit with status 1 if there are any."""
    report = check_history(history)
    fault_counts = Counter(fault.kind for fault in history.select_events(Fault))
    print(f"faults: {fault_counts.total()} {dict(sorted(fault_counts.items()))}")
    print("\n".join(f"{name}: {count}" for name, count in sorted(report.counts.items())))
    for promise in sorted(report.list_broken_promises()):
        messages = [violation.message for violation in report.violations if violation.promise == promise]
        print(f"BROKEN {promise}: {len(messages)} violations")
        print("\n".join(f"  {message}" for message in messages[:_MAX_PRINTED_VIOLATIONS]))
    if report.violations:
        sys.exit(1)
    print("Every promise held.")


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    app()
