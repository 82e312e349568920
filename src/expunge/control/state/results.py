"""The keys of the control state that hold the results of erasures.

The results that one commit adds to one erasure are one value, a *part*. A recovery and cluster version 1 give each
result a key of its own. An erasure may have keys of both kinds, so an upgrade converts nothing.
"""

import itertools
from collections import defaultdict
from collections.abc import Mapping, Sequence
from operator import attrgetter

from msgspec.msgpack import Decoder

from expunge.control.state.entities import RESULT_PREFIX, Erasure, ResultTotal, get_result_key
from expunge.control.state.shard_table import ShardTable
from expunge.control.state.write_batch import WriteBatch
from expunge.formats import ShardResult

RESULT_PART_PREFIX = "results/"
RESULT_PREFIXES = (RESULT_PREFIX, RESULT_PART_PREFIX)
RESULT_PART_CLUSTER_VERSION = 2

_MATCH_COUNT_BYTES = 4
_RESULT_DECODER = Decoder(ShardResult)
_PART_DECODER = Decoder(list[ShardResult])


def parse_erasure_id(key: str) -> str:
    """`key` starts with one of RESULT_PREFIXES."""
    return key.partition("/")[2].rpartition("/")[0]


def decode_results(key: str, value: bytes) -> Sequence[ShardResult]:
    return _PART_DECODER.decode(value) if key.startswith(RESULT_PART_PREFIX) else (_RESULT_DECODER.decode(value),)


def merge_results(values: Mapping[str, Sequence[ShardResult]]) -> list[ShardResult]:
    """Return one result for each shard. `values` has the decoded keys of one erasure, in any order."""
    part_keys = sorted(key for key in values if key.startswith(RESULT_PART_PREFIX))
    keys = [*(key for key in values if key.startswith(RESULT_PREFIX)), *part_keys]
    return list({result.shard_index: result for key in keys for result in values[key]}.values())


def load_results(stored: Mapping[str, bytes]) -> dict[str, list[ShardResult]]:
    """Return the results of a whole control state, by erasure id."""
    values: defaultdict[str, dict[str, Sequence[ShardResult]]] = defaultdict(dict)
    for key, value in stored.items():
        if key.startswith(RESULT_PREFIXES):
            values[parse_erasure_id(key)][key] = decode_results(key, value)
    return {erasure_id: merge_results(items) for erasure_id, items in values.items()}


def update_totals(erasure: Erasure) -> dict[int, ResultTotal]:
    """Add the results that `erasure.result_totals` lack, and return them."""
    totals = erasure.result_totals
    new_results = erasure.results[sum(total.result_count for total in totals.values()) :]
    for ensemble_id, group in itertools.groupby(new_results, attrgetter("ensemble_id")):
        total, results = totals.setdefault(ensemble_id, ResultTotal()), list(group)
        total.result_count += len(results)
        total.record_count += sum(map(attrgetter("matched_records"), results))
        total.id_count += sum(map(len, map(attrgetter("match_counts"), results))) // _MATCH_COUNT_BYTES
        total.unmatched_count += sum(map(attrgetter("unmatched_count"), results))
    return totals


class ResultWriter:
    """Keeps the stored results equal to `Erasure.results`. Call `finish_iteration` before each commit."""

    def __init__(self, write_batch: WriteBatch, shards: ShardTable) -> None:
        self._write_batch = write_batch
        self._shards = shards
        # The parts that are in the write batch.
        self._open_parts: dict[Erasure, list[ShardResult]] = {}

    def append_result(self, erasure: Erasure, result: ShardResult) -> None:
        erasure.results.append(result)
        if (part := self._open_parts.get(erasure)) is not None:
            part.append(result)
        elif self._shards.catalog.cluster_version >= RESULT_PART_CLUSTER_VERSION:
            part = self._open_parts[erasure] = [result]
            self._save_value(erasure, _create_part_key(erasure), part)
        else:
            self._save_value(erasure, get_result_key(result), result)

    def save_changed_result(self, erasure: Erasure, result: ShardResult) -> None:
        """`result` has replaced its shard's element of `erasure.results`, which had the same counts."""
        if (key := get_result_key(result)) in erasure.result_keys:
            self._write_batch.save(key, result)
        else:
            self._rewrite_results(erasure)

    def delete_result(self, erasure: Erasure, result: ShardResult) -> None:
        """`result` has been removed from `erasure.results`."""
        erasure.result_totals.clear()
        if (key := get_result_key(result)) in erasure.result_keys:
            del erasure.result_keys[key]
            self._write_batch.save(key, None)
        else:
            self._rewrite_results(erasure)

    def delete_results(self, erasure: Erasure) -> None:
        """Delete every stored result of `erasure`. `erasure.results` stays."""
        self._open_parts.pop(erasure, None)
        for key in erasure.result_keys:
            self._write_batch.save(key, None)
        erasure.result_keys = {}

    def finish_iteration(self) -> None:
        for erasure, part in self._open_parts.items():
            if len(part) > 1:  # They are in the processor's cache now, unlike at the erasure's report.
                update_totals(erasure)
        self._open_parts.clear()

    def _rewrite_results(self, erasure: Erasure) -> None:
        self.delete_results(erasure)
        results, erasure.results = erasure.results, []
        for result in results:
            self.append_result(erasure, result)

    def _save_value(self, erasure: Erasure, key: str, value: object) -> None:
        erasure.result_keys[key] = None
        self._write_batch.save(key, value)


def _create_part_key(erasure: Erasure) -> str:
    number = len(erasure.result_keys)  # It is a used number only after a deletion.
    while (key := f"{RESULT_PART_PREFIX}{erasure.record.status.id}/{number:05x}") in erasure.result_keys:
        number += 1
    return key
