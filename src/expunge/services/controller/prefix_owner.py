"""The leader's part in the ownership of the bucket prefix."""

import asyncio
import logging
import math
import time

from expunge.config import ProcessSettings
from expunge.errors import ExpungeError
from expunge.storage.owner import create_hosts_location
from expunge.storage.quorum_view import QuorumView

logger = logging.getLogger(__name__)

POLL_INTERVAL_SECONDS = 0.4
RETRY_INTERVAL_SECONDS = 5
# A deposed leader's late write may have replaced the record.
VERIFY_INTERVAL_SECONDS = 60


async def maintain_prefix_owner(settings: ProcessSettings, view: QuorumView) -> None:
    """Keep the current quorum in the prefix's owner record, until cancelled. Under `expunge up`, that has a path."""
    cluster, prefix = settings.config.cluster, settings.bucket_prefix
    if cluster.s3 is None or prefix is None or settings.is_local_cluster:
        return
    from expunge.storage.bucket.owners import OwnerRecords  # Only clusters with a bucket import obstore.

    records, attempted_quorum, due_time = OwnerRecords(cluster.s3, settings.secrets), None, -math.inf
    while True:
        if (quorum := view.get_quorum()) != attempted_quorum or time.monotonic() >= due_time:
            attempted_quorum, due_time = quorum, time.monotonic() + VERIFY_INTERVAL_SECONDS
            try:
                await asyncio.to_thread(records.update_owner, prefix, create_hosts_location(quorum, cluster.nodes))
            except ExpungeError as error:
                logger.warning("cannot update the owner of the bucket prefix: %s", error)
                due_time = time.monotonic() + RETRY_INTERVAL_SECONDS
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
