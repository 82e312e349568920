"""Run this machine's share of the workers that `expunge_desired_trainer_slots` asks for.

Start one copy on each spare machine, with EXPUNGE_GATEWAY_URLS, EXPUNGE_TOKEN (the worker_token) and
EXPUNGE_MONITOR_TOKEN set. The copies do not communicate: each computes its share from the metric.
"""

import argparse
import http.client
import math
import os
import random
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from collections import Counter, deque

from prometheus_client.parser import text_string_to_metric_families


def read_missing_slot_count() -> int | None:
    """Return the desired slots beyond those of the nodes, or None if no leader answers."""
    url = random.choice(os.environ["EXPUNGE_GATEWAY_URLS"].replace(",", " ").split()).rstrip("/")
    headers = {"Authorization": f"Bearer {os.environ['EXPUNGE_MONITOR_TOKEN']}"}
    context = ssl.create_default_context(cafile=os.environ.get("EXPUNGE_CA_FILE"))
    request = urllib.request.Request(f"{url}/metrics", headers=headers)
    try:
        with urllib.request.urlopen(request, timeout=5, context=context) as response:
            text = response.read().decode()
    except (OSError, http.client.HTTPException) as error:
        print(f"cannot read {url}/metrics: {error}", file=sys.stderr)
        return None
    totals: Counter[str] = Counter()
    for family in text_string_to_metric_families(text):
        totals[family.name] = round(sum(sample.value for sample in family.samples))
    if not totals["expunge_leader_up"]:
        return None
    return max(0, totals["expunge_desired_trainer_slots"] - totals["expunge_node_trainers"])


def stop_workers(workers: dict[subprocess.Popen, int]) -> None:
    for worker in workers:
        worker.terminate()
    for worker in workers:
        worker.wait()


def scale_workers(options: argparse.Namespace, workers: dict[subprocess.Popen, int]) -> None:
    """`workers` maps each running worker to its slot count."""
    # The start time and the slot count of each request that `start_delay_seconds` still delays.
    requests: deque[tuple[float, int]] = deque()
    last_demand_time = time.monotonic()
    while True:
        for worker in [worker for worker in workers if worker.poll() is not None]:
            del workers[worker]
        missing_count, now = read_missing_slot_count(), time.monotonic()
        if missing_count != 0:
            last_demand_time = now
        if missing_count:
            share = math.ceil((missing_count - options.machine_index) / options.machine_count)
            requests.append((now + options.start_delay_seconds, min(share, options.max_slots)))
        slot_count = 0
        while requests and requests[0][0] <= now:
            slot_count = max(slot_count, requests.popleft()[1])
        if (new_count := slot_count - sum(workers.values())) > 0:
            workers[subprocess.Popen([sys.executable, "-m", "expunge", "worker", f"--slots={new_count}"])] = new_count
        elif now > last_demand_time + options.idle_seconds:
            requests.clear()
            stop_workers(workers)
        time.sleep(options.interval_seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--max-slots", type=int, default=os.cpu_count(), help="the limit for this machine")
    parser.add_argument("--machine-index", type=int, default=0, help="from 0; different on each machine")
    parser.add_argument("--machine-count", type=int, default=1)
    parser.add_argument("--interval-seconds", type=float, default=2, help="between two reads of the metric")
    parser.add_argument("--idle-seconds", type=float, default=60, help="stop the workers after this without demand")
    parser.add_argument("--start-delay-seconds", type=float, default=0, help="for a trial: a machine's boot time")
    options, workers = parser.parse_args(), {}
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        scale_workers(options, workers)
    except KeyboardInterrupt:
        pass
    finally:
        stop_workers(workers)


if __name__ == "__main__":
    main()
