"""A synthetic abuse data set of any size, generated in independent chunks and never held in memory.

User ids are 1 to `user_count` in sign-up order. Every user has a record, dated after the sign-up. A chunk holds all
records of a range of users. The output depends only on `scale` and `seed`.
"""

from collections.abc import Iterable, Iterator
from typing import Literal, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from expunge.data.kernels.parallel import map_in_threads
from expunge.errors import InvalidInputError
from expunge.files.synthetic_text import NO_CAMPAIGN, compute_hash, create_vocabulary, draw_uniforms, write_messages

WaveShape = Literal["new", "adjacent", "uniform"]

FULL_RECORD_COUNT = 300_000_000
FULL_USER_COUNT = 90_000_000
MIN_SCALE = 1e-6
MAX_SCALE = 10
USERS_PER_CHUNK = 30_000
SLICE_COUNT = 36
SLICE_MICROSECONDS = 30 * 86_400 * 10**6
# 2021-12-29, which is a boundary of 30-day slices.
START_MICROSECONDS = 633 * SLICE_MICROSECONDS

# Pareto weights are capped so that one user cannot own most of a chunk.
_MAX_USER_WEIGHT = 2000.0
# A record id is the user id times this, plus the record's index among that user's records.
_RECORD_ID_STRIDE = 100_000
# Held-out and live records come from ids in [10^9, 2 * 10^9) and [2 * 10^9, 3 * 10^9), above all other users.
_EXTRA_USER_RANGE = 10**9
_COUNT_STREAM, _DATE_STREAM, _TEXT_STREAM, _WAVE_STREAM, _EXTRA_USER_STREAM, _FIRST_LABEL_STREAM = range(6)
# Of the values of each named label.
UNKNOWN_LABEL_SHARE = 0.1


class Campaign(NamedTuple):
    """One spam campaign: `records` to train on, and `held_out`, later messages of the same accounts."""

    user_ids: list[str]
    records: pa.Table
    held_out: pa.Table


