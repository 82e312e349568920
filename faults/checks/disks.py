"""P8: no disk holds the text, the user id or the weights of a purged record."""

from collections.abc import Iterator
from pathlib import PurePath

import numpy as np

from faults.checks.facts import Facts, Violation
from faults.history import BUCKET_NAME, DiskSearch

WORKER_DISK_PREFIX = "worker-"


def _index_purge_times(facts: Facts, purged_at: np.ndarray) -> tuple[dict[str, float], dict[int, float]]:
    """Return the purge time of each token, and that of each weight."""
    canaries = [facts.records[index] for index in np.flatnonzero(facts.is_canary)]
    token_purge_times = {record.text: purged_at[record.index] for record in canaries}
    for user_id, indexes in facts.user_record_indexes.items():
        token_purge_times[user_id] = purged_at[indexes].max(initial=0) if indexes else np.inf
    return token_purge_times, {index: purged_at[record.index] for record in canaries for index in record.weight_indexes}


def check_disks(facts: Facts) -> Iterator[Violation]:
    purge_times_by_epoch = [_index_purge_times(facts, purged_at) for purged_at in facts.purge_times_by_epoch]
    searches = list(facts.history.select_events(DiskSearch))
    for search in searches:
        facts.counts["disk searches"] += 1
        if search.node.startswith(WORKER_DISK_PREFIX):
            facts.counts["worker disk searches"] += 1
            for path in {*search.tokens.values(), *search.checkpoint_weights.values(), *search.model_weights.values()}:
                yield Violation("P8", f"{search.node}: {path} holds a record or a weight, and a worker stores nothing")
        # The bucket is never rolled back, so no purge is undone there.
        epoch = 0 if search.node == BUCKET_NAME else facts.get_epoch_at(search.started_at)
        token_purge_times, weight_purge_times = purge_times_by_epoch[epoch]
        tainted_paths = {
            path: (key, purge_times[key])
            for paths, purge_times in (
                (search.tokens, token_purge_times),
                (search.checkpoint_weights, weight_purge_times),
                (search.model_weights, weight_purge_times),
            )
            for key, path in paths.items()
            if purge_times.get(key, np.inf) < search.started_at
        }
        for path, (key, purge_time) in tainted_paths.items():
            yield Violation(
                "P8", f"{search.node}: {path} holds {key} at {search.started_at:.3f}, purged at {purge_time:.3f}"
            )
        for path in {path for path in set(search.tokens.values()) if "objects" not in PurePath(path).parts}:
            yield Violation("P8", f"{search.node}: {path} is not an object, and holds a message or a user id")
    facts.counts["purged records"] = int(np.isfinite(facts.purged_at).sum())
    yield from _check_controls(facts, list({search.node: search for search in searches}.values()))


def _check_controls(facts: Facts, last_searches: list[DiskSearch]) -> Iterator[Violation]:
    """The search must find each retained canary in each form, or its finding nothing else would prove nothing."""
    cluster = facts.config.cluster
    names = {node.name for node in cluster.nodes} | ({BUCKET_NAME} if cluster.s3 else set())
    if missing_names := names - {search.node for search in last_searches}:
        yield Violation("control", f"the disks of {sorted(missing_names)} were not searched")
    retained_records = [facts.records[index] for index in np.flatnonzero(facts.is_retained)]
    for record in retained_records:
        is_found = {
            "text": any(record.text in search.tokens for search in last_searches),
            "user id": any(record.user_id in search.tokens for search in last_searches),
            "model weight": any(record.weight_indexes[0] in search.model_weights for search in last_searches),
        }
        if missing_forms := [form for form, value in is_found.items() if not value]:
            yield Violation("control", f"the search did not find the {missing_forms} of retained record {record.index}")
    # Checkpoints are recomputable, so a fault may have destroyed those of some shards.
    retained_indexes = {record.weight_indexes[0] for record in retained_records}
    if all(retained_indexes.isdisjoint(search.checkpoint_weights) for search in last_searches):
        yield Violation("control", "the search found no retained record in any checkpoint")
