"""The last hour of the cluster's activity, so that the status page shows what happened before it was opened.

Each gateway keeps its own copy in memory, which therefore spans changes of leader.
"""

import asyncio
import contextlib
import time
from collections import deque

from expunge.api import ActivityHistory, ActivitySample
from expunge.errors import ExpungeError
from expunge.protocol import GetActivity
from expunge.services.leader_client import LeaderClient

SAMPLE_INTERVAL_SECONDS = 1
MAX_SAMPLE_COUNT = 3600


class ActivityRecorder:
    def __init__(self, leader: LeaderClient, node_name: str) -> None:
        self._leader = leader
        self._node_name = node_name
        self._samples: deque[ActivitySample] = deque(maxlen=MAX_SAMPLE_COUNT)

    def get_history(self, after_unix_time: float) -> ActivityHistory:
        return ActivityHistory(time.time(), [sample for sample in self._samples if sample.unix_time > after_unix_time])

    async def record_samples(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
            with contextlib.suppress(ExpungeError):
                activity = await self._leader.call(GetActivity(self._node_name), SAMPLE_INTERVAL_SECONDS)
                if activity.predictions_per_second is None:
                    continue
                self._samples.append(
                    ActivitySample(
                        unix_time=round(time.time(), 3),
                        voting_shards=activity.voter_count,
                        queued_erasures=activity.queued_count,
                        oldest_queued_seconds=round(activity.oldest_queued_seconds, 3),
                        predictions_per_second=activity.predictions_per_second,
                        vote_floor=activity.vote_floor,
                    )
                )
