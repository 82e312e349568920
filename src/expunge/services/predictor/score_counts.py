"""The score histogram and the flag count of each output of each ensemble, in a table that a node's processes share."""

from collections.abc import Iterator
from itertools import accumulate

import numpy as np
from prometheus_client.core import CounterMetricFamily, HistogramMetricFamily, Metric

from expunge.catalog import MAX_ENSEMBLE_COUNT
from expunge.config import MAX_LABEL_COUNT
from expunge.models.base import Array
from expunge.models.kernels.decisions import COUNTER_COUNT, FLAG_COLUMN, SCORE_BOUNDS, SUM_COLUMN

# A deleted ensemble keeps its block until later ones need it.
_BLOCK_COUNT = 2 * MAX_ENSEMBLE_COUNT
# The counters of one ensemble in one process. An unused output has an empty name.
_BLOCK_TYPE = np.dtype(
    [("ensemble", "S64"), ("outputs", "S64", MAX_LABEL_COUNT), ("counters", "f8", (MAX_LABEL_COUNT, COUNTER_COUNT))]
)
PROCESS_BYTES = _BLOCK_COUNT * _BLOCK_TYPE.itemsize


class ScoreCounts:
    """Writes the blocks of `process_index` in `memory`, and reads those of all processes."""

    def __init__(self, memory: memoryview, process_index: int) -> None:
        self._table = np.frombuffer(memory, _BLOCK_TYPE).reshape(-1, _BLOCK_COUNT)
        self._blocks = self._table[process_index]
        self._blocks["ensemble"] = b""
        # By ensemble name, least recently used first: its block's index, its output names and its counters.
        self._ensembles: dict[str, tuple[int, tuple[str, ...], Array]] = {}

    def get_counters(self, ensemble_name: str, output_names: tuple[str, ...]) -> Array:
        """Return the argument `counters` of `decide_labels`."""
        entry = self._ensembles.pop(ensemble_name, None)
        if entry is None or entry[1] != output_names:
            if entry is None and len(self._ensembles) == _BLOCK_COUNT:
                entry = self._ensembles.pop(next(iter(self._ensembles)))
            index = len(self._ensembles) if entry is None else entry[0]
            names = [*output_names, *[""] * (MAX_LABEL_COUNT - len(output_names))]
            self._blocks[index] = ensemble_name, names, 0
            entry = index, output_names, self._blocks["counters"][index]
        self._ensembles[ensemble_name] = entry
        return entry[2]

    def collect_metrics(self, prefix: str) -> Iterator[Metric]:
        labels = ["process", "ensemble", "label"]
        scores = HistogramMetricFamily(prefix + "score", "The scores of each ensemble and label.", labels=labels)
        flags = CounterMetricFamily(prefix + "flagged", "Scores that reached their label's threshold.", labels=labels)
        for process_index, block_index in np.argwhere(self._table["ensemble"] != b"").tolist():
            block = self._table[process_index, block_index]
            for name, counters in zip(block["outputs"].tolist(), block["counters"].tolist(), strict=True):
                if name:
                    values = [str(process_index), block["ensemble"].decode(), name.decode()]
                    buckets = zip([*map(str, SCORE_BOUNDS), "+Inf"], accumulate(counters), strict=False)
                    scores.add_metric(values, list(buckets), counters[SUM_COLUMN])
                    flags.add_metric(values, counters[FLAG_COLUMN])
        yield from (scores, flags)
