"""Usage: report.py [--details] FILE... Prints where the time of each wave went, from all machines' files of extract.py.

Times are seconds from the wave's start, each on its own machine's clock. "Clock" gives the bounds of their offsets.
"""

import argparse
import json
import lzma
import re
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np

CPU_STATES = ("user", "nice", "system", "irq", "softirq", "steal", "iowait", "idle")
# In rising precedence: a slot with several jobs is in the last of these states that any of them has.
SLOT_STATES = (
    "no job yet",
    "no job left",
    "between jobs",
    "report to the leader",
    "lock or thread",
    "tombstones",
    "remote write",
    "remote read",
    "another kind of job",
    "running",
)


class Event(NamedTuple):
    start: float
    end: float
    node: str
    process: str
    fields: list


class Wave:
    def __init__(self, documents, index):
        self.start_time, self.seconds = documents[0]["periods"][index]
        self.events = defaultdict(list)
        for document in documents:
            names = [re.fullmatch(r"(.+)\.([a-z]+)-(\d+)\.\d+", name) for name in document["events"][index]]
            nodes = {match[1] for match in names if match[2] != "machine"}
            for match, events in zip(names, document["events"][index].values(), strict=True):
                node = min(nodes) if match[2] == "machine" and len(nodes) == 1 else match[1]
                for start, length, name, *fields in events:
                    event = Event(start / 1e4, (start + length) / 1e4, node, f"{match[2]}-{match[3]}", fields)
                    self.events[match[2], name].append(event)
        for events in self.events.values():
            events.sort(key=lambda event: event.start)
        self.nodes = sorted({event.node for event in self.events["trainer", "attempt"]})
        self.leader = Counter(event.node for event in self.events["controller", "dispatch"]).most_common(1)[0][0]
        counts = [event for event in self.list_values("controller", "wave_erasures") if event.start > 0]
        self.end = max((event.start for event in counts if event.fields[1] == 0), default=self.seconds)
        self.dispatches = {
            event.fields[0]: event
            for event in self.events["controller", "dispatch"]
            if event.fields[1] == "train" and event.fields[4] and 0 <= event.start <= self.end
        }
        self.attempts, self.jobs = self.index_by_attempt("attempt"), self.index_by_attempt("job")
        self.results = {key: event for event in self.events["controller", "results"] for key in event.fields[0]}
        self.jobs = {key: job for key, job in self.jobs.items() if key in self.attempts and job.end <= self.end}
        self.job_ends = find_by_node(max, self.jobs.values())
        self.time_90 = np.quantile(list(self.job_ends.values()), 0.9, method="higher")

    def index_by_attempt(self, name):
        return {event.fields[0]: event for event in self.events["trainer", name] if event.fields[0] in self.dispatches}

    def list_values(self, role, name):
        return [event for event in self.events[role, "value"] if event.fields[0] == name]

    def select_events(self, role, name, start=0, end=None):
        return [event for event in self.events[role, name] if start <= event.start <= (end or self.end)]

    def add_samples(self, end, node=None, start=0):
        totals = Counter()
        for event in self.events["machine", "sample"]:
            overlap = min(event.end, end) - max(event.start, start)
            if overlap > 0 and (event.node == node or (node is None and event.node in self.list_machines())):
                totals.update(
                    {name: value * overlap / (event.end - event.start) for name, value in event.fields[0].items()}
                )
        return totals

    def list_machines(self):
        """On one machine, the samples are under its host name."""
        if "machines" not in vars(self):
            names = {event.node for event in self.events["machine", "sample"]}
            self.machines = names & set(self.nodes) or names
        return self.machines


def find_by_node(select, events, field="end"):
    times = defaultdict(list)
    for event in events:
        times[event.node].append(getattr(event, field))
    return {node: select(values) for node, values in times.items()}


def print_table(header, rows):
    print("\n| " + " | ".join(header) + " |\n" + "|---" * len(header) + "|")
    for row in rows:
        print("| " + " | ".join(f"{item:.2f}" if isinstance(item, float) else str(item) for item in row) + " |")


def compute_quantiles(values, shares=(0, 0.5, 0.9, 1)):
    return np.quantile(list(values) or [np.nan], shares, method="higher").astype(float).tolist()


