"""The choice among equivalent servers. No I/O: the time is an input."""

import math
from collections.abc import Container, Iterable
from dataclasses import dataclass

from yarl import URL

from expunge.errors import InvalidInputError

SUSPICION_SECONDS = 1.0
# An endpoint is far if its round trip exceeds the shortest by this. Zones differ by less, and regions by more.
NEAR_MARGIN_SECONDS = 0.015
# A shorter round trip counts as 0, which ends the search for the shortest at once in a cluster of one region.
MIN_ROUND_TRIP_SECONDS = 0.005


@dataclass(eq=False, slots=True)
class Endpoint:
    url: str
    # None while the endpoint is healthy. A suspect endpoint gets one trial request when this time has passed.
    suspect_until: float | None = None
    # The shortest that has been measured. Until then the endpoint counts as near, so that it gets a request.
    round_trip_seconds: float | None = None

    def record_round_trip(self, seconds: float) -> None:
        self.round_trip_seconds = seconds if self.round_trip_seconds is None else min(self.round_trip_seconds, seconds)

    def mark_suspect(self, now: float) -> None:
        self.suspect_until = now + SUSPICION_SECONDS


def parse_urls(urls: str | Iterable[str], parameter_name: str) -> list[str]:
    """Return the distinct base URLs in `urls`. A string may hold several, separated by commas or spaces."""
    base_urls = [url.rstrip("/") for url in (urls.replace(",", " ").split() if isinstance(urls, str) else urls)]
    if not base_urls:
        raise InvalidInputError(f"{parameter_name} is empty")
    for index, base_url in enumerate(base_urls):
        try:
            url = URL(base_url)
        except ValueError as error:
            raise InvalidInputError(f"{parameter_name}[{index}]: {error}") from error
        if url.scheme not in ("http", "https") or not url.host or url.user or url.query or url.fragment:
            raise InvalidInputError(
                f"{parameter_name}[{index}] must have the form http://HOST:PORT or https://HOST:PORT"
            )
    return list(dict.fromkeys(base_urls))


class EndpointPool:
    """Round-robin over the nearest healthy endpoints, starting at `first_index`."""

    def __init__(self, role: str, urls: Iterable[str], first_index: int) -> None:
        self.role = role
        self.endpoints = [Endpoint(url) for url in urls]
        self._endpoints_by_url = {endpoint.url: endpoint for endpoint in self.endpoints}
        self._next_index = first_index

    def find_endpoint(self, url: str) -> Endpoint | None:
        return self._endpoints_by_url.get(url)

    def replace_urls(self, urls: Iterable[str]) -> None:
        """Set the membership. An endpoint that remains keeps its health."""
        self._endpoints_by_url = {url: self.find_endpoint(url) or Endpoint(url) for url in urls}
        self.endpoints = list(self._endpoints_by_url.values())

    def select_endpoint(self, excluded: Container[Endpoint], now: float) -> Endpoint | None:
        """Return the next endpoint outside `excluded`; a suspect one only for its trial or if no other remains."""
        fallback, max_seconds = None, self._find_max_round_trip(excluded, now)
        for offset in range(len(self.endpoints)):
            endpoint = self.endpoints[(self._next_index + offset) % len(self.endpoints)]
            if endpoint in excluded or (endpoint.round_trip_seconds or 0) > max_seconds:
                continue
            if endpoint.suspect_until is not None:
                if now < endpoint.suspect_until:
                    fallback = fallback or endpoint
                    continue
                endpoint.mark_suspect(now)
            self._next_index += offset + 1
            return endpoint
        self._next_index += 1
        return fallback

    def _find_max_round_trip(self, excluded: Container[Endpoint], now: float) -> float:
        """Return the longest round trip that is near. It is infinite if no measured endpoint is usable."""
        nearest_seconds = math.inf
        for endpoint in self.endpoints:
            seconds = endpoint.round_trip_seconds
            if seconds is not None and endpoint not in excluded and now >= (endpoint.suspect_until or 0):
                if seconds < MIN_ROUND_TRIP_SECONDS:
                    return NEAR_MARGIN_SECONDS
                nearest_seconds = min(nearest_seconds, seconds)
        return nearest_seconds + NEAR_MARGIN_SECONDS
