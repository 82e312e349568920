"""Avoids copying a shard while it awaits a retrain for an erasure, which its copy would show.

Placement uses no secret, and the ledger has the user's shard of one layout in clear. With that of a second layout,
a reader of the backup could identify the user (`data/tombstones/sealing.py`). A shard that is copied later than its
neighbors is marked too, so an ensemble is always copied whole.
"""

import time
from collections.abc import Callable, Mapping
from contextlib import suppress

from expunge.api import ShardStatus
from expunge.catalog import get_local_index
from expunge.client.sync_client import Client
from expunge.data.tombstones.listed_shards import is_shard_listed
from expunge.errors import NotFoundError
from expunge.formats import ShardCopy

POLL_INTERVAL_SECONDS = 1


def download_retrained_shards(
    client: Client, ensemble_names: Mapping[int, str], download_shards: Callable[[list[int]], list[ShardCopy]]
) -> None:
    """Download each shard of `ensemble_names`, and once more each ensemble that a new erasure has marked meanwhile.

    This waits for as long as a retrain may take (A7) in all, and not for a shard whose jobs fail.
    """
    unlisted_names = {index: name for index, name in ensemble_names.items() if not is_shard_listed(index)}
    wait_seconds = 0.0
    if unlisted_names:
        wait_seconds = _wait_for_retrains(client, unlisted_names, client.get_status().deadline_seconds / 2)
    copies = download_shards(list(ensemble_names))
    marked_names = {
        unlisted_names.get(copy.shard_index) for copy in copies if copy.trained_sequence < copy.ledger_head.sequence
    }
    repeated_names = {index: name for index, name in unlisted_names.items() if name in marked_names}
    if repeated_names and wait_seconds > 0 and _wait_for_retrains(client, repeated_names, wait_seconds) > 0:
        download_shards(list(repeated_names))


def _wait_for_retrains(client: Client, ensemble_names: Mapping[int, str], timeout_seconds: float) -> float:
    """Wait for the retrains that are pending now, and return the rest of `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    pending_rows = _fetch_pending_rows(client, ensemble_names)
    while pending_rows and time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL_SECONDS)
        rows = _fetch_pending_rows(client, {index: ensemble_names[index] for index in pending_rows})
        pending_rows = {
            index: row for index, row in rows.items() if row.erasure_sequence == pending_rows[index].erasure_sequence
        }
    return deadline - time.monotonic()


def _fetch_pending_rows(client: Client, ensemble_names: Mapping[int, str]) -> dict[int, ShardStatus]:
    """Omit the shards of deleted ensembles."""
    rows: dict[tuple[str, int], ShardStatus] = {}
    for name in set(ensemble_names.values()):
        with suppress(NotFoundError):
            rows |= {(name, row.index): row for row in client.get_status(ensemble=name).shards}
    return {
        index: row
        for index, name in ensemble_names.items()
        if (row := rows.get((name, get_local_index(index))))
        and (row.queued_erasures or row.drop_reason == "erasure")
        and not row.error
    }
