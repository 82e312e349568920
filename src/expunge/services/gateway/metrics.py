"""Prometheus metrics: this gateway's own, and the cluster's state as the leader reports it.

Every label value comes from the route table, the list of nodes or a constant. None comes from a request or a shard.
"""

import asyncio
from collections.abc import Iterator
from itertools import accumulate
from typing import get_args

import msgspec
from prometheus_client import (
    CONTENT_TYPE_LATEST,
    CollectorRegistry,
    Counter,
    Gauge,
    disable_created_metrics,
    generate_latest,
)
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
    SummaryMetricFamily,
)
from prometheus_client.registry import Collector
from starlette.requests import Request
from starlette.responses import Response

from expunge.api import ClusterStatus, Health, StatusErrorBody
from expunge.config import ProcessSettings
from expunge.control.status.health import PROBLEM_SEVERITIES, create_status_error
from expunge.errors import OverloadedError, UnavailableError
from expunge.protocol import ACKNOWLEDGMENT_BOUNDS_SECONDS, ClusterActivity, GetActivity
from expunge.services.controller.status_summary import GetStatusSummary, StatusSummary
from expunge.services.gateway.backups import read_backup_time
from expunge.services.gateway.machine_metrics import MachineMetrics
from expunge.services.leader_client import LeaderClient
from expunge.storage.ledger.client import Ledger
from expunge.transport.tls_identity import watch_identity

# Longer than a takeover, so that a change of leader does not fail a scrape.
STATUS_TIMEOUT_SECONDS = 4


class GatewayMetrics(Collector):
    def __init__(self, leader: LeaderClient, ledger: Ledger, settings: ProcessSettings) -> None:
        self._leader = leader
        self._ledger = ledger
        disable_created_metrics()  # type: ignore[no-untyped-call]
        self._cluster_metrics: list[Metric] = []
        self._registry = CollectorRegistry()
        self._registry.register(self)
        self._responses = Counter(
            "expunge_gateway_responses", "HTTP responses.", ["route", "status"], registry=self._registry
        )
        self._registry.register(MachineMetrics(settings.node_directory, settings.node.host))
        if tls := settings.config.cluster.tls:
            identity = watch_identity(tls)
            Gauge(
                "expunge_certificate_expiry_timestamp_seconds",
                "When the certificate that this node has loaded expires.",
                registry=self._registry,
            ).set_function(lambda: identity.get_value().valid_until)

    def count_response(self, route: str, status_code: int) -> None:
        self._responses.labels(route, status_code).inc()

    async def get_metrics(self, request: Request) -> Response:
        """Return the metrics in Prometheus's text format."""
        try:
            summary, activity, backup_metrics = await asyncio.gather(
                self._leader.call(GetStatusSummary(), STATUS_TIMEOUT_SECONDS),
                self._leader.call(GetActivity(), STATUS_TIMEOUT_SECONDS),
                self._read_backup_metrics(),
            )
        except (UnavailableError, OverloadedError) as error:
            self._cluster_metrics = list(_collect_verdict(create_status_error(error)))
        else:
            status = msgspec.json.decode(summary.status, type=ClusterStatus)
            self._cluster_metrics = [
                *_collect_verdict(status),
                *_collect_status(status, summary),
                *_collect_nodes(status),
                *_collect_activity(activity),
                *backup_metrics,
            ]
        return Response(generate_latest(self._registry), media_type=CONTENT_TYPE_LATEST)

    async def _read_backup_metrics(self) -> list[Metric]:
        """An outage of the ledger must not hide the leader's metrics."""
        try:
            backup_time = await asyncio.wait_for(read_backup_time(self._ledger), STATUS_TIMEOUT_SECONDS)
        except (UnavailableError, TimeoutError):
            return []
        description = "When the last backup ended, or 0 if there was none."
        return [GaugeMetricFamily("expunge_last_backup_timestamp_seconds", description, backup_time)]

    def collect(self) -> Iterator[Metric]:
        yield from self._cluster_metrics


def _collect_verdict(status: ClusterStatus | StatusErrorBody) -> Iterator[Metric]:
    has_leader = isinstance(status, ClusterStatus)
    yield GaugeMetricFamily("expunge_leader_up", "Whether a leader answered this scrape.", has_leader)
    health = GaugeMetricFamily("expunge_health", "1 for the cluster's health, and 0 for the others.", labels=["health"])
    for value in get_args(Health):
        health.add_metric([value], value == status.health)
    yield health
    problems = GaugeMetricFamily("expunge_problem", "Whether the status has this problem.", labels=["code", "level"])
    codes = {problem.code for problem in status.problems}
    for code, severity in PROBLEM_SEVERITIES.items():
        problems.add_metric([code, severity], code in codes)
    yield problems


