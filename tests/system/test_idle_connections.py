"""`[serving] idle_timeout_seconds` decides when gateways and predictors close an idle connection."""

import http.client
import time
from urllib.parse import urlsplit

from tests.support.system import create_config

IDLE_TIMEOUT_SECONDS = 2
# Above the configured timeout, and below every default.
READ_TIMEOUT_SECONDS = 60


def test_idle_connection_is_closed_after_the_configured_time(start_cluster):
    config = create_config(extra=f"[serving]\nidle_timeout_seconds = {IDLE_TIMEOUT_SECONDS}\n")
    description = start_cluster(config, node_count=1).read_description()
    for url in (*description.gateway_urls, *description.predictor_urls):
        connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=READ_TIMEOUT_SECONDS)
        start_time = time.monotonic()
        connection.request("GET", "/health/live")
        connection.getresponse().read()
        assert connection.sock.recv(1) == b""
        assert time.monotonic() - start_time > IDLE_TIMEOUT_SECONDS / 2
        connection.close()
