"""The records, messages and erased users of a run, and the client's own account of what must remain."""

from collections.abc import Iterable, Iterator

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from benchmarks.harness.profiles import Profile
from expunge.data.kernels.parallel import map_in_threads
from expunge.files.synthetic import SyntheticData

MAX_INDIVIDUAL_ERASURES = 20_000


def select_waves(synthetic: SyntheticData, profile: Profile) -> dict[str, list[str]]:
    """Return the user ids of each shape. The uniform wave avoids the others, since a repeated erasure costs nothing."""
    waves = {shape: synthetic.select_wave(shape, profile.wave_size) for shape in profile.shapes if shape != "uniform"}
    if "uniform" in profile.shapes:
        excluded_ids = set().union(*waves.values())
        candidates = synthetic.select_wave("uniform", profile.wave_size + len(excluded_ids))
        waves["uniform"] = [user_id for user_id in candidates if user_id not in excluded_ids][: profile.wave_size]
    return waves


class Dataset:
    def __init__(self, profile: Profile) -> None:
        self.synthetic = SyntheticData(profile.scale, profile.seed)
        self.waves = select_waves(self.synthetic, profile)
        held_out = self.synthetic.generate_held_out(profile.message_count)
        self.messages: list[str] = held_out["text"].to_pylist()
        self.labels: np.ndarray = held_out["label"].to_numpy()
        self.erased_user_ids: set[str] = set()
        self._user_stride = profile.user_stride
        self._live_batch_sizes: list[int] = []
        user_count = self.synthetic.user_count // profile.user_stride
        indexes = np.random.default_rng(profile.seed).choice(
            user_count, min(user_count // 10, MAX_INDIVIDUAL_ERASURES), replace=False
        )
        wave_user_ids = set().union(*self.waves.values())
        user_ids = map(str, ((indexes + 1) * profile.user_stride).tolist())
        self.individual_user_ids = (user_id for user_id in user_ids if user_id not in wave_user_ids)

    def iterate_initial_records(self, driver_index: int = 0, driver_count: int = 1) -> Iterator[pa.Table]:
        """Yield the share of one driver."""
        if self._user_stride == 1:
            chunk_indexes = range(driver_index, self.synthetic.chunk_count, driver_count)
            yield from map_in_threads(self.synthetic.generate_chunk, chunk_indexes)
            return
        user_ids = {*map(str, range(self._user_stride, self.synthetic.user_count + 1, self._user_stride))}
        table = self.synthetic.generate_users(user_ids.union(*self.waves.values()))
        yield from (pa.Table.from_batches([batch]) for batch in table.to_batches(100_000)[driver_index::driver_count])

    def create_live_body(self, record_count: int) -> bytes:
        """Return the body of the next live ingest request. The caller must send it until it is accepted."""
        table = self.synthetic.generate_live(record_count, len(self._live_batch_sizes))
        self._live_batch_sizes.append(record_count)
        return msgspec.json.encode({"records": table.to_pylist()})

    def count_remaining_records(self, initial_record_count: int) -> int:
        erased_count = self.synthetic.generate_users(self.erased_user_ids).num_rows
        return initial_record_count + sum(self._live_batch_sizes) - erased_count

    def generate_remaining_records(self) -> pa.Table:
        live_tables = [self.synthetic.generate_live(size, index) for index, size in enumerate(self._live_batch_sizes)]
        table = pa.concat_tables([*self.iterate_initial_records(), *live_tables])
        return table.filter(pc.invert(match_users(table, self.erased_user_ids)))


def match_users(table: pa.Table, user_ids: Iterable[str]) -> pa.ChunkedArray:
    """Return whether each row of `table` belongs to one of `user_ids`."""
    return pc.is_in(table["user_id"], pa.array(user_ids, pa.large_string()))