def format_shares(totals, total=None, count=14):
    total = total or sum(totals.values()) or 1
    return ", ".join(f"{name} {value / total:.1%}" for name, value in Counter(totals).most_common(count) if value > 0)


def find_last_version(wave):
    """Return the time of the last publication of a wave's job, and the event of the version that holds it."""
    last_dispatches = {event.fields[2]: event for event in wave.dispatches.values()}
    times = {}
    for event in wave.select_events("controller", "publish"):
        if (dispatch := last_dispatches.get(event.fields[0])) and event.start > dispatch.start:
            times.setdefault(event.fields[0], event.start)
    publication_time = max(times.values())
    versions = wave.list_values("controller", "committed")
    return publication_time, next((event for event in versions if event.start >= publication_time), versions[-1])


def print_phases(wave):
    publication_time, version = find_last_version(wave)
    results = [wave.results[key]._replace(node=job.node) for key, job in wave.jobs.items() if key in wave.results]
    phases = {
        "First job received": find_by_node(min, wave.attempts.values(), "start"),
        "Last job started": find_by_node(max, wave.jobs.values(), "start"),
        "Last job ended": wave.job_ends,
        "Its result at the leader": find_by_node(max, results),
        "Last sum before that version": find_by_node(max, wave.select_events("reducer", "get_sum", 0, version.start)),
    }
    for label, events, field in (
        ("Last version known", wave.list_values("predictor", "known"), 1),
        ("Last version loaded", wave.events["predictor", "loaded"], 0),
        ("Last version applied", wave.list_values("predictor", "applied"), 1),
    ):
        phases[label] = find_by_node(min, [event for event in events if event.fields[field] >= version.fields[1]])
    rows = [
        (label, len(times), *compute_quantiles(times.values()), max(times, key=times.get, default=""))
        for label, times in phases.items()
    ]
    print_table(("Phase", "Machines", "First", "Half", "90%", "Last", "The last machine"), rows)
    admissions = [event.start for event in wave.list_values("controller", "wave_ids") if 0 < event.start <= wave.end]
    acknowledgments = [event.start for event in wave.list_values("controller", "wave_acknowledged_ids")]
    series = {
        "Admissions": admissions,
        "Jobs dispatched": [event.start for event in wave.dispatches.values()],
        "Results received": [event.start for event in results],
        "Fences": [event.start for event in wave.select_events("controller", "fence")],
        "Announcements": [event.start for event in wave.select_events("controller", "announce")],
        "Models published": [event.start for event in wave.select_events("controller", "publish", 0, publication_time)],
        "Last version committed": [version.start],
    }
    for name in ("active", "served", "enforced"):
        times = [
            event.start for event in wave.list_values("controller", name) if (event.fields[1] or 0) >= version.fields[1]
        ]
        series[f"Last version {name}"] = times[:1]
    series["Acknowledgments"] = [time for time in acknowledgments if min(admissions, default=0) < time <= wave.end]
    series["Wave retrained"] = [wave.end]
    rows = [(label, len(times), *compute_quantiles(times)) for label, times in series.items()]
    print_table((f"At the leader, {wave.leader}", "Count", "First", "Half", "90%", "Last"), rows)


