"""Checks a history. It shares the product's validation, placement, training function and aggregation."""

import bisect
import itertools
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import UTC, datetime

import msgspec
import numpy as np
import pyarrow as pa

from expunge.api import MAX_INGEST_RECORDS
from expunge.config import TrainingSpecification
from expunge.data.records.extra_fields import merge_record_fields
from expunge.data.records.json_records import decode_json_records
from expunge.data.records.placement import compute_shard_indexes
from expunge.data.records.schema import concatenate_records
from expunge.formats import ERASURE_STATES
from expunge.models.base import Weights, pack_texts
from expunge.models.ensemble import create_ensemble
from expunge.models.weights import compute_weights_digest
from expunge.training.audit import train_records
from faults.replay.events import BACKUP_KEEP_SECONDS, LONG_LEASE_SECONDS, PROBE_TEXTS, WORKER_NAME, Event

# A model that lacks more of the earlier ingests is reported as unknown.
_MAX_CANDIDATE_COUNT = 400
# The rest covers the age of the last renewal, and the clocks' tolerance. No deadline of the run ends a lease earlier.
_MIN_LONG_LEASE_FRACTION = 0.8
_WORKER_CONNECTION_SECONDS = 5
_FIXED_FIELDS = (
    "received_at",
    "acknowledged_at",
    "retrained_at",
    "purged_at",
    "first_clean_version",
    "matched_records",
)


def select_successes(events: list[Event]) -> list[Event]:
    return [event for event in events if event["status"] in (200, 202)]


def get_day(record: Event) -> int:
    return (datetime.fromisoformat(record["created_at"]) - datetime(1970, 1, 1, tzinfo=UTC)).days


def get_scores(reply: Event) -> list:
    """Return one score for each text, or one list in the order of the label names."""
    outputs = reply.get("outputs")
    return (
        list(map(list, zip(*(item["scores"] for item in outputs.values()), strict=True)))
        if outputs
        else reply["scores"]
    )


