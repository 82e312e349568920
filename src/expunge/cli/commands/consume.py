"""`expunge consume`."""

import asyncio
import contextlib
import importlib.util
import logging
import signal
from collections.abc import Callable
from pathlib import Path

from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, find_cluster
from expunge.cli.output import print_result
from expunge.consumer.client import ConsumerClient
from expunge.consumer.settings import ConsumerSettings, MessageKind, read_properties
from expunge.errors import InvalidInputError
from expunge.services.core_dumps import disable_core_dumps


def run_consume(
    *,
    dead_letter_topic: str,
    records_topic: tuple[str, ...] = (),
    erasures_topic: tuple[str, ...] = (),
    brokers: str | None = None,
    group: str = "expunge",
    kafka_config: Path | None = None,
    metrics_host: str = "127.0.0.1",
    metrics_port: int | None = None,
    connection: ConnectionOptions = DEFAULT_CONNECTION,
    json: bool = False,
) -> None:
    """Read records and erasures from Kafka topics into the cluster, until this command is stopped.

    It needs the extra `kafka`. An offset is committed only once its message is durable.

    Parameters
    ----------
    dead_letter_topic
        Receives each invalid message whole, so it holds users' data that no erasure reaches.
    records_topic
        A topic in which each message is one record in JSON. Repeat it for several.
    erasures_topic
        A topic in which each message is an erasure in JSON, such as {"user_id": "u1"}. Repeat it for several.
    brokers
        The bootstrap servers, as HOST:PORT with commas.
    group
        The consumer groups are GROUP-records and GROUP-erasures. Each Expunge cluster needs its own.
    kafka_config
        A file of librdkafka's properties, one name=value on each line, for example for TLS and SASL.
    metrics_host
        The address on which to serve the metrics.
    metrics_port
        Serve the lag and the counts at /metrics on this port, without a token.
    json
        Print the result as JSON.
    """
    if importlib.util.find_spec("confluent_kafka") is None:
        raise InvalidInputError("this command needs the extra kafka: pip install 'expunge[kafka]'")
    if metrics_port is not None and not 1 <= metrics_port <= 65535:
        raise InvalidInputError(f"--metrics-port must be from 1 to 65535, not {metrics_port}")
    properties = read_properties(kafka_config) if kafka_config else {}
    properties |= {"bootstrap.servers": brokers} if brokers else {}
    all_topics: dict[MessageKind, tuple[str, ...]] = {"records": records_topic, "erasures": erasures_topic}
    topics = {kind: names for kind, names in all_topics.items() if names}
    settings = ConsumerSettings(topics, dead_letter_topic, group, properties, connection.timeout_seconds)
    result = {"topics": topics, "groups": [f"{group}-{kind}" for kind in topics]}
    sources = " and ".join(f"{kind} from {', '.join(names)}" for kind, names in topics.items())
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    disable_core_dumps()
    asyncio.run(
        _consume_until_stopped(
            settings,
            connection,
            None if metrics_port is None else (metrics_host, metrics_port),
            lambda: print_result(result, f"Consuming {sources}. Press Ctrl-C to stop.", json),
        )
    )


async def _consume_until_stopped(
    settings: ConsumerSettings,
    connection: ConnectionOptions,
    metrics_address: tuple[str, int] | None,
    report_start: Callable[[], None],
) -> None:
    from expunge.consumer.runner import TopicConsumer

    address = find_cluster(connection)
    async with ConsumerClient(
        address.gateway_urls, address.token, ca_file=address.ca_file, timeout_seconds=connection.timeout_seconds
    ) as client:
        consumer = TopicConsumer(settings, client)
        with consumer.serve_metrics(*metrics_address) if metrics_address else contextlib.nullcontext():
            task = asyncio.create_task(consumer.consume_topics(report_start))
            for signal_number in (signal.SIGTERM, signal.SIGINT):
                asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
            with contextlib.suppress(asyncio.CancelledError):
                await task
