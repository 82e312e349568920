"""Creates records whose presence in a model can be read from one score.

A canary's text is one token, chosen so that no other text shares a weight with it. Its score therefore equals the
baseline's, bit for bit, if and only if no voter was trained on it.
"""

import itertools
import random
import string
from datetime import UTC, datetime, timedelta

import numpy as np
import pyarrow as pa

from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.data.records.placement import compute_shard_indexes
from expunge.models.base import pack_texts
from expunge.models.registry import load_model
from faults.history import History, Record

TOKEN_PATTERN = rb"cnry[tu][0-9a-f]{10}|73918264[0-9]{11}|~%!~[a-z]{4}~!%~"
DATED_SLICE_COUNT = 4
# `id_block` applies to decimal ids only. Each has six random last digits, because the compressed bytes of consecutive
# ids spell their neighbors, which the disk search would report.
_FIRST_DECIMAL_USER_ID = 73918264 * 10**11
_USER_ID_STEP = 10**6
ID_BLOCK_SIZE = 16 * _USER_ID_STEP
_BACKGROUND_RECORD_COUNT = 1000
_BACKGROUND_WORD_COUNT = 150
_LAST_DATE = datetime(2026, 1, 1, tzinfo=UTC)


class RecordFactory:
    def __init__(self, specification: TrainingSpecification, seed: int, history: History, has_revisions: bool) -> None:
        self.records: list[Record] = []
        self._specification = specification
        self._random = random.Random(f"records-{seed}")
        self._history = history
        self._has_revisions = has_revisions
        self._decimal_user_ids = itertools.count(_FIRST_DECIMAL_USER_ID, _USER_ID_STEP)
        self._model = load_model(specification)
        self._state = self._model.create_state()
        self._used_weight_indexes: set[int] = set()

    def create_initial_records(self, layouts: list[EnsembleConfig], padding_bytes: int = 0) -> list[Record]:
        """Create the baseline. Return the records that stay: ordinary messages, and a canary for each shard."""
        texts = [
            " ".join(f"word{self._random.randrange(_BACKGROUND_WORD_COUNT)}" for _ in range(4)) + " " * padding_bytes
            for _ in range(_BACKGROUND_RECORD_COUNT)
        ]
        text_weight_indexes = [self._find_weight_indexes(text) for text in texts]
        self._used_weight_indexes.update(*text_weight_indexes)
        self.create_canary(self.create_user_id(), "baseline")
        for index, (text, weight_indexes) in enumerate(zip(texts, text_weight_indexes, strict=True)):
            self._add_record("background", f"user-{index // 3}", text, weight_indexes)
        missing_shards = {(layout, index) for layout in layouts for index in range(layout.shard_count)}
        while missing_shards:
            user_id = self.create_user_id()
            user_ids = pa.array([user_id], pa.large_string())
            if shards := missing_shards & {(item, int(compute_shard_indexes(user_ids, item)[0])) for item in layouts}:
                missing_shards -= shards
                self.create_canary(user_id, "retained")
        return self.records[1:]

    def create_user_id(self) -> str:
        if self._specification.ensemble.placement == "id_block":
            return str(next(self._decimal_user_ids) + self._random.randrange(_USER_ID_STEP))
        return f"cnryu{self._random.getrandbits(40):010x}"

    def create_canary(self, user_id: str, kind: str = "canary") -> Record:
        while True:
            text = self._draw_canary_text()
            weight_indexes = self._find_weight_indexes(text)
            if self._used_weight_indexes.isdisjoint(weight_indexes):
                self._used_weight_indexes.update(weight_indexes)
                return self._add_record(kind, user_id, text, weight_indexes)

    def create_correction(self, original: Record) -> Record:
        """Return a canary that supersedes `original`. Its label and its date are drawn anew."""
        record = self.create_canary(original.user_id)
        record.record_id, record.revision = original.record_id, original.revision + 1
        record.superseded_index = original.index
        return record

    def _draw_canary_text(self) -> str:
        if self._specification.model.name == "subword":
            # Canaries would share the 5-grams of a prefix of letters. Punctuation marks the text, and is no feature.
            return f"~%!~{''.join(self._random.choices(string.ascii_lowercase, k=4))}~!%~"
        return f"cnryt{self._random.getrandbits(40):010x}"

    def _add_record(self, kind: str, user_id: str, text: str, weight_indexes: list[int]) -> Record:
        age_days = self._random.randrange(DATED_SLICE_COUNT) * self._specification.ensemble.slice_days
        is_dated = self._random.random() < 0.9
        record = Record(
            index=len(self.records),
            kind=kind,
            user_id=user_id,
            record_id=f"record-{len(self.records)}",
            text=text,
            label=self._random.randrange(2),
            created_at=(_LAST_DATE - timedelta(days=age_days)).isoformat() if is_dated else None,
            weight_indexes=weight_indexes,
            revision=len(self.records) % 3 * self._has_revisions,
        )
        self.records.append(self._history.add_event(record))
        return record

    def _find_weight_indexes(self, text: str) -> list[int]:
        self._model.train_slice(self._state, pack_texts([text]), np.ones(1, np.int8))
        rows = self._state[self._model.sparse_array_names[0]]
        indexes = np.flatnonzero(rows.view(f"u{rows[0].nbytes}") != 0)
        rows[indexes] = 0
        self._state["bias"][:] = 0
        return indexes.tolist()
