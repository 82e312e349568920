"""Times a wave's admission: ten concurrent lists of 50,000 ids go through real gateways to a quorum of five.

It takes the options of `benchmarks/fleet.py`, whose stand-ins play the other nodes, and runs the checkout in the
working directory. Times are milliseconds from the first send. `jobs_sent` is the first commit with jobs that cover the
whole wave. A single erasure follows the lists by 0 to 0.3 s, and `single_queued` is its time until the reply 202.
$ADMISSION_WITHOUT may name `announcements` and `staging`. $PRINTS_EVENTS adds the leader's events.
"""

import asyncio
import contextlib
import os
import statistics
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import aiohttp
import msgspec

sys.path.insert(0, os.getcwd())

from benchmarks import fleet

LIST_COUNT = 10
results = []


def read_events(start_time):
    lines = map(str.split, Path(os.environ["ADMISSION_TRACE"], "events").read_text().splitlines())
    events = [(round(1000 * (float(moment) - start_time)), name, int(value)) for moment, name, value in lines]
    return [event for event in events if event[0] >= 0]


def sample_cpu_seconds(driver):
    seconds = Counter()
    for node, role, process in fleet.list_processes(driver._cluster):
        seconds["leader" if (node, role) == (driver._leader_node, "controller") else role] += sum(
            process.cpu_times()[:2]
        )
    return seconds


async def run_wave(driver, account_count):
    description, first_id = driver._cluster.read_description(), 10**7 * (len(results) + 1)
    urls, ids = description.gateway_urls, range(first_id, first_id + account_count)
    bodies = [msgspec.json.encode({"user_ids": list(map(str, ids[index::LIST_COUNT]))}) for index in range(LIST_COUNT)]
    headers = {"Authorization": f"Bearer {description.token}", "Prefer": "respond-async"}
    async with aiohttp.ClientSession(headers=headers) as session:

        async def erase_ids(index, body, delay_seconds=0):
            await asyncio.sleep(delay_seconds)
            send_time = time.monotonic()
            async with session.post(f"{urls[index % len(urls)]}/v1/erasures", data=body) as reply:
                assert reply.status == 202, await reply.text()
                return (await reply.json())["id"], round(1000 * (time.monotonic() - send_time))

        cpu_seconds, start_time = sample_cpu_seconds(driver), time.monotonic()
        single = erase_ids(0, b'{"user_ids": ["%d"]}' % (first_id - 1), len(results) % 4 / 10)
        *replies, (_, single_milliseconds) = await asyncio.gather(*map(erase_ids, range(LIST_COUNT), bodies), single)
        cpu_seconds = sample_cpu_seconds(driver) - cpu_seconds
        for erasure_id, _ in replies:
            async with session.get(f"{urls[0]}/v1/erasures/{erasure_id}?wait=retrained") as reply:
                assert (await reply.json())["retrained_at"]
    recovery_seconds, events = time.monotonic() - start_time, read_events(start_time)
    arrivals = [moment for moment, name, value in events if name == "SubmitErasures" and value > 100]
    last_sequence = max(value for _, name, value in events if name == "jobs_sent")
    results.append(
        {
            "first_arrival": arrivals[0],
            "last_arrival": arrivals[-1],
            "jobs_sent": next(moment for moment, *event in events if event == ["jobs_sent", last_sequence]),
            "single_queued": single_milliseconds,
            "recovery": round(1000 * recovery_seconds),
            "entries": sum(name == "AppendEntry" and value > 100 for _, name, value in events),
            "jobs": sum(name == "job" for _, name, _ in events),
            "leader_sent_kb": sum(value for _, name, value in events if name == "sent:controller") // 1000,
            **{f"{role}_cpu": round(1000 * cpu_seconds[role]) for role in ("gateway", "ledger")},
        }
    )
    results[-1]["admission"] = results[-1]["jobs_sent"] - arrivals[0]
    if os.environ.get("PRINTS_EVENTS"):
        limit = results[-1]["jobs_sent"] + 200
        print(*(item for item in events if item[0] < limit and item[1] != "job" and ":" not in item[1]))
    print(results[-1])
    return recovery_seconds


with tempfile.TemporaryDirectory() as directory, contextlib.suppress(SystemExit):
    Path(directory, "links").write_bytes(bytes(1024))
    os.environ.update(ADMISSION_TRACE=directory, PYTHONPATH=str(Path(__file__).resolve().parent))
    fleet.QUORUM_SIZE, fleet.FleetDriver._run_wave, fleet.print_progress = 5, run_wave, lambda _: None
    sys.argv[1:1] = ["--profile=large", "--idle-seconds=0", "--tokenless-seconds=0", "--steady-seconds=0"]
    fleet.main()
print("median:", *(f"{key}={statistics.median(item[key] for item in results)}" for key in results[0]))
print("all:", *(f"{key}={[item[key] for item in results]}" for key in ("jobs_sent", "single_queued")))
