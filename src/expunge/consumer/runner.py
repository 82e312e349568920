"""The consumer's loop: read a batch, make it durable, and only then let its offsets be committed.

A crash or a rebalance therefore repeats messages, and never skips one. Records and erasures each have their own Kafka
clients, thread and loop, so an erasure waits for no record.
"""

import asyncio
import contextlib
import logging
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import prometheus_client

from expunge.client.async_client import AsyncClient
from expunge.consumer.delivery import Payload, deliver_erasures, deliver_records
from expunge.consumer.lag import LagProbe
from expunge.consumer.settings import ConsumerSettings, MessageKind
from expunge.consumer.topics import DeadLetterWriter, TopicReader, describe_position, get_message_time
from expunge.errors import InvalidInputError

logger = logging.getLogger(__name__)

_DELIVERY_FUNCTIONS = {"records": deliver_records, "erasures": deliver_erasures}
_RESULTS = {"records": ("accepted", "suppressed", "expired", "invalid"), "erasures": ("accepted", "invalid")}


class TopicConsumer:
    def __init__(self, settings: ConsumerSettings, client: AsyncClient) -> None:
        self._settings = settings
        self._client = client
        self._registry = prometheus_client.CollectorRegistry()
        self._message_counter = prometheus_client.Counter(
            "expunge_consumer_messages",
            "Messages that are durable in the cluster or, if invalid, in the dead-letter topic. Repeats count again.",
            ["kind", "result"],
            registry=self._registry,
        )
        # An alert on an increase needs the series before its first message.
        for kind in settings.topics:
            for result in _RESULTS[kind]:
                self._message_counter.labels(kind, result)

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
        dead_letters, reader = DeadLetterWriter(self._settings), TopicReader(self._settings, kind)
        with ThreadPoolExecutor(1, kind) as executor:
            run_in_thread = partial(asyncio.get_running_loop().run_in_executor, executor)
            try:
                await run_in_thread(reader.join_group)
                await has_joined.wait()
                while True:
                    messages = await run_in_thread(reader.read_batch)
                    payloads = [Payload(message.value(), get_message_time(message)) for message in messages]
                    results = await _DELIVERY_FUNCTIONS[kind](self._client, payloads)
                    if letters := [item for item in zip(messages, results, strict=True) if item[1].status == "invalid"]:
                        await run_in_thread(dead_letters.write_letters, letters)
                        logger.warning(
                            "dead-lettered %d %s from %s", len(letters), kind, describe_position(letters[0][0])
                        )
                    reader.store_offsets(messages)
                    for result, count in Counter(result.status for result in results).items():
                        self._message_counter.labels(kind, result).inc(count)
            finally:
                await run_in_thread(reader.close)
