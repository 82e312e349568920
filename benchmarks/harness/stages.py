"""The mean time of each stage of an erasure over a period, and its started jobs, from a gateway's metrics."""

from typing import Any

from prometheus_client.parser import text_string_to_metric_families

from benchmarks.harness.machine_usage import Scrapes

STAGE_METRIC = "expunge_erasure_stage_seconds"
JOB_METRIC = "expunge_started_jobs"


def parse_totals(body: bytes) -> dict[tuple[str, ...], float]:
    """Return each sample by its name and by the values of its labels, in the order of the labels' names."""
    return {
        (sample.name, *(value for _, value in sorted(sample.labels.items()))): sample.value
        for family in text_string_to_metric_families(body.decode())
        if family.name in (STAGE_METRIC, JOB_METRIC)
        for sample in family.samples
    }


def summarize_stages(first: Scrapes, last: Scrapes) -> dict[str, Any]:
    """The result is empty if the totals have fallen, because they restart under a new leader."""
    if not first or not last:
        return {}
    before, after = (parse_totals(max(scrapes.values())[1]) for scrapes in (first, last))
    changes = {key: value - before.get(key, 0) for key, value in after.items()}
    if min(changes.values(), default=-1) < 0:
        return {}
    summary: dict[str, Any] = {"job_counts": {}}
    for (name, *labels), count in changes.items():
        if count and name == f"{JOB_METRIC}_total":
            summary["job_counts"][labels[0]] = round(count)
        elif count and name == f"{STAGE_METRIC}_count":
            kind, stage = labels
            mean_seconds = changes[f"{STAGE_METRIC}_sum", kind, stage] / count
            summary.setdefault(f"{kind}_mean_ms", {})[stage] = round(1000 * mean_seconds, 1)
    return summary