class Checker:
    def __init__(self, events: dict[str, list[Event]], max_version_count: int) -> None:
        """Each ensemble's voters are trained again for at most `max_version_count` evenly spaced versions."""
        self.violations: dict[str, list[object]] = defaultdict(list)
        self.counts: Counter[str] = Counter()
        self.events, self.max_version_count = events, max_version_count
        self.predictions = select_successes(events["prediction"])
        # Each array has one item for each distinct record.
        first_ingests: dict[str, tuple[int, Event]] = {}
        for index, event in enumerate(events["ingest"]):
            for record in event["records"]:
                first_ingests.setdefault(record["text"], (index, record))
        self.records = [record for _, record in first_ingests.values()]
        self.ingest_indexes = np.array([index for index, _ in first_ingests.values()])
        self.sent, self._stored = (
            np.array([events["ingest"][index][key] for index in self.ingest_indexes]) for key in ("start", "end")
        )
        self.days = np.array([get_day(record) for record in self.records])
        self.cutoff_days = sorted({entry["cutoff_day"] for entry in events["entry"]} - {0})
        # Ingest applies a new cutoff at once, also to the records of a shard that still has the old one.
        self.is_stored = np.ones(len(self.records), np.bool_)
        for index, event in enumerate(events["ingest"]):
            days = np.array([get_day(record) for record in event["records"]])
            has_last_cutoff = event["start"] > events["retention"][0]["end"] or (
                event["end"] > events["retention"][0]["start"]
                and event["reply"].get("expired", 0) > (days < self.cutoff_days[0]).sum()
            )
            if has_last_cutoff:
                self.is_stored &= (self.ingest_indexes != index) | (self.days >= self.cutoff_days[-1])
        self._rows: dict[tuple[str, str | None], list[int]] = defaultdict(list)
        for row, record in enumerate(self.records):
            self._rows[record["user_id"], None].append(row)
            self._rows[record["user_id"], record["record_id"]].append(row)
        # A correction that has expired still supersedes lower revisions.
        self.superseding_indexes = self._compute_superseded_times(self.ingest_indexes)
        self.sequences = {key: entry["sequence"] for entry in events["entry"] for key in entry["ids"]}
        self._requested, self._queued, self.erased_sequences = (np.full(len(self.records), math.inf) for _ in range(3))
        for event in select_successes(events["erasure"]):
            if event["reply"]["id"] not in self.sequences:
                self.violations["P1: the ledger lacks an erasure"].append(event)
            rows = self.list_erased_rows(event)
            for array, value in (
                (self._requested, event["start"]),
                (self._queued, event["end"]),
                (self.erased_sequences, self.sequences.get(event["reply"]["id"], math.inf)),
            ):
                array[rows] = np.minimum(array[rows], value)

    def check_history(self) -> None:
        for kind in ("ingest", "erasure", "erasure_status", "version", "feed_page"):
            self.counts[kind] = len(self.events[kind])
            for event in self.events[kind]:
                if event["status"] not in (200, 202):
                    self.violations[f"an unexpected reply to {kind}"].append(event | {"records": None})
        self._check_predictions()
        self._check_records()
        acknowledgments = self._check_erasures()
        self._check_feeds()
        specifications = {
            event["name"]: msgspec.convert(event["specification"], TrainingSpecification)
            for event in self.events["ensemble"]
        }
        layouts = [specification.ensemble for specification in specifications.values()]
        fields, starts = merge_record_fields(layouts[0], layouts), range(0, len(self.records), MAX_INGEST_RECORDS)
        bodies = (json.dumps({"records": self.records[start : start + MAX_INGEST_RECORDS]}) for start in starts)
        table = concatenate_records([decode_json_records(body.encode(), fields) for body in bodies])
        for name, specification in specifications.items():
            ensemble = _EnsembleCheck(self, name, specification, table)
            ensemble.check_enforcement(acknowledgments)
            ensemble.check_models()

    def list_erased_rows(self, erasure: Event) -> list[int]:
        keys = [(user_id, None) for user_id in erasure["body"].get("user_ids", [])]
        keys += [(key["user_id"], key["record_id"]) for key in erasure["body"].get("records", [])]
        return [row for key in keys for row in self._rows[key]]

    def _check_predictions(self) -> None:
        replies = sorted(self.predictions, key=lambda event: event["end"])
        end_times = [event["end"] for event in replies]
        max_versions = list(itertools.accumulate((event["reply"]["version"] for event in replies), max))
        scores, sdk_version = {}, 0
        for event in replies:
            reply, index = event["reply"], bisect.bisect_left(end_times, event["start"])
            min_version = sdk_version if event["node"] is None else max_versions[index - 1] if index else 0
            if reply["version"] < (min_version if event.get("min_version") is None else event["min_version"]):
                self.violations["P3: a version went back"].append(event)
            sdk_version = reply["version"] if event["node"] is None else sdk_version
            for text, score in zip(event["texts"], get_scores(reply), strict=True):
                if scores.setdefault((reply["ensemble"], reply["version"], text), score) != score:
                    self.violations["P3: one version has two scores"].append(event)
        for event in self.events["prediction"]:
            self.counts[f"{event.get('protocol', 'http')} prediction"] += 1
            if event["status"] != 200 and event["ensemble"] is None and not self._is_failure_excused(event):
                self.violations["P4: a prediction failed"].append(event)
        for event in self.events["invalid_call"]:
            self.counts["invalid call"] += 1
            if event["reply"].get("code") != event["expected_code"] and (
                event["status"] == 200 or not self._is_failure_excused(event)
            ):
                self.violations["an invalid call was not refused as documented"].append(event)

    def _is_failure_excused(self, event: Event) -> bool:
        """A predictor may fail while its own process or node has a fault. The SDK may only if every node has one."""
        if event["node"] == WORKER_NAME:
            return self._may_worker_lack_lease(event)
        for fault in self.events["fault"]:
            if fault["start"] < event["end"] and event["start"] < fault["end"]:
                target = fault["fault"].split()[1]
                is_impaired = target in ("node", "network", "predictor") and event["node"] in fault["nodes"]
                return target == "cluster" or is_impaired
        return False

    def _may_worker_lack_lease(self, event: Event) -> bool:
        """Return whether it has just started, or a fault has lasted for most of its long lease."""
        (worker,) = self.events["worker"]
        min_fault_seconds = _MIN_LONG_LEASE_FRACTION * LONG_LEASE_SECONDS
        return event["start"] < worker["end"] + _WORKER_CONNECTION_SECONDS or any(
            fault["start"] + min_fault_seconds < min(event["end"], fault["end"])
            and event["start"] < fault["end"] + _WORKER_CONNECTION_SECONDS
            for fault in self.events["fault"]
        )

    def _compute_superseded_times(self, times: np.ndarray) -> np.ndarray:
        """Return, for each record, the earliest of the `times` of its higher revisions."""
        result = np.full(len(times), math.inf)
        for row, record in enumerate(self.records):
            for other in self._rows[record["user_id"], record["record_id"]]:
                if self.records[other].get("revision", 0) > record.get("revision", 0):
                    result[row] = min(result[row], times[other])
        return result

    def _check_records(self) -> None:
        (retention,), (first_cutoff, last_cutoff) = self.events["retention"], self.cutoff_days
        expiry_start, expiry_end = (
            np.where(self.days < first_cutoff, 0, np.where(self.days < last_cutoff, retention[key], math.inf))
            for key in ("start", "end")
        )
        # A record may be absent from the first of these times on, and must be from the second.
        first_times = np.minimum.reduce([self._requested, expiry_start, self._compute_superseded_times(self.sent)])
        last_times = np.minimum.reduce([self._queued, expiry_end, self._compute_superseded_times(self._stored)])
        for event in select_successes(self.events["export"]):
            self.counts["export"] += 1
            for row in self._rows[event["user_id"], None]:
                count = event["reply"].count(self.records[row]["text"])
                if not count and self._stored[row] < event["start"] and event["end"] < first_times[row]:
                    self.violations["P7: an export lacks a record"].append((event, self.records[row]))
                if count > (event["start"] < last_times[row]):
                    self.violations["an export has a removed or repeated record"].append((event, self.records[row]))
        for event in self.events["search"]:
            self.counts["search"] += 1
            if event["hits"]:
                self.violations["P8: a purged record is stored"].append((event["start"], [*event["hits"].items()][:5]))
        tokens = self.events["search"][-1]["tokens"]
        for record, last_time in zip(self.records, last_times, strict=True):
            if last_time == math.inf and record["text"].split()[0] not in tokens:
                self.violations["P7: the last search lacks a record"].append(record)
        self._check_backups(first_times, last_times)

    def _check_backups(self, first_times: np.ndarray, last_times: np.ndarray) -> None:
        start_times = {event["reply"]["id"]: event["start"] for event in self.events["backup"]}
        erased_times = dict(zip((record["text"].split()[0] for record in self.records), self._queued, strict=True))
        for event in self.events["backup"]:
            self.counts[
                "full backup" if event["reply"]["id"] == event["reply"]["full_id"] else "incremental backup"
            ] += 1
            for backup_id, tokens in event["tokens"].items():
                self.counts["token in a backup"] += len(tokens)
                min_time = max(start_times.get(backup_id, 0), event["start"] - BACKUP_KEEP_SECONDS)
                if hits := [token for token in tokens if erased_times.get(token, math.inf) < min_time]:
                    self.violations["a backup keeps an erased record"].append((event["start"], backup_id, hits))
        for event in self.events["restored_copy"]:
            self.counts["restored copy"] += 1
            counts = Counter(event["texts"])
            # A backup that was killed after its summary started later than the successful ones with lower ids.
            start_time = max((value for key, value in start_times.items() if key <= event["backup_id"]), default=0)
            for row, record in enumerate(self.records):
                if not counts[record["text"]] and self._stored[row] < start_time and first_times[row] == math.inf:
                    self.violations["a restored copy lacks a record"].append((event["backup_id"], record))
                # A correction after the backup is not in it.
                is_removed = last_times[row] < start_time or self._queued[row] < event["start"]
                if counts[record["text"]] > (not is_removed):
                    self.violations["a restored copy has a removed record"].append((event["backup_id"], record))

    def _check_feeds(self) -> None:
        pages = defaultdict(list)
        for event in select_successes(self.events["feed_page"]):
            pages[event["reader"]].append(event)
        send_times: dict[str, float] = {}
        for event in select_successes(self.events["erasure"]):
            send_times[event["reply"]["id"]] = min(event["start"], send_times.get(event["reply"]["id"], math.inf))
        for reader, events in pages.items():
            states = defaultdict(dict)
            for item in (item for event in events for item in event["reply"]["erasures"]):
                self.counts["feed item"] += 1
                states[item["id"]][item["state"]] = None
            min_time = events[0]["end"] if events[0]["cursor"] == "now" else 0
            for erasure_id, send_time in send_times.items():
                if (send_time > min_time or erasure_id in states) and tuple(states[erasure_id]) != ERASURE_STATES:
                    self.violations["the feed lacks a state, or its order"].append(
                        (reader, erasure_id, states[erasure_id])
                    )

    def _check_erasures(self) -> list[tuple[Event, Event]]:
        """Return each acknowledged erasure's request, and the first reply that says so."""
        replies, acknowledgments = defaultdict(list), []
        for event in select_successes(self.events["erasure"] + self.events["erasure_status"]):
            replies[event["reply"]["id"]].append(event)
        # A page of the feed may repeat an earlier state. Its items bind later replies, and acknowledge too.
        for page in select_successes(self.events["feed_page"]):
            for item in page["reply"]["erasures"]:
                if item["id"] in replies:
                    replies[item["id"]].append({"start": 0, "end": page["end"], "reply": item})
        for events in replies.values():
            request = min((event for event in events if "body" in event), key=lambda event: event["start"])
            events.sort(key=lambda event: event["end"])
            for earlier, later in itertools.combinations(events, 2):
                old, new = (ERASURE_STATES.index(event["reply"]["state"]) for event in (earlier, later))
                if earlier["end"] < later["start"] and new < old:
                    self.violations["P1: a state went back"].append((earlier, later))
            if any(len({event["reply"][field] for event in events} - {None}) > 1 for field in _FIXED_FIELDS):
                self.violations["P1: a field of an erasure changed"].append([event["reply"] for event in events])
            acknowledgments.append((request, next(item for item in events if item["reply"]["state"] != "queued")))
            rows, count = (
                self.list_erased_rows(request),
                [item for item in events if item["start"]][-1]["reply"]["matched_records"],
            )
            if count is None or count > (self.sent[rows] < request["end"]).sum():
                self.violations["matched_records is absent or too high"].append(events[-1])
        seconds = max(reply["end"] - request["start"] for request, reply in acknowledgments)
        self.counts.update(
            {"acknowledged erasure": len(acknowledgments), "longest acknowledgment in s": round(seconds)}
        )
        return acknowledgments


