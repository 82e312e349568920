"""Open-loop predictions through the SDK, in batches of several sizes, for an ensemble with named labels."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from expunge import Client
from expunge.errors import ExpungeError

# The fields that `checks.py` reads. Each score of a reply is one record, and `message_index` also counts the labels.
_FIELDS = ("scheduled_at", "sent_at", "replied_at", "status", "version", "message_index")
RECORD_TYPE = np.dtype([*((name, np.int64) for name in _FIELDS), ("score", np.float64)])
_BATCH_SIZES = (1, 1, 1, 2, 5)


class SdkLoad:
    def __init__(self, client: Client, texts: list[str], requests_per_second: float, seed: int) -> None:
        self._client = client
        self._texts = texts
        self._interval_nanoseconds = int(1e9 / requests_per_second)
        self._generator = np.random.default_rng(seed)
        self._rows: list[tuple] = []
        self._is_stopped = threading.Event()

    def __enter__(self) -> "SdkLoad":
        self._is_stopped.clear()
        self._thread = threading.Thread(target=self._send_requests)
        self._thread.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._is_stopped.set()
        self._thread.join()

    def get_records(self) -> np.ndarray:
        return np.sort(np.array(self._rows, RECORD_TYPE), order="scheduled_at")

    def _send_requests(self) -> None:
        futures = []
        with ThreadPoolExecutor(64) as executor:
            for scheduled_at in itertools.count(time.monotonic_ns(), self._interval_nanoseconds):
                if self._is_stopped.wait(max(0, scheduled_at - time.monotonic_ns()) / 1e9):
                    break
                indexes = self._generator.zipf(1.3, self._generator.choice(_BATCH_SIZES)) % len(self._texts)
                futures.append(executor.submit(self._send_request, scheduled_at, indexes.tolist()))
        for future in futures:
            future.result()

    def _send_request(self, scheduled_at: int, indexes: list[int]) -> None:
        sent_at = time.monotonic_ns()
        try:
            prediction = self._client.predict([self._texts[index] for index in indexes])
        except ExpungeError as error:
            self._rows.append((scheduled_at, sent_at, time.monotonic_ns(), error.http_status, 0, 0, np.nan))
            return
        header = (scheduled_at, sent_at, time.monotonic_ns(), 200, prediction.version)
        self._rows.extend(
            (*header, index * len(prediction.outputs) + label_index, score)
            for label_index, output in enumerate(prediction.outputs.values())
            for index, score in zip(indexes, output.scores, strict=True)
        )
