"""The keys of the control state that hold the results of erasures.

The results that one commit adds to one erasure are one value, a *part*. A recovery and cluster version 1 give each
result a key of its own. An erasure may have keys of both kinds, so an upgrade converts nothing.
"""

import itertools
from collections import defaultdict
from collections.abc import Mapping, Sequence

from msgspec.msgpack import Decoder

from expunge.control.state.entities import RESULT_PREFIX, Erasure, get_result_key
from expunge.control.state.write_batch import WriteBatch
from expunge.formats import ShardResult

RESULT_PART_PREFIX = "results/"
RESULT_PREFIXES = (RESULT_PREFIX, RESULT_PART_PREFIX)
RESULT_PART_CLUSTER_VERSION = 2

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


class ResultWriter:
    """Keeps the stored results equal to `Erasure.results`. Call `finish_iteration` before each commit."""

    def __init__(self, write_batch: WriteBatch) -> None:
        self._write_batch = write_batch
        self._unsaved_results: defaultdict[Erasure, list[ShardResult]] = defaultdict(list)

    def append_result(self, erasure: Erasure, result: ShardResult) -> None:
        erasure.results.append(result)
        self._unsaved_results[erasure].append(result)

    def save_changed_result(self, erasure: Erasure, result: ShardResult) -> None:
        """`result` has replaced its shard's element of `erasure.results`."""
        if (key := get_result_key(result)) in erasure.result_keys:
            self._write_batch.save(key, result)
        else:
            self._rewrite_results(erasure)

    def delete_result(self, erasure: Erasure, result: ShardResult) -> None:
        """`result` has been removed from `erasure.results`."""
        if (key := get_result_key(result)) in erasure.result_keys:
            del erasure.result_keys[key]
            self._write_batch.save(key, None)
        else:
            self._rewrite_results(erasure)

    def delete_results(self, erasure: Erasure) -> None:
        """Delete every stored result of `erasure`. `erasure.results` stays."""
        self._unsaved_results.pop(erasure, None)
        for key in erasure.result_keys:
            self._write_batch.save(key, None)
        erasure.result_keys = {}

    def _rewrite_results(self, erasure: Erasure) -> None:
        self.delete_results(erasure)
        if erasure.results:
            self._unsaved_results[erasure] = erasure.results.copy()

    def finish_iteration(self, cluster_version: int) -> None:
        for erasure, results in self._unsaved_results.items():
            values: Mapping[str, object]
            if cluster_version >= RESULT_PART_CLUSTER_VERSION:
                values = {_create_part_key(erasure): results}
            else:
                values = {get_result_key(result): result for result in results}
            for key, value in values.items():
                erasure.result_keys[key] = None
                self._write_batch.save(key, value)
        self._unsaved_results.clear()


def _create_part_key(erasure: Erasure) -> str:
    numbers = itertools.count(len(erasure.result_keys))  # It is lower than a used number only after a deletion.
    keys = (f"{RESULT_PART_PREFIX}{erasure.record.status.id}/{number:05x}" for number in numbers)
    return next(key for key in keys if key not in erasure.result_keys)