class _EnsembleCheck:
    def __init__(self, checker: Checker, name: str, specification: TrainingSpecification, table: pa.Table) -> None:
        self._checker, self._name, self._specification = checker, name, specification
        self._table = table
        self._shard_indexes = compute_shard_indexes(self._table["user_id"].combine_chunks(), specification.ensemble)
        self.predictions: dict[int, list[Event]] = defaultdict(list)
        for event in checker.predictions:
            if event["reply"]["ensemble"] == name:
                self.predictions[event["reply"]["version"]].append(event)
        self._voters = {
            event["version"]: {
                item["index"]: (item["model_digest"], item["erasure_sequence"]) for item in event["reply"]["voters"]
            }
            for event in select_successes(checker.events["version"])
            if event["ensemble"] == name
        }

    def check_enforcement(self, acknowledgments: list[tuple[Event, Event]]) -> None:
        checker = self._checker
        deadline_seconds = min((event["deadline_seconds"] for event in checker.events["worker"]), default=math.inf)
        last_starts = {version: max(item["start"] for item in items) for version, items in self.predictions.items()}
        for request, reply in acknowledgments:
            sequence = checker.sequences.get(reply["reply"]["id"], math.inf)
            shard_indexes = set(self._shard_indexes[checker.list_erased_rows(request)].tolist())
            for version, voters in self._voters.items():
                is_covered = last_starts[version] > reply["end"] or version >= reply["reply"]["first_clean_version"]
                if is_covered and any(voters[index][1] < sequence for index in shard_indexes & voters.keys()):
                    checker.violations["P2: a stale voter"].append((self._name, version, sequence, reply))
                is_late = last_starts[version] > request["end"] + deadline_seconds
                if is_late and any(voters[index][1] < sequence for index in shard_indexes & voters.keys()):
                    checker.violations["P6: a stale voter past the deadline"].append((self._name, version, request))
            checker.counts["acknowledgment past the deadline"] += reply["end"] > request["end"] + deadline_seconds

    def _train_shard(self, shard_index: int, sequence: float, ingest_index: int, cutoff_day: int) -> Weights | None:
        checker = self._checker
        mask = (self._shard_indexes == shard_index) & (checker.erased_sequences > sequence)
        mask &= (checker.ingest_indexes <= ingest_index) & (checker.days >= cutoff_day) & checker.is_stored
        mask &= checker.superseding_indexes > ingest_index
        checker.counts["training run"] += 1
        return train_records(self._table.filter(pa.array(mask)), self._specification).get(shard_index)

    def _iterate_candidates(self, shard_index: int, seen_time: float) -> Iterator[tuple[int, int]]:
        """Yield the last ingest's index and the cutoff of each model that may exist at `seen_time`, latest first."""
        checker = self._checker
        indexes = np.unique(checker.ingest_indexes[(self._shard_indexes == shard_index) & (checker.sent < seen_time)])
        cutoff_days = checker.cutoff_days[: 1 + (checker.events["retention"][0]["start"] < seen_time)]
        return itertools.islice(itertools.product(indexes[::-1].tolist(), cutoff_days[::-1]), _MAX_CANDIDATE_COUNT)

    def check_models(self) -> None:
        checker, ensemble = self._checker, create_ensemble(self._specification)
        current: dict[int, tuple[str, int]] = {}
        first_times: dict[tuple[int, tuple[str, int]], float] = {}
        for version, voters in self._voters.items():
            for key in voters.items():
                first_times[key] = min(
                    first_times.get(key, math.inf), *(item["end"] for item in self.predictions[version])
                )
        for version in sorted(self._voters)[:: math.ceil(len(self._voters) / checker.max_version_count)]:
            voters = self._voters[version]
            changes: dict[int, Weights | None] = dict.fromkeys(current.keys() - voters.keys())
            for index, (digest, sequence) in voters.items() - current.items():
                for position in self._iterate_candidates(index, first_times[index, (digest, sequence)]):
                    weights = changes[index] = self._train_shard(index, sequence, *position)
                    if weights and compute_weights_digest(weights).hex() == digest:
                        break
                else:
                    checker.violations["P5: no training gives a voter's digest"].append((self._name, version, index))
                    return
                checker.counts["retrained voter"] += 1
            ensemble, current = ensemble.replace_voters(changes), voters
            scores = dict(zip(PROBE_TEXTS, ensemble.compute_scores(pack_texts(PROBE_TEXTS)).tolist(), strict=True))
            for event in self.predictions[version]:
                checker.counts["recomputed prediction"] += 1
                expected = [scores[text] for text in event["texts"]], len(voters)
                if (get_scores(event["reply"]), event["reply"]["voting_shards"]) != expected:
                    checker.violations["P3: a score is not that of the voters"].append((event, expected))
        (final,) = (event for event in checker.events["final"] if event["ensemble"] == self._name)
        for index, digest in enumerate(final["digests"]):
            weights = self._train_shard(
                index, max(checker.sequences.values()), len(checker.events["ingest"]), checker.cutoff_days[-1]
            )
            if digest != (weights and compute_weights_digest(weights).hex()):
                checker.violations["P5, P7: a settled model is not that of the remaining records"].append(
                    (self._name, index)
                )
