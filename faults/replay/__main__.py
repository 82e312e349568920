"""The commands of the replayed history. See ../README.md."""

import copy
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

from cyclopts import App, Parameter

from faults.replay.checking import Checker, select_successes
from faults.replay.events import WORKER_NAME, Event, read_events
from faults.replay.recording import Options, record_history

app = App(name="faults.replay", help="Record a history under TLS, and check it by training each voter again.")
Events = dict[str, list[Event]]


@app.command(name="record")
def run_recording(directory: Path, *, options: Annotated[Options | None, Parameter(name="*")] = None) -> None:
    """Write a history and the cluster's files to the new `directory`."""
    record_history(directory.resolve(), options or Options())


@app.command(name="check")
def check_history(directory: Path, *, max_version_count: int = 100_000) -> None:
    """Print the evidence and the violations. Train the voters of at most `max_version_count` versions."""
    checker = Checker(read_events(directory), max_version_count)
    checker.check_history()
    print(dict(checker.counts))
    for rule, items in checker.violations.items():
        print(f"{rule}: {len(items)} times", *(f"  {str(item)[:700]}" for item in items[:4]), sep="\n")
    sys.exit(bool(checker.violations))


def _get_last_prediction(events: Events) -> Event:
    return [event for event in select_successes(events["prediction"]) if event["node"]][-1]


def _replay_first_prediction(events: Events) -> None:
    times = {key: _get_last_prediction(events)[key] for key in ("start", "end")}
    events["prediction"].append(next(item for item in select_successes(events["prediction"]) if item["node"]) | times)


def _fail_cut_off_worker(events: Events) -> None:
    start_time = next(fault["start"] for fault in events["fault"] if not fault["nodes"]) + 10
    event = next(item for item in events["prediction"] if item["node"] == WORKER_NAME and item["start"] > start_time)
    event.update(status=503, ensemble=None)


def _change_all_scores(events: Events) -> None:
    for event in select_successes(events["prediction"]):
        for output in (event["reply"].get("outputs") or {"": event["reply"]}).values():
            output["scores"] = [score / 2 for score in output["scores"]]


def _remove_exported_records(events: Events) -> None:
    for event in select_successes(events["export"]):
        event["reply"] = event["reply"][1:]


def _reset_state(events: Events) -> None:
    event = events["erasure_status"][-1]
    times = {"start": event["end"] + 1, "end": event["end"] + 2}
    events["erasure_status"].append(event | times | {"reply": event["reply"] | {"state": "queued"}})


def _flip_first_labels(events: Events) -> None:
    for record in events["ingest"][0]["records"][:200]:
        record["label"] = 1 - record["label"]


def _remove_feed_state(events: Events) -> None:
    for event in select_successes(events["feed_page"]):
        if event["reader"] == "slow":
            event["reply"]["erasures"] = [item for item in event["reply"]["erasures"] if item["state"] != "retrained"]


def _keep_first_backup(events: Events) -> None:
    first, *_, last = events["backup"]
    last["tokens"][last["reply"]["id"]] += first["tokens"][first["reply"]["id"]]


def _restore_first_records(events: Events) -> None:
    events["restored_copy"][0]["texts"] = list({record["text"] for record in events["ingest"][0]["records"]})


# The rule that must report it -> a change of a correct history.
CORRUPTIONS: dict[str, Callable[[Events], object]] = {
    "P1: the ledger lacks an erasure": lambda events: max(events["entry"], key=lambda item: len(item["ids"]))[
        "ids"
    ].pop(),
    "P1: a state went back": _reset_state,
    "P2: a stale voter": _replay_first_prediction,
    "P3: a version went back": _replay_first_prediction,
    "P3: a score is not that of the voters": _change_all_scores,
    "P4: a prediction failed": lambda events: events["prediction"][0].update(status=503, ensemble=None),
    "P5: no training gives a voter's digest": _flip_first_labels,
    "P5, P7: a settled model is not that of the remaining records": lambda events: events["final"][0][
        "digests"
    ].reverse(),
    "P7: an export lacks a record": _remove_exported_records,
    "P7: the last search lacks a record": lambda events: events["search"][-1]["tokens"].clear(),
}
# The same, by the kind of event that only some histories have.
OPTIONAL_CORRUPTIONS: dict[str, dict[str, Callable[[Events], object]]] = {
    "invalid_call": {
        "an invalid call was not refused as documented": lambda events: events["invalid_call"][0].update(
            status=200, reply={}
        )
    },
    "feed_page": {"the feed lacks a state, or its order": _remove_feed_state},
    "restored_copy": {
        "a backup keeps an erased record": _keep_first_backup,
        "a restored copy lacks a record": lambda events: events["restored_copy"][0]["texts"].clear(),
        "a restored copy has a removed record": _restore_first_records,
    },
    "worker": {
        "P4: a prediction failed": _fail_cut_off_worker,
        "P6: a stale voter past the deadline": _replay_first_prediction,
    },
}


@app.command(name="corrupt")
def check_corruptions(directory: Path) -> None:
    """Test the checker: change a correct history in several ways, and fail unless it reports each."""
    events, missed_count = read_events(directory), 0
    corruptions = [item for kind, items in OPTIONAL_CORRUPTIONS.items() if events[kind] for item in items.items()]
    for rule, corrupt_history in [*CORRUPTIONS.items(), *corruptions]:
        corrupt_history(changed_events := copy.deepcopy(events))
        checker = Checker(changed_events, max_version_count=1)
        checker.check_history()
        print("found" if rule in checker.violations else "MISSED", rule, flush=True)
        missed_count += rule not in checker.violations
    sys.exit(bool(missed_count))


if __name__ == "__main__":
    app()
