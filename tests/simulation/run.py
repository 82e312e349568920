"""Runs many seeds, or replays one.

python -m tests.simulation.run --first-seed 7 [--seed-count N] [--planted-bug NAME]
"""

import argparse
import contextlib
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.simulation.checker import ViolationError
from tests.simulation.planted_bugs import PLANTED_BUGS
from tests.simulation.scenario import run_seed


def plant_optional_bug(name):
    return PLANTED_BUGS[name].plant_bug() if name else contextlib.nullcontext()


def measure_seed(bug_name, seed):
    """Return the name of the violated property or None, and the counters of the run."""
    start_seconds = time.process_time()
    with plant_optional_bug(bug_name):
        try:
            cluster = run_seed(seed)
        except Exception as error:
            if bug_name is None:
                print(repr(error), *error.__notes__, flush=True)
            return error.property_name if isinstance(error, ViolationError) else repr(error), Counter()
    totals = {"event": cluster.world.event_count, "CPU ms": round(1000 * (time.process_time() - start_seconds))}
    return None, cluster.checker.counters + Counter(totals)


def run_seeds():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=1)
    parser.add_argument("--process-count", type=int, default=4)
    parser.add_argument("--planted-bug", choices=PLANTED_BUGS)
    options = parser.parse_args()
    if options.seed_count == 1:
        with plant_optional_bug(options.planted_bug):
            print(dict(run_seed(options.first_seed).checker.counters))
        return
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    failed_seeds, totals = defaultdict(list), Counter()
    with ProcessPoolExecutor(options.process_count) as executor:
        outcomes = executor.map(partial(measure_seed, options.planted_bug), seeds, chunksize=20)
        for seed, (property_name, counters) in zip(seeds, outcomes, strict=True):
            totals += counters
            if property_name is not None:
                failed_seeds[property_name].append(seed)
    print(f"totals of the passing seeds: {dict(sorted(totals.items()))}")
    for property_name, failures in failed_seeds.items():
        print(f"{property_name}: {len(failures)} of {len(seeds)} seeds, the first being {failures[:8]}")
    raise SystemExit(bool(failed_seeds))


if __name__ == "__main__":
    run_seeds()
