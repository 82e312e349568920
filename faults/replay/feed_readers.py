"""Readers of the erasure feed, which ask a random gateway for each page."""

import asyncio
import random

from faults.replay.clients import Clients
from faults.replay.events import EventLog

# Name -> the first cursor, the delay before the first page, the longest pause, and the share of replies that it loses.
_READERS = {"fast": ("", 0, 0.2, 0), "slow": ("", 0, 25, 0), "lossy": ("", 0, 2, 0.4), "late": ("now", 20, 3, 0)}


async def read_feeds(clients: Clients, log: EventLog) -> None:
    """Return once each reader has a last page from after the last purge."""
    await asyncio.gather(*(_read_feed(clients, log, name, *settings) for name, settings in _READERS.items()))


async def _read_feed(
    clients: Clients, log: EventLog, name: str, cursor: str, delay: float, max_pause_seconds: float, loss_share: float
) -> None:
    await asyncio.sleep(delay)
    while True:
        is_last = not clients.is_running and not clients.erasure_tasks
        event = await clients.repeat_request(f"/v1/erasures?cursor={cursor}")
        if random.random() < loss_share:
            continue
        log.add_event("feed_page", **event, reader=name, cursor=cursor)
        if event["status"] != 200 or (is_last and not event["reply"]["has_more"]):
            return
        cursor = event["reply"]["cursor"]
        await asyncio.sleep(0 if event["reply"]["has_more"] else random.uniform(0, max_pause_seconds))
