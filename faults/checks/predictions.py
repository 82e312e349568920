"""Checks of single predictions and their order: P2, P3, P4, and P6 without a leader."""

import math
import re
from collections.abc import Iterator

import numpy as np

from faults.checks.erasures import get_failover_seconds
from faults.checks.facts import CLOCK_TOLERANCE_SECONDS, Facts, Violation
from faults.history import OUTAGE_KINDS, Fault, Outage, PredictCall
from faults.layouts import get_specification

_EMPTY_VOTE_EXPRESSION = re.compile(r"no shard votes in version (\d+)")
# The documented delay before the leader drops lost models. An import would follow a shorter one in the product.
_LOST_MODEL_DELAY_SECONDS = 10


def describe_prediction(call: PredictCall) -> str:
    return (
        f"version {call.version} from {call.url or call.client} (min_version={call.min_version}, "
        f"sent_at={call.sent_at:.3f}, replied_at={call.replied_at:.3f})"
    )


def check_canaries(facts: Facts) -> Iterator[Violation]:
    for call in facts.predictions:
        indexes, scores = call.get_record_indexes(), call.get_scores()
        is_erased = (facts.acknowledged_at[indexes] < call.sent_at) | (
            facts.first_clean_versions[indexes] <= call.version
        )
        facts.counts["predictions"] += 1
        facts.counts["scores of erased canaries"] += int(is_erased.sum())
        for index in indexes[is_erased & (scores != scores[0])][:1]:
            yield Violation(
                "P2",
                f"{describe_prediction(call)} was trained on record {index}: acknowledged_at="
                f"{facts.acknowledged_at[index]:.3f}, first_clean_version={facts.first_clean_versions[index]:.0f}",
            )
        is_overdue = facts.erasure_received_at[indexes] + facts.config.erasure.deadline_seconds < call.sent_at
        for index in indexes[is_overdue & (scores != scores[0])][:1]:
            yield Violation("P6", f"{describe_prediction(call)} was trained on record {index}, past its deadline")
        if call.labels != (scores >= facts.config.serving.threshold).tobytes():
            yield Violation("API", f"the labels do not follow from the scores: {describe_prediction(call)}")


def _is_within_lease(facts: Facts, call: PredictCall) -> bool:
    """The harness rolls disks back within a lease, in which a worker still answers from the old epoch."""
    restores = facts.restores[facts.get_epoch(call.version) :]
    if not restores or restores[0].disks_rolled_back_to is None or call.replied_at < restores[0].restored_at:
        return False
    is_from_node = call.url in facts.config.cluster.list_urls("predictor")
    return not is_from_node and call.sent_at < restores[0].stopped_at + facts.config.serving.lease_seconds


def check_version_order(facts: Facts) -> Iterator[Violation]:
    """A request without a token follows every earlier reply, and an SDK call follows its client's earlier replies."""
    for call in facts.predictions:
        if call.version < (call.min_version or 0):
            yield Violation("P3", f"a reply is below its token: {describe_prediction(call)}")
        if facts.get_epoch(call.version) != facts.get_epoch_at(call.replied_at) and not _is_within_lease(facts, call):
            yield Violation("P3", f"a reply is not from the epoch of the last restore: {describe_prediction(call)}")
    sdk_calls = [call for call in facts.predictions if call.client == "sdk"]
    tokenless_calls = [call for call in facts.predictions if call.client == "http" and call.min_version is None]
    for calls, earlier_calls in ((tokenless_calls, facts.predictions), (sdk_calls, sdk_calls)):
        earlier_calls = sorted(earlier_calls, key=lambda call: call.replied_at)
        reply_times = np.array([call.replied_at for call in earlier_calls])
        highest_versions = np.maximum.accumulate([0, *(call.version for call in earlier_calls)])
        for call in calls:
            if call.version < (version := highest_versions[reply_times.searchsorted(call.sent_at)]):
                yield Violation("P3", f"{describe_prediction(call)} was sent after a reply with version {version}")


