"""Usage: sample.py. Appends this machine's counters to $WAVE_TRACE ten times a second, until it is terminated.

An event is [start, end, "sample", increases]. Times are in milliseconds of one core, and sizes in kB. "run:ROLE" and
"queue:ROLE" are the times on a CPU and in a run queue of a role's main threads, and "ROLE+" means its other threads.
"""

import contextlib
import json
import os
import re
import resource
import socket
import time
from collections import Counter
from pathlib import Path

INTERVAL_SECONDS = 0.1
SAMPLES_PER_SCAN = 20
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
OTHER_PROGRAMS = ("etcd", "garage", "load_generator")
DISK_COLUMNS = {"reads": 3, "read_kb": 5, "writes": 7, "write_kb": 9, "disk_busy": 12, "disk_queue": 13}


def read_machine_counters():
    lines = Path("/proc/stat").read_text().splitlines()
    counters = Counter({name: 10 * int(value) for name, value in zip(CPU_STATES, lines[0].split()[1:], strict=False)})
    for name in ("cpu", "io", "memory"):
        with contextlib.suppress(OSError):
            counters[f"pressure:{name}"] = (
                int(re.search(r"total=(\d+)", Path("/proc/pressure", name).read_text())[1]) // 1000
            )
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if re.fullmatch(r"x?[vs]d[a-z]+|nvme\d+n\d+", fields[2]):
            for name, index in DISK_COLUMNS.items():
                counters[name] += int(fields[index]) // (2 if name.endswith("kb") else 1)
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *fields = line.replace(":", " ").split()
        if name != "lo":
            counters[f"received_kb:{name}"], counters[f"sent_kb:{name}"] = (
                int(fields[0]) // 1000,
                int(fields[8]) // 1000,
            )
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    counters["retransmissions"] = int(values[names.index("RetransSegs")])
    counters["run:sampler"] = round(1000 * time.process_time())
    return counters


def find_role(process_directory):
    label = (process_directory / "cmdline").read_bytes().partition(b"\0")[0].decode(errors="replace")
    if match := re.match(r"expunge (?:\S+/)?([a-z]+)", label):
        return match[1]
    return name if (name := os.path.basename(label)) in OTHER_PROGRAMS else None


def open_new_threads(threads):
    """`threads` has, by thread id, the descriptor of its schedstat, its label, and its last two counters."""
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            role = find_role(directory)
            for thread_id in os.listdir(directory / "task") if role else ():
                if thread_id not in threads:
                    descriptor = os.open(directory / "task" / thread_id / "schedstat", os.O_RDONLY)
                    label = role if thread_id == directory.name else f"{role}+"
                    threads[thread_id] = [descriptor, label, *map(int, os.pread(descriptor, 128, 0).split()[:2])]


def read_thread_increases(threads):
    increases = Counter()
    for thread_id, thread in list(threads.items()):
        try:
            run_ns, queue_ns, _ = map(int, os.pread(thread[0], 128, 0).split())
        except OSError:
            os.close(threads.pop(thread_id)[0])
            continue
        if run_ns != thread[2]:
            increases[f"run:{thread[1]}"] += run_ns - thread[2]
            increases[f"queue:{thread[1]}"] += queue_ns - thread[3]
            thread[2:] = run_ns, queue_ns
    return {name: round(value / 1e6, 1) for name, value in increases.items() if value > 50_000}


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    os.makedirs(os.environ["WAVE_TRACE"], exist_ok=True)
    threads, counters, last_time = {}, read_machine_counters(), time.time()
    with open(f"{os.environ['WAVE_TRACE']}/{socket.gethostname()}.machine-0.{os.getpid()}.jsonl", "a", 1) as file:
        for index in range(10**9):
            if index % SAMPLES_PER_SCAN == 0:
                open_new_threads(threads)
            time.sleep(-time.time() % INTERVAL_SECONDS)
            now, new_counters = time.time(), read_machine_counters()
            increases = (new_counters - counters) | Counter(read_thread_increases(threads))
            print(json.dumps([last_time, now, "sample", increases], separators=(",", ":")), file=file)
            counters, last_time = new_counters, now


if __name__ == "__main__":
    main()
