"""The history of a run: one JSON object on each line, with its `kind`, and monotonic `start` and `end` times."""

import json
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

Event = dict[str, Any]
HISTORY_FILE_NAME = "history.jsonl"
BACKUP_KEEP_SECONDS = 90
LONG_LEASE_SECONDS, DEADLINE_SECONDS = 25, 40
WORKER_NAME = "worker"
PROBE_TEXTS = ["word1 word2 word3", "word7 word11 word20 word33 word41 word5", "word9", "free money now"]


class EventLog:
    def __init__(self, directory: Path) -> None:
        self._file = (directory / HISTORY_FILE_NAME).open("w", buffering=1)

    def add_event(self, kind: str, **fields: Any) -> None:
        self._file.write(json.dumps({"kind": kind, "end": time.monotonic(), **fields}) + "\n")


def read_events(directory: Path) -> dict[str, list[Event]]:
    events = defaultdict(list)
    with (directory / HISTORY_FILE_NAME).open() as file:
        for event in map(json.loads, file):
            events[event["kind"]].append(event)
    return events
