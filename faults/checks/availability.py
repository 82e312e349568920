"""A predictor that runs and reaches a majority of the grantors answers (P4), and so does every built ensemble (P7)."""

from collections import defaultdict
from collections.abc import Iterator

from faults.checks.disks import WORKER_DISK_PREFIX
from faults.checks.facts import Facts, Violation
from faults.history import RECOVERY_TIMEOUT_SECONDS, PredictCall, Round


def _may_stop(round_: Round, node_name: str) -> bool:
    if f"{node_name}/predictor" in round_.impaired_services:
        return True
    if node_name.startswith(WORKER_DISK_PREFIX) and any(kind == "start" or "worker" in kind for kind in round_.kinds):
        return True
    if "change_quorum" in round_.kinds:  # Any two grantors may be half of the members at some step.
        return sum(name.endswith("/grantor") for name in round_.impaired_services) > 1
    grantor_count = sum(f"{name}/grantor" not in round_.impaired_services for name in round_.members)
    return 2 * grantor_count <= len(round_.members)


def check_each_predictor(facts: Facts) -> Iterator[Violation]:
    """`check_availability` covers an empty vote. A history without rounds does not say what was impaired."""
    if not (rounds := list(facts.history.select_events(Round))):
        return
    cluster = facts.config.cluster
    node_names = {cluster.get_url(node, "predictor"): node.name for node in cluster.nodes}
    worker_urls = {call.url for call in facts.history.select_events(PredictCall) if call.url} - node_names.keys()
    node_names |= {url: f"{WORKER_DISK_PREFIX}{url}" for url in worker_urls}
    outages = [outage for outage in facts.outages if outage.stops_predictions]
    excuses = {url: [item for item in rounds if _may_stop(item, name)] + outages for url, name in node_names.items()}
    failures = defaultdict(list)
    for call in facts.history.select_events(PredictCall):
        if call.url not in node_names or call.is_shadow or "no_clean_model" in call.error:
            continue
        if not any(call.sent_at < item.ended_at and item.started_at < call.replied_at for item in excuses[call.url]):
            facts.counts["predictions that had to be answered"] += 1
            if call.status != 200:
                round_index = sum(item.started_at < call.replied_at for item in rounds) - 1
                failures[round_index, node_names[call.url]].append(call)
    for (round_index, node_name), calls in failures.items():
        yield Violation(
            "P4",
            f"{node_name} failed {len(calls)} predictions from {calls[0].sent_at:.3f} to {calls[-1].sent_at:.3f},"
            f" in or after {rounds[round_index]}: {calls[0].status} {calls[0].error}",
        )


def check_shadow_voters(facts: Facts) -> Iterator[Violation]:
    """An unpromoted ensemble has no floor, but P7 returns its shards to the vote. Each outage restarts the timeout."""
    # By ensemble and number of earlier outages, the time of the first 409 since the last reply with scores.
    start_times: dict[tuple[str, int], float] = {}
    durations: dict[str, float] = defaultdict(float)
    for call in facts.history.select_events(PredictCall):
        key = call.ensemble, sum(outage.ended_at < call.sent_at for outage in facts.outages)
        if call.status == 200:
            start_times.pop(key, None)
        elif call.is_shadow and call.status == 409:
            seconds = call.sent_at - start_times.setdefault(key, call.sent_at)
            durations[call.ensemble] = max(durations[call.ensemble], seconds)
    if durations:
        facts.counts["longest time without a shadow voter, ms"] = round(1000 * max(durations.values()))
    for name, seconds in durations.items():
        if seconds > RECOVERY_TIMEOUT_SECONDS:
            yield Violation("P7", f"the ensemble {name} had no voter for {seconds:.0f} s")