def count_slot_states(wave, end, nodes):
    """Return the slot-milliseconds in each of SLOT_STATES until `end`. "running" is divided as the jobs' totals are."""
    length = round(end * 1000)

    def get_range(start, stop):
        return slice(max(round(start * 1000), 0), max(round(stop * 1000), 0))

    events_by_attempt, slots = defaultdict(list), {}
    for name in ("tombstones", "job", "wait", "report"):
        for event in wave.events["trainer", name]:
            events_by_attempt[event.fields[0]].append((name, event))
    attempts_by_slot = defaultdict(list)
    for event in wave.events["trainer", "attempt"]:
        if event.node in nodes:
            attempts_by_slot[event.node, event.process].append(event)
    for slot, attempts in attempts_by_slot.items():
        states = slots[slot] = np.zeros(length, int)
        if own := [event for event in attempts if event.fields[0] in wave.dispatches]:
            states[get_range(own[0].start, end)] = SLOT_STATES.index("no job left")
            states[get_range(own[0].start, own[-1].start)] = SLOT_STATES.index("between jobs")
        for attempt in attempts:
            job_states = np.zeros(length, int)
            job_states[get_range(attempt.start, attempt.end)] = SLOT_STATES.index("lock or thread")
            for name, event in events_by_attempt[attempt.fields[0]]:
                state = {"tombstones": "tombstones", "job": "running", "report": "report to the leader"}.get(name)
                if name == "wait":
                    is_write = "write" in event.fields[1] or event.fields[1] == "wait:checkpoint"
                    state = (
                        "lock or thread" if "lock" in event.fields[1] else f"remote {'write' if is_write else 'read'}"
                    )
                if state == "running" and attempt.fields[0] not in wave.dispatches:
                    state = "another kind of job"
                job_states[get_range(event.start, event.end)] = SLOT_STATES.index(state)
            if attempt.fields[0] not in wave.dispatches:
                job_states[job_states != SLOT_STATES.index("another kind of job")] = 0
            np.maximum(states, job_states, out=states)
    counts = np.bincount(np.concatenate(list(slots.values())), minlength=len(SLOT_STATES))
    totals = dict(zip(SLOT_STATES, counts.tolist(), strict=True))
    jobs = [job for job in wave.jobs.values() if job.node in nodes and job.start < end]
    wall_seconds, cpu_seconds = (
        sum(times[index] for job in jobs for name, times in job.fields[1].items() if not name.startswith("wait"))
        for index in (0, 1)
    )
    running = totals.pop("running")
    totals["computing"] = running * cpu_seconds / (wall_seconds or 1)
    # This includes the wakeups that end a wait, so it is an upper bound.
    totals["run queue"] = min(
        running * sum(job.fields[2] for job in jobs) / (wall_seconds or 1), running - totals["computing"]
    )
    totals["steal, GIL or local disk"] = running - totals["computing"] - totals["run queue"]
    return totals


def print_shares(wave, start, end):
    totals, seconds = wave.add_samples(end, start=start), (end - start) * len(wave.list_machines())
    print(f"\nFrom {start:.2f} to {end:.2f} s:")
    if start == 0:
        print("- Slots:", format_shares(count_slot_states(wave, end, wave.nodes)))
    print("- Cores:", format_shares({name: totals[name] for name in CPU_STATES}))
    for label, scope, period in (
        ("A machine's", totals, seconds),
        ("The leader's", wave.add_samples(end, wave.leader, start), end - start),
    ):
        roles = Counter({name[4:]: value for name, value in scope.items() if name.startswith("run:")})
        cores = (
            f"{role} {value / period / 1000:.2f}/{scope['queue:' + role] / period / 1000:.2f}"
            for role, value in roles.most_common(16)
        )
        print(f"- {label} cores, running/runnable:", ", ".join(cores), f"; steal {scope['steal'] / period / 1000:.2f}")
    rates = {
        name: value / seconds for name, value in totals.items() if not name.startswith(("run:", "queue:", *CPU_STATES))
    }
    print("- A machine, each second:", ", ".join(f"{name} {value:,.0f}" for name, value in sorted(rates.items())))


