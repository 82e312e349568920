"""What this machine has used since it started, other programs included. A counter that the system lacks is absent."""

import os
import socket
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil
from prometheus_client.core import CounterMetricFamily, Metric
from prometheus_client.registry import Collector

# Linux counts guest time as user time too.
IDLE_CPU_STATES = ("idle", "iowait", "steal", "guest", "guest_nice")


class MachineMetrics(Collector):
    """It reads one disk and one interface, because a sum over all would count stacked devices and tunnels twice."""

    def __init__(self, node_directory: str, host: str) -> None:
        device = os.stat(node_directory).st_dev
        self._disk_name = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve().name
        self._interface_name = _find_interface_name(host)

    def collect(self) -> Iterator[Metric]:
        cpu_seconds = sum(value for name, value in psutil.cpu_times()._asdict().items() if name not in IDLE_CPU_STATES)
        yield CounterMetricFamily("expunge_machine_cpu_seconds", "CPU time of all processes.", cpu_seconds)
        with suppress(KeyError, NotImplementedError):
            byte_count = psutil.disk_io_counters(perdisk=True)[self._disk_name].write_bytes
            yield CounterMetricFamily("expunge_machine_written_bytes", "Writes to the node's disk.", byte_count)
        with suppress(KeyError):
            byte_count = psutil.net_io_counters(pernic=True)[self._interface_name].bytes_sent
            yield CounterMetricFamily("expunge_machine_sent_bytes", "Bytes sent on the node's interface.", byte_count)


def _find_interface_name(host: str) -> str | None:
    host_addresses = {address[0] for *_, address in socket.getaddrinfo(host, None)}
    for name, addresses in psutil.net_if_addrs().items():
        if any(item.address in host_addresses for item in addresses):
            return str(name)
    return None
