"""The event loop and the log of every role's process.

The process exits when standard input closes, so that it never outlives its supervisor.
"""

import asyncio
import gc
import importlib
import logging
import logging.handlers
import os
import queue
import signal
import sys
import threading
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime
from typing import NoReturn

import msgspec
import uvloop

from expunge.config import ProcessSettings
from expunge.models.bases import get_base_store, use_base_store
from expunge.protocol import WORKER_NAME_PREFIX
from expunge.services.core_dumps import disable_core_dumps
from expunge.transport.secrets_file import watch_secrets
from expunge.transport.tls_identity import start_watching_identities, watch_identities
from expunge.transport.watched_files import follow_files

logger = logging.getLogger("expunge.services.main")

Service = Callable[[ProcessSettings, asyncio.Event], Awaitable[None]]

GC_ALLOCATION_THRESHOLD = 20_000
_STANDARD_RECORD_FIELDS = {*vars(logging.makeLogRecord({})), "message", "color_message"}


class JsonFormatter(logging.Formatter):
    """Formats a record as one line of JSON, with the fields of its `extra` argument."""

    def __init__(self, node_name: str, role: str) -> None:
        super().__init__()
        self._process_fields = {"node": node_name, "role": role, "pid": os.getpid()}

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC),
            "level": record.levelname.lower(),
            **self._process_fields,
            "logger": record.name,
            "message": record.getMessage(),
        }
        fields.update((name, value) for name, value in vars(record).items() if name not in _STANDARD_RECORD_FIELDS)
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return msgspec.json.encode(fields, enc_hook=str).decode()


def exit_when_input_closes() -> None:
    while os.read(sys.stdin.fileno(), 4096):
        pass
    os._exit(1)


async def _serve_until_terminated(settings: ProcessSettings, service: Service | None) -> None:
    if service is None:
        service = getattr(importlib.import_module(f"expunge.services.{settings.role}.server"), f"run_{settings.role}")
    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    logger.info("starting")
    # A worker's certificate is not of the authorities that it trusts.
    hosts = [] if settings.node.name.startswith(WORKER_NAME_PREFIX) else [settings.node.host]
    start_watching_identities(settings.config, hosts, settings.credentials)
    reloads = asyncio.create_task(follow_files(watch_secrets(settings), *watch_identities(settings.config.cluster)))
    await service(settings, stop)
    reloads.cancel()


def run_service(settings: ProcessSettings, service: Service | None = None) -> NoReturn:
    """Run `service`, by default that of `settings.role`, and end the process."""
    os.umask(0o077)
    disable_core_dumps()
    use_base_store(get_base_store(settings.node_directory))
    threading.Thread(target=exit_when_input_closes, name="supervisor-watch", daemon=True).start()
    # A thread writes the log, so that a stalled disk blocks no event loop.
    handler = logging.handlers.QueueHandler(queue.SimpleQueue())
    log_writer = logging.handlers.QueueListener(handler.queue, logging.StreamHandler())
    log_writer.start()
    handler.setFormatter(JsonFormatter(settings.node.name, settings.role))
    logging.basicConfig(level=os.environ.get("EXPUNGE_LOG_LEVEL", "INFO").upper(), handlers=[handler], force=True)
    logging.captureWarnings(True)
    # The default of 700 makes a wave's 50,000 long-lived erasures trigger many full collections.
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)
    # os._exit does not wait for worker threads, which may be in the middle of a long training job.
    try:
        uvloop.new_event_loop().run_until_complete(_serve_until_terminated(settings, service))
    except BaseException:
        logger.exception("the process failed")
        log_writer.stop()
        os._exit(1)
    logger.info("stopped")
    log_writer.stop()
    os._exit(0)