def print_last_machines(wave):
    order, rows = sorted(wave.job_ends, key=wave.job_ends.get), []
    for node in dict.fromkeys((*order[:2], *order[len(order) // 2 :][:2], *order[-6:], wave.leader)):
        if jobs := [job for job in wave.jobs.values() if job.node == node]:
            end, last_job = wave.job_ends[node], max(jobs, key=lambda job: job.end)
            totals = wave.add_samples(end, node)
            core_time = sum(totals[name] for name in CPU_STATES) or 1
            cpu_seconds = sum(times[1] for job in jobs for times in job.fields[1].values())
            last_phases = {name: times[0] for name, times in last_job.fields[1].items()}
            rows.append((
                node, end, len(jobs), cpu_seconds, f"{totals['steal'] / core_time:.0%}",
                f"{(totals['idle'] + totals['iowait']) / core_time:.0%}",
                format_shares(count_slot_states(wave, end, [node]), count=4),
                f"{wave.attempts[last_job.fields[0]].start:.2f}: {format_shares(last_phases, count=2)}",
            ))  # fmt: skip
    print_table(
        ("Machine", "Ended", "Jobs", "Their CPU s", "Steal", "Idle", "Slots", "Last job: received, phases"), rows
    )


def print_requests(wave):
    durations, cpu_seconds = defaultdict(list), Counter()
    tombstones, reports = wave.index_by_attempt("tombstones"), wave.index_by_attempt("report")
    offsets = defaultdict(lambda: [np.inf, np.inf])
    for key, job in wave.jobs.items():
        attempt = wave.attempts[key]
        durations["job: dispatch to receipt"].append(attempt.start - wave.dispatches[key].start)
        offsets[job.node][0] = min(offsets[job.node][0], attempt.start - wave.dispatches[key].start)
        durations["job: receipt to end"].append(job.end - attempt.start)
        durations["job: run queue"].append(job.fields[2])
        durations["job: CPU"].append(sum(times[1] for times in job.fields[1].values()))
        if key in tombstones:
            durations["job: tombstones"].append(tombstones[key].end - tombstones[key].start)
            durations["job: until its thread runs"].append(job.start - tombstones[key].end)
        if key in wave.results and key in reports:
            durations["job: end to result at the leader"].append(wave.results[key].start - job.end)
            durations["job: report"].append(reports[key].end - reports[key].start)
            offsets[job.node][1] = min(offsets[job.node][1], wave.results[key].start - job.end)
    for name in sorted({name for job in wave.jobs.values() for name in job.fields[1]}):
        durations[f"phase: {name}"] = [job.fields[1].get(name, (0, 0))[0] for job in wave.jobs.values()]
        cpu_seconds[f"phase: {name}"] = np.mean([job.fields[1].get(name, (0, 0))[1] for job in wave.jobs.values()])
    for role, name in sorted(wave.events):
        if role != "machine" and name not in ("total", "job", "attempt", "wait", "tombstones", "report", "stack"):
            for event in wave.select_events(role, name):
                durations[f"{role}: {event.fields[0] if name == 'call' else name}"].append(event.end - event.start)
    rows = []
    for name, values in durations.items():
        if max(values) > 0.002:
            times = (round(1000 * item) for item in (np.mean(values), *compute_quantiles(values, (0.5, 0.99, 1))))
            rows.append((name, len(values), *times, f"{1000 * cpu_seconds[name]:.1f}" if name in cpu_seconds else ""))
    print_table(("ms", "Count", "Mean", "p50", "p99", "Max", "Mean CPU"), rows)
    upper, lower = np.array(list(offsets.values())).T
    print(f"\nClock: the offsets from the leader's are within {-lower.max():.3f} and {upper.max():.3f} s;", end=" ")
    print(f"one is at least {-lower.min():.3f}, and one at most {upper.min():.3f}.")


def print_details(wave):
    for start, end in ((0, wave.time_90), (wave.time_90, wave.end)):
        print(f"\nDetails from {start:.2f} to {end:.2f} s")
        for role in sorted({role for role, _ in wave.events}):
            totals = defaultdict(lambda: [0, 0, 0])
            for event in wave.select_events(role, "total", start, end):
                total = totals[event.fields[0]]
                total[:] = total[0] + event.fields[1], total[1] + event.fields[2], max(total[2], event.fields[3])
            for name, (count, seconds, maximum) in sorted(totals.items(), key=lambda item: -item[1][1])[:10]:
                print(
                    f"  {role} {name}: {count} calls, mean {1000 * seconds / count:.2f} ms, max {1000 * maximum:.0f} ms"
                )
            stacks = wave.select_events(role, "stack", start, end)
            stacks = Counter(event.fields[0] for event in stacks if role != "controller" or event.node == wave.leader)
            for stack, count in stacks.most_common(12):
                print(f"  {role} {count / stacks.total():.1%} of {stacks.total()}: {stack}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--details", action="store_true", help="also print the calls and the stacks of each role")
    arguments = parser.parse_args()
    documents = [json.loads(lzma.decompress(path.read_bytes())) for path in arguments.files]
    for problem in sorted({str(item) for document in documents for item in document["errors"] + document["dropped"]}):
        print("Not recorded:", problem)
    for index in range(len(documents[0]["periods"])):
        wave = Wave(documents, index)
        print(f"\n## The wave at {wave.start_time}: {wave.end:.2f} s, {len(wave.jobs)} of {len(wave.dispatches)} jobs")
        print_phases(wave)
        print_shares(wave, 0, wave.time_90)
        print_shares(wave, wave.time_90, wave.end)
        print_last_machines(wave)
        print_requests(wave)
        if arguments.details:
            print_details(wave)


if __name__ == "__main__":
    main()
