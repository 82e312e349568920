"""The decoded erasures of a control state, which a standby keeps current one key at a time."""

from collections.abc import Sequence

from msgspec import Struct, field
from msgspec.msgpack import Decoder

from expunge.catalog import Routes
from expunge.control.state.entities import ERASURE_PREFIX, ErasureRecord
from expunge.control.state.results import decode_results, parse_erasure_id
from expunge.data.tombstones.sealing import RouteCipher
from expunge.errors import InvariantError
from expunge.formats import ShardResult

_RECORD_DECODER = Decoder(ErasureRecord)


class StoredErasure(Struct, gc=False):
    # None while only results are known: a compaction of the log can move the record behind them.
    record: ErasureRecord | None = None
    routes: Routes = field(default_factory=dict)
    # By their keys in the control state.
    results: dict[str, Sequence[ShardResult]] = field(default_factory=dict)

    def get_record(self) -> ErasureRecord:
        if self.record is None:
            raise InvariantError(f"the control state has {min(self.results)} without its erasure")
        return self.record

    def get_sequence(self) -> int:
        return self.get_record().status.sequence


class StoredErasures:
    """In both methods, a `value` of None deletes `key`."""

    def __init__(self, cipher: RouteCipher) -> None:
        self._cipher = cipher
        self.by_id: dict[str, StoredErasure] = {}

    def apply_record(self, key: str, value: bytes | None) -> None:
        erasure_id = key.removeprefix(ERASURE_PREFIX)
        erasure = self._get_or_create_erasure(erasure_id)
        if value is None:
            erasure.record = None
            self._remove_if_empty(erasure_id)
            return
        old_record, erasure.record = erasure.record, _RECORD_DECODER.decode(value)
        if old_record is None or old_record.sealed_routes != erasure.record.sealed_routes:
            erasure.routes = self._cipher.open_routes(erasure.record.sealed_routes, erasure_id)

    def apply_result(self, key: str, value: bytes | None) -> None:
        erasure_id = parse_erasure_id(key)
        results = self._get_or_create_erasure(erasure_id).results
        if value is None:
            results.pop(key, None)
            self._remove_if_empty(erasure_id)
        else:
            results[key] = decode_results(key, value)

    def _get_or_create_erasure(self, erasure_id: str) -> StoredErasure:
        if (erasure := self.by_id.get(erasure_id)) is None:
            erasure = self.by_id[erasure_id] = StoredErasure()
        return erasure

    def _remove_if_empty(self, erasure_id: str) -> None:
        erasure = self.by_id[erasure_id]
        if erasure.record is None and not erasure.results:
            del self.by_id[erasure_id]