class SyntheticData:
    """Scale 1 is 300 million records of 90 million users, over 36 slices of 30 days. All methods are thread-safe."""

    def __init__(self, scale: float = 0.001, seed: int = 0, label_names: tuple[str, ...] = ()) -> None:
        """With `label_names`, a table has the column `labels.NAME` for each, in place of `label`."""
        if not MIN_SCALE <= scale <= MAX_SCALE:
            raise InvalidInputError(f"scale must be from {MIN_SCALE:f} to {MAX_SCALE}: {scale=}")
        if not 0 <= seed < 2**63:
            raise InvalidInputError(f"seed must be from 0 to 2^63 - 1: {seed=}")
        self._seed = seed
        self._label_names = label_names
        self.record_count = round(FULL_RECORD_COUNT * scale)
        self.user_count = round(FULL_USER_COUNT * scale)
        self.chunk_count = -(-self.user_count // USERS_PER_CHUNK)
        # Accounts that signed up in the last slice. Small scales have extra ones, so that a large wave still fits.
        self.new_user_count = max(self.user_count // SLICE_COUNT, min(self.user_count // 15, 60_000))

    def generate_chunk(self, index: int) -> pa.Table:
        """Return chunk `index`, which has about 100,000 records."""
        if not 0 <= index < self.chunk_count:
            raise InvalidInputError(f"no such chunk: {index=}, {self.chunk_count=}")
        return self._generate_user_records(*self._count_chunk_records(index))

    def iterate_chunks(self) -> Iterator[pa.Table]:
        """Yield all chunks in order, while threads generate a bounded number of the next ones."""
        return map_in_threads(self.generate_chunk, range(self.chunk_count))

    def generate_users(self, user_ids: Iterable[str | int]) -> pa.Table:
        """Return the records that the chunks hold for `user_ids`, in id order."""
        ids = np.unique(np.fromiter(map(int, user_ids), np.int64))
        if len(ids) and not 1 <= ids[0] <= ids[-1] <= self.user_count:
            raise InvalidInputError(f"user_ids must be from 1 to {self.user_count}")
        first_ids = 1 + self.user_count * np.arange(self.chunk_count + 1) // self.chunk_count
        bounds = np.searchsorted(ids, first_ids)
        record_counts = np.empty_like(ids)
        for index in np.flatnonzero(np.diff(bounds)).tolist():
            rows = slice(bounds[index], bounds[index + 1])
            record_counts[rows] = self._count_chunk_records(index)[1][ids[rows] - first_ids[index]]
        return self._generate_user_records(ids, record_counts)

    def generate_held_out(self, count: int) -> pa.Table:
        """Return records for evaluation. They are dated in the last slice, and their users are in no other table."""
        return self._generate_recent_records(_EXTRA_USER_RANGE, np.arange(count))

    def generate_live(self, count: int, index: int) -> pa.Table:
        """Return live batch `index`: new records, dated in the last slice, of users that are in no chunk."""
        return self._generate_recent_records(2 * _EXTRA_USER_RANGE, ((index + 1) << 32) + np.arange(count))

    def generate_campaign(
        self, account_count: int, messages_per_account: int = 3, held_out_count: int = 2000, index: int = 0
    ) -> Campaign:
        """Return campaign `index`, sent in the last slice by the `account_count` ids that follow `user_count`.

        Its topic occurs nowhere else. All its messages are abusive; the labels have the usual noise.
        """
        account_ids = self.user_count + 1 + np.arange(account_count)
        training_count = account_count * messages_per_account
        row_indexes = np.arange(training_count + held_out_count)
        slice_times = SLICE_COUNT - 1 + row_indexes / len(row_indexes)
        table = self._create_table(account_ids[row_indexes % account_count], row_indexes, slice_times, index)
        return Campaign(_format_ids(account_ids).to_pylist(), table[:training_count], table[training_count:])

    def select_wave(self, shape: WaveShape, count: int, seed: int = 0) -> list[str]:
        """Return `count` distinct user ids.

        "new" is the newest accounts, whose records are all in the last slice; `seed` does not change it.
        "adjacent" is consecutive ids from an account of the first slice on. "uniform" is drawn from all users.
        """
        max_count = self.new_user_count if shape == "new" else self.user_count
        if not 0 <= count <= max_count:
            raise InvalidInputError(f"a wave of {shape=} has at most {max_count} accounts at this scale: {count=}")
        generator = np.random.default_rng([self._get_stream_seed(_WAVE_STREAM), seed])
        if shape == "uniform":
            indexes = generator.choice(self.user_count, count, replace=False)
        elif shape == "adjacent":
            max_start = min(self.user_count // (2 * SLICE_COUNT), self.user_count - count)
            indexes = generator.integers(max_start, endpoint=True) + np.arange(count)
        else:
            indexes = np.arange(self.user_count - count, self.user_count)
        return [str(index + 1) for index in indexes.tolist()]

    def _get_stream_seed(self, stream: int) -> int:
        return int(compute_hash(self._seed, stream))

    def _count_chunk_records(self, index: int) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """Return the chunk's user ids and their record counts, which sum to the chunk's exact share of the records."""
        start, end = (self.user_count * bound // self.chunk_count for bound in (index, index + 1))
        user_ids = np.arange(start + 1, end + 1)
        record_count = self.record_count * end // self.user_count - self.record_count * start // self.user_count
        # A Pareto tail of exponent 4/3, from square roots because they round identically on every CPU.
        roots = np.sqrt(1 - draw_uniforms(self._get_stream_seed(_COUNT_STREAM), user_ids))
        cumulative_weights = np.cumsum(np.minimum(1 / (roots * np.sqrt(roots)) - 1, _MAX_USER_WEIGHT))
        extra_counts = cumulative_weights / cumulative_weights[-1] * (record_count - len(user_ids))
        return user_ids, 1 + np.diff(extra_counts.astype(np.int64), prepend=0)

    def _generate_user_records(self, user_ids: NDArray[np.int64], record_counts: NDArray[np.int64]) -> pa.Table:
        row_user_ids = np.repeat(user_ids, record_counts)
        record_indexes = np.arange(len(row_user_ids)) - np.repeat(record_counts.cumsum() - record_counts, record_counts)
        record_ids = row_user_ids * _RECORD_ID_STRIDE + record_indexes
        sign_up_times = np.interp(
            row_user_ids - 0.5,
            [0, self.user_count - self.new_user_count, self.user_count],
            [0, SLICE_COUNT - 1, SLICE_COUNT],
        )
        # A user's first record follows the sign-up closely. The others thin out towards the end of the date range.
        draws = draw_uniforms(self._get_stream_seed(_DATE_STREAM), record_ids)
        delay_shares = np.where(record_indexes == 0, draws / 1000, np.square(np.square(draws)))
        slice_times = sign_up_times + (SLICE_COUNT - sign_up_times) * delay_shares
        return self._create_table(row_user_ids, record_ids, slice_times, NO_CAMPAIGN)

    def _generate_recent_records(self, first_user_id: int, record_ids: NDArray[np.int64]) -> pa.Table:
        user_draws = draw_uniforms(self._get_stream_seed(_EXTRA_USER_STREAM), record_ids)
        user_ids = first_user_id + (user_draws * _EXTRA_USER_RANGE).astype(np.int64)
        slice_times = SLICE_COUNT - 1 + draw_uniforms(self._get_stream_seed(_DATE_STREAM), record_ids)
        return self._create_table(user_ids, record_ids, slice_times, NO_CAMPAIGN)

    def _create_table(
        self,
        user_ids: NDArray[np.int64],
        record_ids: NDArray[np.int64],
        slice_times: NDArray[np.float64],
        campaign_index: int,
    ) -> pa.Table:
        """`slice_times` are the dates, in slices since the start of the date range."""
        seed = self._get_stream_seed(_TEXT_STREAM)
        data, offsets, labels, topics = write_messages(
            seed, user_ids, record_ids, slice_times / SLICE_COUNT, campaign_index, *create_vocabulary()
        )
        microseconds = np.minimum(
            (slice_times * SLICE_MICROSECONDS).astype(np.int64), SLICE_COUNT * SLICE_MICROSECONDS - 1
        )
        return pa.table(
            {
                "user_id": _format_ids(user_ids),
                "record_id": _format_ids(record_ids),
                "text": pa.LargeStringArray.from_buffers(len(labels), pa.py_buffer(offsets), pa.py_buffer(data)),
                **(self._split_labels(labels, topics, record_ids) if self._label_names else {"label": labels}),
                "created_at": pa.array(START_MICROSECONDS + microseconds, pa.timestamp("us", "UTC")),
            }
        )

    def _split_labels(
        self, labels: NDArray[np.int8], topics: NDArray[np.int64], record_ids: NDArray[np.int64]
    ) -> dict[str, pa.Array]:
        """The names take the topics in turn."""
        return {
            f"labels.{name}": pa.array(
                labels * (topics % len(self._label_names) == index),
                mask=draw_uniforms(self._get_stream_seed(_FIRST_LABEL_STREAM + index), record_ids)
                < UNKNOWN_LABEL_SHARE,
            )
            for index, name in enumerate(self._label_names)
        }


def _format_ids(ids: NDArray[np.int64]) -> pa.Array:
    return pa.array(ids).cast(pa.large_string())
