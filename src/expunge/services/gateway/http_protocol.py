"""The gateway's HTTP/1.1 connections: uvicorn's protocol with limits on what a client can hold."""

import asyncio
import socket
from collections.abc import Callable
from typing import Any

import httptools
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

from expunge.services.gateway.http import READ_TIMEOUT_SECONDS
from expunge.services.request_heads import encode_head_without_upgrade

MAX_HEAD_BYTES = 64 * 1024
# The kernel closes a connection whose client accepts no byte of a reply for this long.
WRITE_TIMEOUT_SECONDS = 60


class _UpgradeDecliningParser(httptools.HttpRequestParser):
    """Parses a request with an Upgrade header again without it."""

    def __init__(self, protocol: HttpToolsProtocol) -> None:
        super().__init__(protocol)
        self.set_dangerous_leniencies(lenient_data_after_close=True)  # As uvicorn does: such data is ignored.
        self._protocol = protocol

    def feed_data(self, data: Any) -> None:
        while True:
            try:
                super().feed_data(data)
                return
            except httptools.HttpParserUpgrade as upgrade:
                if self.get_method() == b"CONNECT" or not self.should_keep_alive():
                    raise httptools.HttpParserError("the upgrade is not supported") from None
                head = encode_head_without_upgrade(self.get_method(), self._protocol.url, self._protocol.headers)
                data = head + data[upgrade.args[0] :]


class BoundedHttpProtocol(HttpToolsProtocol):
    """Adds what uvicorn lacks: limits on the size of a head and the time to send it, and bodies with Upgrade."""

    _head_bytes = 0
    _has_read_ended_request = False
    _head_timer: asyncio.TimerHandle | None = None

    def __init__(self, *arguments: Any, can_keep_alive: Callable[[], bool]) -> None:
        super().__init__(*arguments)
        self._can_keep_alive = can_keep_alive

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        timeout_milliseconds = 1000 * WRITE_TIMEOUT_SECONDS
        transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_milliseconds)
        self.parser = _UpgradeDecliningParser(self)
        self._start_head_timer()

    def data_received(self, data: bytes | memoryview) -> None:
        self._has_read_ended_request = False
        super().data_received(data)
        if self._head_bytes:
            # The parser gives no offsets, so a read that also holds the end of the preceding request is not counted.
            self._head_bytes += 0 if self._has_read_ended_request else len(data)
            self._start_head_timer()
            if self._head_bytes > MAX_HEAD_BYTES and not self.transport.is_closing():
                self.send_400_response(f"The request line and headers exceed {MAX_HEAD_BYTES} bytes.")

    def on_message_begin(self) -> None:
        super().on_message_begin()
        self._head_bytes = 1

    def on_headers_complete(self) -> None:
        self._head_bytes = 0
        if self._head_timer is not None:
            self._head_timer.cancel()
            self._head_timer = None
        if not self.parser.should_upgrade():
            super().on_headers_complete()
            if not self._can_keep_alive():
                self.cycle.keep_alive = False

    def on_message_complete(self) -> None:
        self._has_read_ended_request = True
        if not self.parser.should_upgrade():
            super().on_message_complete()

    def _start_head_timer(self) -> None:
        self._head_timer = self._head_timer or self.loop.call_later(READ_TIMEOUT_SECONDS, self.transport.close)
