"""Scores records through the predictors."""

import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from expunge.api import MAX_PREDICT_INPUTS, LabelOutput, Prediction
from expunge.cli.bulk_ingest import split_table
from expunge.client.sync_client import Client
from expunge.config import EnsembleConfig
from expunge.data.kernels.parallel import map_in_threads
from expunge.data.records.named_labels import UNKNOWN_LABEL, get_label_matrix, get_single_labels
from expunge.errors import InvalidInputError

MAX_REQUEST_BYTES = 1024**2
REQUEST_THREAD_COUNT = 4
# Requests grow until they take this long. A running request delays the acknowledgment of erasures (I6).
REQUEST_SECONDS = 0.25
INITIAL_ROW_COUNT = 16


class ScoredRecords(NamedTuple):
    labels: np.ndarray
    scores: np.ndarray
    # The predictors' decisions, at the served threshold.
    predicted_labels: np.ndarray
    first_version: int
    last_version: int
    min_voting_shards: int


def list_outputs(prediction: Prediction) -> dict[str, LabelOutput]:
    """Return the outputs by label name. That of an ensemble without `label_names` is named "label"."""
    return prediction.outputs or {"label": LabelOutput(prediction.scores, prediction.labels)}


def get_known_labels(table: pa.Table, ensemble: EnsembleConfig) -> dict[str, np.ndarray]:
    """Return the labels of each output of `ensemble`, with UNKNOWN_LABEL where `table` states none."""
    if not ensemble.label_names:
        return {"label": get_single_labels(table)}
    return dict(zip(ensemble.label_names, get_label_matrix(table, ensemble).T, strict=True))


def predict_tables(client: Client, tables: Iterable[pa.Table]) -> Iterator[tuple[pa.Table, Prediction]]:
    """Yield the rows of `tables` in order, in parts, each with its prediction."""
    row_count = INITIAL_ROW_COUNT

    def split_requests(table: pa.Table) -> Iterator[pa.Table]:
        while len(table):
            rows, table = table.slice(0, row_count), table.slice(min(row_count, len(table)))
            yield from split_table(rows, MAX_REQUEST_BYTES)

    def score_part(part: pa.Table) -> tuple[pa.Table, Prediction]:
        nonlocal row_count
        start_time = time.perf_counter()
        texts, features = (
            part[name].to_pylist() if name in part.column_names else None for name in ("text", "features")
        )
        prediction = client.predict(texts, features=features)
        rows_per_second = len(part) / (time.perf_counter() - start_time)
        row_count = min(max(INITIAL_ROW_COUNT, round(rows_per_second * REQUEST_SECONDS)), MAX_PREDICT_INPUTS)
        return part, prediction

    return map_in_threads(
        score_part, (part for table in tables for part in split_requests(table)), REQUEST_THREAD_COUNT
    )


def score_outputs(client: Client, tables: Iterable[pa.Table], ensemble: EnsembleConfig) -> dict[str, ScoredRecords]:
    """Return, for each output of `ensemble`, the records that state its label."""
    parts, versions, voter_counts = defaultdict[str, list[list[np.ndarray]]](list), [], []
    if not (ensemble.feature_count or ensemble.extra_feature_count):
        tables = (table.drop_columns({"features"}.intersection(table.column_names)) for table in tables)
    for part, prediction in predict_tables(client, tables):
        for name, labels in get_known_labels(part, ensemble).items():
            output, is_known = list_outputs(prediction)[name], labels != UNKNOWN_LABEL
            columns = labels, np.array(output.scores), np.array(output.labels, np.int8)
            parts[name].append([column[is_known] for column in columns])
        versions.append(prediction.version)
        voter_counts.append(prediction.voting_shards)
    if not parts:
        raise InvalidInputError("there are no records to evaluate")
    results = {}
    for name, items in parts.items():
        labels, scores, predicted_labels = map(np.concatenate, zip(*items, strict=True))
        results[name] = ScoredRecords(labels, scores, predicted_labels, min(versions), max(versions), min(voter_counts))
    return results


def score_records(client: Client, tables: Iterable[pa.Table]) -> ScoredRecords:
    """Score texts with an ensemble that has no `label_names`."""
    return score_outputs(client, tables, EnsembleConfig())["label"]
