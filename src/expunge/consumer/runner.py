"""Runs the consumer's pipelines, and serves their metrics.

An offset is committed only once its message is durable, so a crash or a rebalance repeats messages, and never skips
one. Records and erasures each have their own Kafka clients, threads and pipeline, so an erasure waits for no record.
"""

import asyncio
import contextlib
import threading
from collections.abc import Callable, Iterator
from functools import partial

import prometheus_client

from expunge.consumer.client import ConsumerClient
from expunge.consumer.lag import LagProbe
from expunge.consumer.metrics import MessageMetrics
from expunge.consumer.pipeline import Pipeline
from expunge.consumer.settings import ConsumerSettings, MessageKind
from expunge.errors import InvalidInputError


class TopicConsumer:
    def __init__(self, settings: ConsumerSettings, client: ConsumerClient) -> None:
        self._settings = settings
        self._client = client
        self._registry = prometheus_client.CollectorRegistry()
        self._metrics = MessageMetrics(settings.topics, self._registry)

    @contextlib.contextmanager
    def serve_metrics(self, host: str, port: int) -> Iterator[None]:
        create_gauge = partial(prometheus_client.Gauge, labelnames=["kind"], registry=self._registry)
        lag_seconds = create_gauge("expunge_consumer_lag_seconds", "The age of the group's oldest uncommitted message.")
        lag_messages = create_gauge("expunge_consumer_lag_messages", "The group's uncommitted messages.")
        stop = threading.Event()
        with contextlib.ExitStack() as cleanup:
            for kind in self._settings.topics:
                probe = LagProbe(self._settings, kind)
                lag_seconds.labels(kind).set_function(probe.get_lag_seconds)
                lag_messages.labels(kind).set_function(probe.get_message_count)
                thread = threading.Thread(target=probe.check_until_stopped, args=(stop,), name=f"{kind}-lag")
                thread.start()
                cleanup.callback(thread.join)
                cleanup.callback(stop.set)
            try:
                server, _ = prometheus_client.start_http_server(port, host, self._registry)
            except OSError as error:
                raise InvalidInputError(f"cannot serve the metrics on {host=} and {port=}: {error}") from None
            cleanup.callback(server.shutdown)
            yield

    async def consume_topics(self, report_start: Callable[[], None]) -> None:
        """Run until cancelled. Raises the first error that a retry cannot resolve."""
        has_joined = asyncio.Barrier(len(self._settings.topics) + 1)
        try:
            async with asyncio.TaskGroup() as tasks:
                for kind in self._settings.topics:
                    tasks.create_task(self._consume_kind(kind, has_joined))
                await has_joined.wait()
                report_start()
        except ExceptionGroup as group:
            error: Exception = group
            while isinstance(error, ExceptionGroup):
                error = error.exceptions[0]
            raise error from None

    async def _consume_kind(self, kind: MessageKind, has_joined: asyncio.Barrier) -> None:
        await Pipeline(self._settings, kind, self._client, self._metrics).consume_messages(has_joined)
