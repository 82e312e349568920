"""The machines that share a run's import, prediction load and verification. Driver 0 also sends the waves.

Each driver is started with the same profile, and so goes through the same steps. They exchange results as objects in a
shared directory or a bucket, which must be empty at the start.
"""

import time
from pathlib import Path
from typing import TypeVar

import msgspec
import obstore
from obstore.store import LocalStore, MemoryStore

from benchmarks.harness.profiles import Profile
from expunge.config import S3Config
from expunge.storage.bucket.s3_client import create_store

POLL_SECONDS = 0.2
Value = TypeVar("Value")


class DriverGroup:
    def __init__(self, profile: Profile, index: int = 0) -> None:
        if not 0 <= index < profile.driver_count:
            raise SystemExit(f"the driver's index must be below --driver-count: {index=}, {profile.driver_count=}")
        if profile.driver_count > 1 and not profile.exchange:
            raise SystemExit(f"several drivers need --exchange: {profile.driver_count=}")
        self.index, self.count = index, profile.driver_count
        self._timeout_seconds = profile.timeout_seconds
        if not profile.exchange:
            self._store = MemoryStore()
        elif (path := Path(profile.exchange)).is_dir():
            self._store = LocalStore(path)
        else:
            self._store = create_store(msgspec.json.decode(path.read_bytes(), type=S3Config), "drivers")

    def publish_value(self, name: str, value: object) -> None:
        obstore.put(self._store, f"{name}/{self.index}", msgspec.msgpack.encode(value), use_multipart=False)

    def wait_for_value(self, name: str, value_type: type[Value], driver_index: int = 0) -> Value:
        deadline = time.monotonic() + self._timeout_seconds
        while time.monotonic() < deadline:
            try:
                data = obstore.get(self._store, f"{name}/{driver_index}").bytes()
            except FileNotFoundError:
                time.sleep(POLL_SECONDS)
            else:
                return msgspec.msgpack.decode(data, type=value_type)
        raise TimeoutError(f"a driver has not published {name}: {driver_index=}, {self._timeout_seconds=}")

    def gather_values(self, name: str, value_type: type[Value]) -> list[Value]:
        """Return the value of each driver but the first."""
        return [self.wait_for_value(name, value_type, index) for index in range(1, self.count)]
