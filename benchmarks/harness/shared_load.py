"""The prediction load of the drivers other than the first, during one wave, and the checks of their records."""

import dataclasses
import time
from collections.abc import Sequence

from msgspec import Struct

from benchmarks.harness import checks
from benchmarks.harness.driver_stalls import describe_slow_periods, sample_driver
from benchmarks.harness.drivers import DriverGroup
from benchmarks.harness.load import summarize_requests
from benchmarks.harness.profiles import Profile
from benchmarks.harness.wave import create_prediction_load

# Another machine's records are compared with the acknowledgments by Unix time, which may differ by this much.
MAX_CLOCK_OFFSET_NS = 100_000_000


class LoadReport(Struct):
    predictions: dict[str, float]
    slow_periods: list[dict[str, float]]
    violations: list[str]


def start_shared_load(drivers: DriverGroup, shape: str, predictor_urls: list[str]) -> None:
    drivers.publish_value(f"{shape}-predictors", predictor_urls)
    drivers.gather_values(f"{shape}-started", bool)


def stop_shared_load(
    drivers: DriverGroup, shape: str, acknowledgments: Sequence[checks.Acknowledgment]
) -> list[LoadReport]:
    drivers.publish_value(
        f"{shape}-acknowledgments", shift_times(acknowledgments, time.time_ns() - time.monotonic_ns())
    )
    return drivers.gather_values(f"{shape}-load", LoadReport)


def send_shared_load(profile: Profile, token: str, messages: list[str], drivers: DriverGroup, shape: str) -> None:
    predictor_urls = drivers.wait_for_value(f"{shape}-predictors", list[str])
    profile = dataclasses.replace(profile, seed=profile.seed + drivers.index)
    load = create_prediction_load(profile, predictor_urls, token, messages, profile.timeout_seconds)
    with load, sample_driver(load.get_pid()) as samples:
        drivers.publish_value(f"{shape}-started", True)
        acknowledgments = drivers.wait_for_value(f"{shape}-acknowledgments", list[checks.Acknowledgment])
        records = load.stop()
    acknowledgments = shift_times(acknowledgments, time.monotonic_ns() - time.time_ns() + MAX_CLOCK_OFFSET_NS)
    violations = checks.check_predictions(records) + checks.check_clean_versions(records, acknowledgments)
    if profile.max_prediction_seconds:
        violations += checks.check_latency(records, profile.max_prediction_seconds)
    violations = [f"driver {drivers.index}: {violation}" for violation in violations]
    report = LoadReport(summarize_requests(records), describe_slow_periods(records, samples), violations)
    drivers.publish_value(f"{shape}-load", report)


def shift_times(acknowledgments: Sequence[checks.Acknowledgment], offset_ns: int) -> list[checks.Acknowledgment]:
    return [
        item._replace(sent_at=item.sent_at + offset_ns, acknowledged_at=item.acknowledged_at + offset_ns)
        for item in acknowledgments
    ]