def _collect_status(status: ClusterStatus, summary: StatusSummary) -> Iterator[Metric]:
    gauges = {
        "version": ("The committed ensemble version.", status.version),
        "voting_shards": ("Shards that vote.", status.voting_shards),
        "nonempty_shards": ("Shards that have records.", summary.nonempty_shard_count),
        "min_voting_share": ("The configured vote floor.", status.min_voting_share),
        "records": ("Remaining records.", status.record_count),
        "queued_erasures": ("Erasures that are not yet acknowledged.", status.queued_erasures),
        "unpurged_erasures": ("Erasures that are not yet purged.", status.unpurged_erasures),
        "oldest_queued_erasure_seconds": ("Age of the oldest unacknowledged erasure.", status.oldest_queued_seconds),
        "oldest_unpurged_erasure_seconds": ("Age of the oldest unpurged erasure.", status.oldest_unpurged_seconds),
        "erasure_deadline_seconds": ("The configured deadline.", status.deadline_seconds),
        "unfolded_batches": ("Ingest batches that await the trainers.", status.unfolded_batches),
        "failed_audit_shards": ("Shards whose last audit failed.", summary.failed_audit_shard_count),
        "failing_shards": ("Shards whose last job failed.", summary.failing_shard_count),
        "median_commit_seconds": ("Median duration of the leader's recent commits.", status.median_commit_seconds),
        "unreachable_services": (
            "Unreachable controllers, ledger nodes and etcd members.",
            len(status.unreachable_services),
        ),
        "desired_trainer_slots": ("Slots, of nodes and workers, that retraining needs.", status.desired_trainer_slots),
        "busy_trainer_slots": ("Slots, of nodes and workers, that train or audit.", status.busy_trainer_slots),
        "worker_trainers": ("The workers' live trainers.", sum(worker.trainer_count for worker in status.workers)),
        "worker_predictors": ("The workers' predictors.", sum(worker.predictor_count for worker in status.workers)),
        "warnings": ("Warnings in the status.", len(status.warnings)),
    }
    for name, (description, value) in gauges.items():
        yield GaugeMetricFamily(f"expunge_{name}", description, value)
    if status.estimated_recovery_seconds is not None:
        yield GaugeMetricFamily(
            "expunge_estimated_recovery_seconds",
            "Expected time until every erasure is retrained.",
            status.estimated_recovery_seconds,
        )


def _collect_nodes(status: ClusterStatus) -> Iterator[Metric]:
    gauges = {
        "store_up": ("Whether the node's store has reported recently.", "is_store_up"),
        "trainers": ("The node's live trainers.", "trainer_count"),
        "predictors": ("The node's predictors with a lease.", "predictor_count"),
        "missing_copies": ("Object copies that the node's store has yet to fetch.", "missing_copy_count"),
        "free_bytes": ("Free space on the node's disk, as its store last reported it.", "free_bytes"),
    }
    for name, (description, attribute) in gauges.items():
        family = GaugeMetricFamily(f"expunge_node_{name}", description, labels=["node"])
        for node in status.nodes:
            if node.has_reported or attribute != "free_bytes":
                family.add_metric([node.name], getattr(node, attribute))
        yield family


def _collect_activity(activity: ClusterActivity) -> Iterator[Metric]:
    bounds = [*(str(float(bound)) for bound in ACKNOWLEDGMENT_BOUNDS_SECONDS), "+Inf"]
    yield HistogramMetricFamily(
        "expunge_erasure_acknowledgment_seconds",
        "Time from the receipt of an erasure to its acknowledgment, under the current leader.",
        list(zip(bounds, accumulate(activity.acknowledgment_counts), strict=True)),
        activity.acknowledgment_seconds,
    )
    yield CounterMetricFamily(
        "expunge_erasure_deadline_misses",
        "Erasures that the current leader acknowledged after their deadline.",
        activity.missed_deadline_count,
    )
    stages = SummaryMetricFamily(
        "expunge_erasure_stage_seconds",
        "Time of the erasures in each stage of their acknowledgment and retraining, under the current leader.",
        labels=["kind", "stage"],
    )
    for total in activity.stage_totals:
        stages.add_metric([total.kind, total.stage], total.count, total.seconds)
    yield stages
    jobs = CounterMetricFamily("expunge_started_jobs", "Jobs that the current leader has started.", labels=["class"])
    for name, count in activity.started_job_counts.items():
        jobs.add_metric([name], count)
    yield jobs
