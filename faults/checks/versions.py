"""Checks of whole versions: one score for each input (P3), exact weights (P5), and no lost record (P7).

The scores of a version show which canaries it was trained on. The checker trains on those records from nothing, and
every score and digest of the version must equal its own, bit for bit.
"""

import functools
from collections import defaultdict
from collections.abc import Iterator

import msgspec
import numpy as np
import pyarrow as pa

from expunge.api import MAX_INGEST_RECORDS
from expunge.data.records.json_records import decode_json_records
from expunge.models.base import Weights, pack_texts
from expunge.models.ensemble import create_ensemble
from expunge.models.weights import compute_weights_digest
from expunge.training.audit import train_records
from faults.checks.facts import Facts, Violation
from faults.history import BASELINE_INDEX, Export, PredictCall, RecoveryFailure, StatusCall
from faults.layouts import get_specification


class VersionScores:
    """The union of the replies that name one version. Each mask has one item for each record."""

    def __init__(self, facts: Facts, calls: list[PredictCall]) -> None:
        self.version = calls[0].version
        self.first_reply_time = min(call.replied_at for call in calls)
        self.voter_counts = {call.voting_shards for call in calls}
        indexes = np.concatenate([call.get_record_indexes() for call in calls])
        scores = np.concatenate([call.get_scores() for call in calls])
        self.scores = np.full(len(facts.records), np.nan)
        self.scores[indexes] = scores
        self.is_consistent = bool((self.scores[indexes] == scores).all()) and len(self.voter_counts) == 1
        self.is_scored = ~np.isnan(self.scores)
        self.is_trained = facts.is_canary & self.is_scored & (self.scores != self.scores[BASELINE_INDEX])
        self.shard_indexes = facts.get_shard_indexes(calls[0].ensemble)
        self.shard_count = get_specification(facts.config, calls[0].ensemble).ensemble.shard_count
        self.voting_shards = np.unique(self.shard_indexes[self.is_trained & facts.is_retained]).tolist()
        self.is_in_voting_shard = np.isin(self.shard_indexes, self.voting_shards)
        is_erased = facts.acknowledged_at < max(call.sent_at for call in calls)
        is_possible = facts.is_canary & (facts.ingest_sent_at < self.first_reply_time) & ~is_erased
        self.is_complete = bool(self.is_scored[is_possible].all())


class ReferenceModels:
    def __init__(self, facts: Facts, ensemble_name: str) -> None:
        self._facts = facts
        self._specification = get_specification(facts.config, ensemble_name)
        rows = [record.get_fields() for record in facts.records]
        chunks = (rows[start : start + MAX_INGEST_RECORDS] for start in range(0, len(rows), MAX_INGEST_RECORDS))
        tables = [
            decode_json_records(msgspec.json.encode({"records": chunk}), facts.config.ensemble) for chunk in chunks
        ]
        self._table = pa.concat_tables(tables).combine_chunks()
        self._train_rows = functools.lru_cache(maxsize=256)(self._train_rows)

    def train_voters(self, scores: VersionScores) -> dict[int, tuple[Weights, str]]:
        """Return the weights and their digest, by shard index."""
        is_selected = scores.is_trained | self._facts.is_background
        return {
            shard_index: self._train_rows(np.flatnonzero(is_selected & (scores.shard_indexes == shard_index)).tobytes())
            for shard_index in scores.voting_shards
        }

    def compute_scores(self, voters: dict[int, tuple[Weights, str]], indexes: np.ndarray) -> np.ndarray:
        ensemble = create_ensemble(self._specification)
        ensemble = ensemble.replace_voters({shard_index: weights for shard_index, (weights, _) in voters.items()})
        return ensemble.compute_scores(pack_texts([self._facts.records[index].text for index in indexes]))

    def _train_rows(self, row_indexes: bytes) -> tuple[Weights, str]:
        self._facts.counts["training runs"] += 1
        (weights,) = train_records(self._table.take(np.frombuffer(row_indexes, np.int64)), self._specification).values()
        digest = compute_weights_digest(weights).hex()
        self._facts.model_record_indexes[digest] = np.frombuffer(row_indexes, np.int64)
        return weights, digest


def check_versions(facts: Facts) -> Iterator[Violation]:
    promoted_names: dict[int, str] = {}
    for call in facts.predictions:
        if not call.is_shadow and promoted_names.setdefault(call.version, call.ensemble) != call.ensemble:
            yield Violation("P3", f"version {call.version} has two promoted ensembles")
    exports = {export.version: export for export in facts.history.select_events(Export)}
    for name in sorted({call.ensemble for call in facts.predictions}):
        own_exports = {version: export for version, export in exports.items() if promoted_names.get(version) == name}
        yield from _check_ensemble_versions(facts, name, own_exports)
    has_ended = exports and exports.keys() <= promoted_names.keys()
    if not has_ended and not any(facts.history.select_events(RecoveryFailure)):
        yield Violation("control", "the history lacks the scores and the export of the final version")


