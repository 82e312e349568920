"""Validated prediction requests on their way to the model."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any, Protocol

from expunge.catalog import DEFAULT_ENSEMBLE_NAME
from expunge.config import EnsembleConfig
from expunge.errors import ExpungeError
from expunge.models.base import Array


class Responder(Protocol):
    """An HTTP connection, or one gRPC call. Each of its requests gets one response or one error."""

    def send_response(self, index: int, response: bytes) -> None: ...
    def send_error(self, index: int, error: ExpungeError) -> None: ...
    def is_closing(self) -> bool: ...


@dataclass(frozen=True, slots=True, eq=False)
class ServedVersion:
    """Hashed by identity, because it is part of a cache key for every response."""

    version: int
    voting_shards: int
    total_shards: int
    # The threshold (float64) of each of `output_names`.
    thresholds: Array
    ensemble_name: str = DEFAULT_ENSEMBLE_NAME
    config: EnsembleConfig = field(default_factory=EnsembleConfig)
    output_names: tuple[str, ...] = ("label",)


# Returns the response for one request's scores and labels, or raises ExpungeError. With `label_names`, the
# lists have the values of the first input, in the order of the names, then those of the second, and so on.
Encoder = Callable[[ServedVersion, list[float], list[int]], bytes]


@dataclass(slots=True)
class RequestGroup:
    """Requests of one event-loop iteration that carry the same version token, and name the same ensemble."""

    min_version: int | None
    arrived_at: float
    body_bytes: int = 0
    # The connection, the request index on it, the input count, the body's size and the encoder.
    requests: list[tuple[Responder, int, int, int, Encoder]] = field(default_factory=list)
    inputs: list[Any] = field(default_factory=list)
    arrival_round_number: int = 0
    # `arrived_at` on `RoundRunner.running_clock`.
    arrival_running_time: float = 0
    # None stands for the promoted ensemble.
    ensemble_name: str | None = None
    # The version that was applied when the lease admitted the group. A named ensemble must reach it.
    admitted_version: int | None = None

    def split_requests(self, max_count: int) -> Iterator["RequestGroup"]:
        """Yield groups of at most `max_count` requests."""
        if len(self.requests) <= max_count:
            yield self
            return
        end = 0
        for first_index in range(0, len(self.requests), max_count):
            requests = self.requests[first_index : first_index + max_count]
            _, _, input_counts, body_sizes, _ = zip(*requests, strict=True)
            start, end = end, end + sum(input_counts)
            yield RequestGroup(self.min_version, self.arrived_at, sum(body_sizes), requests, self.inputs[start:end])

    def refuse_requests(self, error: ExpungeError) -> None:
        for connection, index, _, _, _ in self.requests:
            connection.send_error(index, error)
