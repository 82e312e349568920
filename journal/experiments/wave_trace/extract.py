"""Usage: extract.py OUTPUT_FILE START:SECONDS... Compresses this machine's events in those periods of Unix time.

Each period also has the two seconds before it. Times become tenths of a millisecond from START. While the output
exceeds $WAVE_TRACE_BYTES, the next of DROPPED_EVENTS is left out of the periods' second halves, and then of all.
"""

import json
import lzma
import os
import sys
from pathlib import Path

LEAD_SECONDS = 2
DROPPED_EVENTS = ("stack", "call", "total", "wait")


def round_floats(value):
    if isinstance(value, dict):
        return {key: round_floats(item) for key, item in value.items()}
    if isinstance(value, list):
        return [round_floats(item) for item in value]
    return round(value, 4) if isinstance(value, float) else value


def read_periods(periods):
    """Return the events of each period by process, and the errors of all hooks."""
    results, errors = [{} for _ in periods], set()
    for path in sorted(Path(os.environ["WAVE_TRACE"]).glob("*.jsonl")):
        with path.open("rb") as file:
            for line in file:
                if not line.endswith(b"]\n"):
                    continue
                if b'"hook_error"' in line:
                    errors.add(" ".join(json.loads(line)[3:]))
                first_time, last_time = map(float, line[1:].split(b",", 2)[:2])
                for (start_time, seconds), result in zip(periods, results, strict=True):
                    if last_time >= start_time - LEAD_SECONDS and first_time <= start_time + seconds:
                        times = [round((first_time - start_time) * 1e4), round((last_time - first_time) * 1e4)]
                        result.setdefault(path.stem, []).append(times + round_floats(json.loads(line)[2:]))
    return results, sorted(errors)


def main():
    periods = [tuple(map(float, argument.split(":"))) for argument in sys.argv[2:]]
    results, errors = read_periods(periods)
    dropped = []
    for name, share in [(None, 0), *((name, share) for share in (0.5, -1) for name in DROPPED_EVENTS)]:
        dropped += [(name, share)] if name else []
        for (_, seconds), result in zip(periods, results, strict=True):
            for events in result.values():
                events[:] = [event for event in events if event[2] != name or event[0] < share * seconds * 1e4]
        document = {"periods": periods, "events": results, "errors": errors, "dropped": dropped}
        data = lzma.compress(json.dumps(document, separators=(",", ":")).encode())
        if len(data) <= int(os.environ.get("WAVE_TRACE_BYTES", 750_000)):
            break
    Path(sys.argv[1]).write_bytes(data)
    print(
        f"{len(data)} bytes, {sum(len(events) for item in results for events in item.values())} events",
        *errors,
        *dropped,
    )


if __name__ == "__main__":
    main()