def check_availability(facts: Facts) -> Iterator[Violation]:
    """The SDK is always answered, unless every node was down or a deadline passed, and the vote keeps its floor."""
    exempt_ranges = _find_versions_without_floor(facts)

    def is_exempt(version: int) -> bool:
        return any(start <= version < end for start, end in exempt_ranges)

    outages = _list_outages(facts)
    for call in _list_promoted_calls(facts):
        if (match := _EMPTY_VOTE_EXPRESSION.search(call.error)) and is_exempt(int(match[1])):
            continue
        is_excused = any(call.sent_at < fault.ended_at and fault.started_at < call.replied_at for fault in outages)
        if "no_clean_model" in call.error or (call.client == "sdk" and call.status != 200 and not is_excused):
            yield Violation("P4", f"a prediction at {call.sent_at:.3f} failed: {call.error}")
    for call in {
        call.version: call for call in facts.predictions if not call.is_shadow and _is_below_floor(facts, call)
    }.values():
        if not is_exempt(call.version):
            yield Violation("P4", f"only {call.voting_shards} shards vote in {describe_prediction(call)}")


def _list_outages(facts: Facts) -> list[Fault | Outage]:
    faults = [fault for fault in facts.history.select_events(Fault) if fault.kind in OUTAGE_KINDS]
    return [*faults, *(outage for outage in facts.outages if outage.stops_predictions)]


def _find_versions_after_lost_models(facts: Facts) -> Iterator[int]:
    """Yield the first version after each kill of every node, if no node answered for _LOST_MODEL_DELAY_SECONDS.

    The shipped write delay keeps models in memory, and only after that time may the leader drop the lost ones.
    """
    urls = set(facts.config.cluster.list_urls("predictor"))
    for outage in _list_outages(facts) if facts.has_shipped_defaults else ():
        # An Outage ends with the election, and a Fault with the start of the processes.
        calls = [call for call in facts.predictions if call.sent_at > outage.ended_at]
        drop_time = outage.ended_at + _LOST_MODEL_DELAY_SECONDS
        versions = [call.version for call in facts.predictions if call.replied_at >= drop_time]
        if versions and not any(call.url in urls and call.replied_at < drop_time for call in calls):
            yield min(versions)


def _find_end_of_small_vote(facts: Facts, first_version: int) -> float:
    """Return the first version from `first_version` on that reaches the floor, or has fewer voters than the last."""
    calls = {call.version: call for call in _list_promoted_calls(facts) if call.status == 200}
    matches = (_EMPTY_VOTE_EXPRESSION.search(call.error) for call in _list_promoted_calls(facts))
    versions, voter_count = {*calls, *(int(match[1]) for match in matches if match)}, 0
    for version in sorted(item for item in versions if item >= first_version):
        call = calls.get(version)
        if call is None or call.voting_shards < voter_count or not _is_below_floor(facts, call):
            return version
        voter_count = call.voting_shards
    return math.inf


def _list_promoted_calls(facts: Facts) -> list[PredictCall]:
    """An unpromoted ensemble is fenced at once, so it has no floor."""
    return [call for call in facts.history.select_events(PredictCall) if not call.is_shadow]


def _is_below_floor(facts: Facts, call: PredictCall) -> bool:
    shard_count = get_specification(facts.config, call.ensemble).ensemble.shard_count
    return call.voting_shards < math.ceil(facts.config.erasure.min_voting_share * shard_count)


def _find_versions_without_floor(facts: Facts) -> set[tuple[int, float]]:
    """A restore, a near deadline and lost models override the floor. It holds again once it has been reached."""
    full_versions = np.unique(
        [call.version for call in facts.predictions if not call.is_shadow and not _is_below_floor(facts, call)]
    )
    first_versions = {restore.version for restore in facts.restores}
    fence_seconds = facts.config.erasure.deadline_seconds - get_failover_seconds(facts)
    for reports in facts.erasure_reports.values():
        for info in {report.info for report in reports if report.info.acknowledged_at}:
            if (info.acknowledged_at - info.received_at).total_seconds() >= fence_seconds:
                first_versions.add(info.first_clean_version)
    # If the cluster stops between such a fence and its acknowledgment, the erasure reports a later version.
    fence_times = facts.erasure_received_at - CLOCK_TOLERANCE_SECONDS + fence_seconds
    for call in _list_promoted_calls(facts):
        match = _EMPTY_VOTE_EXPRESSION.search(call.error)
        version = int(match[1]) if match else call.version
        is_below_floor = version and _is_below_floor(facts, call)
        if is_below_floor and ((fence_times < call.replied_at) & (facts.first_clean_versions > version)).any():
            first_versions.add(version)
    end_versions = [*full_versions.tolist(), math.inf]
    ranges = {(version, _find_end_of_small_vote(facts, version)) for version in _find_versions_after_lost_models(facts)}
    return ranges | {(version, end_versions[full_versions.searchsorted(version)]) for version in first_versions}
