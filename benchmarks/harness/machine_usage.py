"""Each machine's disk writes, bytes sent and cores over a period, from its gateway's metrics."""

import asyncio
import time
from contextlib import suppress
from typing import Any
from urllib.parse import urlsplit

from prometheus_client.parser import text_string_to_metric_families

from benchmarks.harness.gateway import GatewayClient

SCRAPE_TIMEOUT_SECONDS = 6
# The metric behind each figure, and the factor from the metric's unit to the figure's.
FIGURES = {
    "written_mb_per_second": ("expunge_machine_written_bytes", 1e-6),
    "sent_mb_per_second": ("expunge_machine_sent_bytes", 1e-6),
    "cores": ("expunge_machine_cpu_seconds", 1),
}
# The time and the body of each gateway's reply, by its address. A gateway that did not answer is absent.
Scrapes = dict[str, tuple[float, bytes]]


async def scrape_gateways(gateway: GatewayClient) -> Scrapes:
    scrapes: Scrapes = {}

    async def scrape_gateway(url: str) -> None:
        with suppress(TimeoutError):
            body = await asyncio.wait_for(gateway.request("GET", "/metrics", base_url=url), SCRAPE_TIMEOUT_SECONDS)
            scrapes[urlsplit(url).netloc] = time.monotonic(), body

    await asyncio.gather(*map(scrape_gateway, gateway.endpoints.gateway_urls))
    return scrapes


def parse_counters(body: bytes) -> dict[str, float]:
    families = text_string_to_metric_families(body.decode())
    return {family.name: family.samples[0].value for family in families if family.name.startswith("expunge_machine_")}


def summarize_usage(first: Scrapes, last: Scrapes) -> dict[str, Any]:
    """Return each figure's mean and maximum over the machines, and its value on each. Nodes may share a machine."""
    values: dict[str, dict[str, float]] = {name: {} for name in FIGURES}
    seconds = 0.0
    for address in sorted(first.keys() & last.keys()):
        seconds = last[address][0] - first[address][0]
        before, after = parse_counters(first[address][1]), parse_counters(last[address][1])
        for name, (metric, factor) in FIGURES.items():
            if metric in before and metric in after:
                values[name][address] = round((after[metric] - before[metric]) * factor / seconds, 3)
    return {"seconds": round(seconds, 2)} | {
        name: {"mean": round(sum(nodes.values()) / len(nodes), 3), "max": max(nodes.values()), "nodes": nodes}
        for name, nodes in values.items()
        if nodes
    }