def _check_ensemble_versions(facts: Facts, name: str, exports: dict[int, Export]) -> Iterator[Violation]:
    calls_by_version, statuses_by_version = defaultdict(list), defaultdict(list)
    for call in facts.predictions:
        if call.ensemble == name:
            calls_by_version[call.version].append(call)
    # The version from which each record must be in its shard's model, for each epoch, and from which it must not.
    required_versions_by_epoch = np.full((len(facts.ingested_at), len(facts.records)), np.inf)
    excluded_versions = np.full(len(facts.records), np.inf)
    for status in facts.history.select_events(StatusCall):
        if status.ensemble != name:
            continue
        statuses_by_version[status.version].append(status)
        if status.is_settled:
            epoch = facts.get_epoch(status.version)
            required_versions, ingested_at = required_versions_by_epoch[epoch], facts.ingested_at[epoch]
            np.minimum(required_versions, status.version, out=required_versions, where=ingested_at < status.sent_at)
            is_erased = facts.erasure_durable_at < status.sent_at
            np.minimum(excluded_versions, status.version, out=excluded_versions, where=is_erased)
    models = ReferenceModels(facts, name)
    for version, calls in sorted(calls_by_version.items()):
        scores = VersionScores(facts, calls)
        facts.counts["versions"] += 1
        if not scores.is_consistent:
            yield Violation("P3", f"version {version} gave two different answers for one input")
            continue
        for index in np.flatnonzero(scores.is_trained & (excluded_versions <= version))[:1]:
            yield Violation("P1", f"version {version} was trained on record {index}, although its erasure had settled")
        for index in np.flatnonzero(scores.is_trained & (facts.ingest_sent_at > scores.first_reply_time))[:1]:
            yield Violation("P5", f"version {version} has weights for record {index}, which was not yet sent")
        required_versions = required_versions_by_epoch[facts.get_epoch(version)]
        is_required = (
            facts.is_canary & (required_versions <= version) & (facts.removal_sent_at > scores.first_reply_time)
        )
        if lost := np.flatnonzero(
            is_required & scores.is_in_voting_shard & scores.is_scored & ~scores.is_trained
        ).tolist():
            yield Violation("P7", f"version {version} lacks the records {lost[:10]}")
        np.minimum(required_versions, version, out=required_versions, where=scores.is_trained)
        is_corrected = required_versions[facts.correction_indexes] <= version
        facts.counts["scores of superseded canaries"] += int(
            scores.is_scored[facts.superseded_indexes[is_corrected]].sum()
        )
        for index in facts.superseded_indexes[is_corrected & scores.is_trained[facts.superseded_indexes]][:1]:
            yield Violation("P5", f"version {version} was trained on record {index}, which a correction had superseded")
        if scores.is_complete:
            yield from _recompute_version(facts, models, scores, statuses_by_version[version])
        if version in exports:
            yield from _check_final_version(facts, scores, exports[version])


def _recompute_version(
    facts: Facts, models: ReferenceModels, scores: VersionScores, statuses: list[StatusCall]
) -> Iterator[Violation]:
    facts.counts["recomputed versions"] += 1
    if scores.voter_counts != {len(scores.voting_shards)}:
        yield Violation(
            "P7",
            f"version {scores.version} has {scores.voter_counts} voters, but canaries of {scores.voting_shards}",
        )
        return
    voters, indexes = models.train_voters(scores), np.flatnonzero(scores.is_scored)
    facts.counts["recomputed scores"] += len(indexes)
    if mismatch_count := np.count_nonzero(models.compute_scores(voters, indexes) != scores.scores[indexes]):
        yield Violation("P5", f"{mismatch_count} scores of version {scores.version} differ from a fresh training run")
    digests = [voters[index][1] if index in voters else None for index in range(scores.shard_count)]
    for status in statuses:
        facts.counts["recomputed digests"] += len(voters)
        if status.model_digests != digests:
            yield Violation("P5", f"the digests of version {scores.version} differ from a fresh training run")


def _check_final_version(facts: Facts, scores: VersionScores, export: Export) -> Iterator[Violation]:
    if not scores.is_complete:
        yield Violation("control", f"the final version {scores.version} was not scored on every record")
    if len(scores.voting_shards) != scores.shard_count:
        yield Violation("P7", f"only the shards {scores.voting_shards} vote in the final version {scores.version}")
    remaining_records = (facts.records[index] for index in np.flatnonzero(scores.is_trained | facts.is_background))
    expected_rows = sorted(
        (record.user_id, record.record_id, record.text, record.label) for record in remaining_records
    )
    facts.counts["exported records"] = len(export.rows)
    if sorted(export.rows) != expected_rows:
        difference = sorted(set(export.rows) ^ set(expected_rows))
        yield Violation("P7", f"the export differs from the records in the vote: {difference[:5]}")
