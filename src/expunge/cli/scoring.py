"""Scores labelled records through the predictors."""

import time
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from expunge.api import MAX_PREDICT_INPUTS, Prediction
from expunge.cli.bulk_ingest import split_table
from expunge.client.sync_client import Client
from expunge.data.kernels.parallel import map_in_threads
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


def score_records(client: Client, tables: Iterable[pa.Table]) -> ScoredRecords:
    row_count = INITIAL_ROW_COUNT

    def split_requests(table: pa.Table) -> Iterator[pa.Table]:
        while len(table):
            rows, table = table.slice(0, row_count), table.slice(min(row_count, len(table)))
            yield from split_table(rows, MAX_REQUEST_BYTES)

    def score_part(part: pa.Table) -> tuple[np.ndarray, Prediction]:
        nonlocal row_count
        start_time = time.perf_counter()
        if "features" in part.column_names:
            prediction = client.predict(features=part["features"].to_pylist())
        else:
            prediction = client.predict(part["text"].to_pylist())
        rows_per_second = len(part) / (time.perf_counter() - start_time)
        row_count = min(max(INITIAL_ROW_COUNT, round(rows_per_second * REQUEST_SECONDS)), MAX_PREDICT_INPUTS)
        return part["label"].to_numpy().copy(), prediction

    labels, scores, predicted_labels, versions, voter_counts = [], [], [], [], []
    parts = (part for table in tables for part in split_requests(table))
    for part_labels, prediction in map_in_threads(score_part, parts, REQUEST_THREAD_COUNT):
        labels.append(part_labels)
        scores.append(np.array(prediction.scores))
        predicted_labels.append(np.array(prediction.labels, np.int8))
        versions.append(prediction.version)
        voter_counts.append(prediction.voting_shards)
    if not labels:
        raise InvalidInputError("there are no records to evaluate")
    return ScoredRecords(
        np.concatenate(labels),
        np.concatenate(scores),
        np.concatenate(predicted_labels),
        min(versions),
        max(versions),
        min(voter_counts),
    )
