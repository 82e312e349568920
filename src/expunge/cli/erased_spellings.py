"""Asks the cluster which ids of a column have been erased in another spelling."""

import contextlib

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.api import MAX_ERASURE_IDS, IngestRules
from expunge.client.sync_client import Client
from expunge.config import IdType
from expunge.data.records.spellings import find_respellable_ids
from expunge.errors import NotFoundError


def find_erased_rows(client: Client, user_ids: pa.ChunkedArray, id_type: IdType, rules: IngestRules) -> np.ndarray:
    """Return the indexes of such canonical `user_ids`. A cluster with one spelling of its ids gets no request."""
    rows = find_respellable_ids(user_ids, id_type, rules.phone_signs)
    texts, erased_ids = user_ids.take(rows).unique().to_pylist() if len(rows) else [], list[str]()
    # During an upgrade, a gateway of 0.8.0 lacks the route, and stores such records.
    with contextlib.suppress(NotFoundError):
        for start in range(0, len(texts), MAX_ERASURE_IDS):
            chunk = texts[start : start + MAX_ERASURE_IDS]
            erased_ids += map(chunk.__getitem__, client.find_erased_spellings(chunk))
    return np.flatnonzero(pc.is_in(user_ids, pa.array(erased_ids, user_ids.type))) if erased_ids else rows[:0]
