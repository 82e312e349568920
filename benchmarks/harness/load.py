"""Compile and run the open-loop load generator, and read its records.

Times are nanoseconds on CLOCK_MONOTONIC, the clock of `time.monotonic_ns`.
"""

import math
import os
import subprocess
import tempfile
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self
from urllib.parse import urlsplit

import msgspec
import numpy as np

from expunge.models.memory_files import create_memory_descriptor

SOURCE_FILE = Path(__file__).with_name("load_generator.c")
REQUESTS_PER_THREAD_SECOND = 20_000
# `status` is 0 without a reply, and `sent_at` is 0 for a request that timed out before a connection was free.
# `score` is that of the request's first message, whose index is `message_index`.
# `attempt_count` is the number of the attempt that ended the request, and `first_*` describe the first attempt.
# `lacked_connection` means that its thread had no idle connection at some time between its schedule and its send.
RECORD_DTYPE = np.dtype(
    [
        ("scheduled_at", "i8"),
        ("sent_at", "i8"),
        ("replied_at", "i8"),
        ("first_ended_at", "i8"),
        ("version", "i8"),
        ("score", "f8"),
        ("message_index", "u4"),
        ("status", "u2"),
        ("first_status", "u2"),
        ("voter_count", "u2"),
        ("attempt_count", "u2"),
        ("lacked_connection", "?"),
    ]
)


@dataclass(frozen=True, kw_only=True)
class LoadOptions:
    rate: float
    max_seconds: float
    path: str = "/v1/predict"
    headers: tuple[str, ...] = ()
    seed: int = 0
    # 0 selects one thread for each REQUESTS_PER_THREAD_SECOND of `rate`.
    thread_count: int = 0
    connection_count: int = 512
    zipf_exponent: float = 1.0
    # Send each body once, in order, instead of drawing bodies from the Zipf distribution.
    is_sequential: bool = False
    has_version_token: bool = True
    timeout_seconds: float = 10
    # Above 0, a failed request is retried on another URL, and a silence of this length adds one concurrent attempt.
    hedge_seconds: float = 0
    # The authority of the servers' certificates. `https` URLs require it.
    ca_file: str | None = field(default_factory=lambda: os.environ.get("EXPUNGE_CA_FILE"))


def create_predict_bodies(texts: Sequence[str], messages_per_request: int = 1) -> list[bytes]:
    """Return one request body for each text. Body i starts with `texts[i]`."""
    wrapped_texts = [*texts, *texts[:messages_per_request]]
    return [
        msgspec.json.encode({"texts": wrapped_texts[index : index + messages_per_request]})
        for index in range(len(texts))
    ]


class LoadGenerator:
    """One run of the generator. It ends at `max_seconds`, at `stop`, or when this process exits."""

    def __init__(self, urls: Sequence[str], token: str, bodies: Iterable[bytes], options: LoadOptions) -> None:
        addresses = [urlsplit(url) for url in urls]
        schemes = {address.scheme for address in addresses}
        if schemes != {"http"} and (schemes != {"https"} or not options.ca_file):
            raise ValueError(f"the URLs must all be http, or all https with EXPUNGE_CA_FILE set: {urls=}")
        self._directory = tempfile.TemporaryDirectory(prefix="expunge-load-")
        executable, body_file = Path(self._directory.name, "load_generator"), Path(self._directory.name, "bodies")
        subprocess.run(["cc", "-O2", "-pthread", "-o", executable, SOURCE_FILE, "-lm", "-lssl", "-lcrypto"], check=True)
        body_file.write_bytes(b"".join(body + b"\n" for body in bodies))
        head_lines = [
            f"POST {options.path} HTTP/1.1",
            "Host: expunge",
            f"Authorization: Bearer {token}",
            "Content-Type: application/json",
            *options.headers,
        ]
        self._environment = {"REQUEST_HEAD": "".join(f"{line}\r\n" for line in head_lines)}
        if schemes == {"https"}:
            self._environment["CA_FILE"] = options.ca_file
        self._arguments = [
            executable,
            body_file,
            options.rate,
            options.max_seconds,
            options.thread_count or math.ceil(options.rate / REQUESTS_PER_THREAD_SECOND),
            options.connection_count,
            options.seed,
            options.zipf_exponent,
            int(options.is_sequential),
            int(options.has_version_token),
            options.timeout_seconds,
            options.hedge_seconds,
            *(part for address in addresses for part in (address.hostname, address.port)),
        ]

    def __enter__(self) -> Self:
        # Records go to memory, because a write to a disk that the cluster saturates would stall the generator.
        self._output = os.fdopen(create_memory_descriptor("records"), "rb")
        self._process = subprocess.Popen(
            list(map(str, self._arguments)), stdin=subprocess.PIPE, stdout=self._output, env=self._environment
        )
        return self

    def __exit__(self, *exception: object) -> None:
        with self._process:
            self._process.kill()
        self._output.close()
        self._directory.cleanup()

    def get_pid(self) -> int:
        return self._process.pid

    def end_schedule(self) -> None:
        self._process.stdin.close()

    def stop(self) -> np.ndarray:
        """Schedule no more requests, and return the records once the outstanding ones have ended."""
        self.end_schedule()
        return self.wait()

    def wait(self) -> np.ndarray:
        """Wait for the generator to exit, and return its records in scheduled order."""
        if self._process.wait() != 0:
            raise RuntimeError(f"the load generator failed: returncode={self._process.returncode}")
        self._output.seek(0)
        records = np.fromfile(self._output, RECORD_DTYPE)
        return records[np.argsort(records["scheduled_at"], kind="stable")]


def summarize_seconds(seconds: np.ndarray | Sequence[float]) -> dict[str, float]:
    """Return the count and the percentiles of `seconds`, the latter in milliseconds."""
    if len(seconds) == 0:
        return {"count": 0}
    values = np.percentile(seconds, [50, 99, 99.9, 100], method="higher") * 1000
    names = ("p50_ms", "p99_ms", "p999_ms", "max_ms")
    return {"count": len(seconds)} | dict(zip(names, values.round(3).tolist(), strict=True))


def summarize_requests(records: np.ndarray) -> dict[str, float]:
    """Return the latency from the scheduled send, the achieved rate, and the delay of sends behind their schedule."""
    if len(records) < 2:
        return {"count": len(records)}
    sent = records[records["sent_at"] > 0]
    first_attempts = summarize_seconds((records["first_ended_at"] - records["scheduled_at"]) / 1e9)
    answered_count = int(np.count_nonzero(records["status"] // 100 == 2))
    return summarize_seconds((records["replied_at"] - records["scheduled_at"]) / 1e9) | {
        "failed_count": len(records) - answered_count,
        "first_attempt_p99_ms": first_attempts["p99_ms"],
        "first_attempt_max_ms": first_attempts["max_ms"],
        "first_attempt_failed_count": int(np.count_nonzero(records["first_status"] // 100 != 2)),
        "retried_count": int(np.count_nonzero(records["attempt_count"] > 1)),
        "lacked_connection_count": int(np.count_nonzero(records["lacked_connection"])),
        "answered_per_second": round(answered_count * 1e9 / int(np.ptp(records["replied_at"]))),
        "send_delay_p99_ms": summarize_seconds((sent["sent_at"] - sent["scheduled_at"]) / 1e9).get("p99_ms", math.nan),
    }
