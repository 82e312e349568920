"""Under retention, gives a correction without a date the date of the record that it corrects.

See journal/decisions/retention.md.

Stored without one, it would never expire, and it would bring an expired record back.
"""

import asyncio

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.api import ClusterStatus, CorrectionCheck, ErasureBody, RecordKey
from expunge.data.kernels.columns import get_validity
from expunge.data.records.placement import match_unset_dates
from expunge.data.records.retention_dates import (
    NO_ORIGINAL_REASON,
    ORIGINAL_COLUMNS,
    UNSET_DATE_REASON,
    find_originals,
    match_undated_corrections,
)
from expunge.data.records.schema import ID_FIELDS, InvalidRecordError, add_revision_column, get_record_schema
from expunge.protocol import GetClusterStatus, GetLedgerHead
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.erasure_requests import normalize_targets
from expunge.services.gateway.shards import ShardService
from expunge.services.gateway.user_matches import UserReader, hash_users


class CorrectionDater:
    def __init__(self, context: GatewayContext) -> None:
        self._context = context
        self._reader = UserReader(context, ShardService(context))
        self._has_retention: bool | None = None

    async def complete_dates(self, table: pa.Table, keeps_undated: bool = False) -> pa.Table:
        """Return the validated `table` with the dates of its corrections, or raise InvalidRecordError.

        With `keeps_undated`, a correction without an original stays undated, as it was in the cluster that exported it.
        """
        unset_rows, is_undated_correction = np.flatnonzero(match_unset_dates(table)), match_undated_corrections(table)
        if not (len(unset_rows) or is_undated_correction.any()) or not await self._fetch_has_retention():
            return table
        if len(unset_rows):
            raise InvalidRecordError(int(unset_rows[0]), "created_at", UNSET_DATE_REASON)
        other_records = table.select(ORIGINAL_COLUMNS).filter(~is_undated_correction)
        dates, is_unknown = await self._fetch_original_dates(table.filter(is_undated_correction), other_records)
        if not keeps_undated and len(unknown_rows := np.flatnonzero(is_undated_correction)[is_unknown]):
            raise InvalidRecordError(int(unknown_rows[0]), "created_at", NO_ORIGINAL_REASON)
        column = pc.replace_with_mask(table["created_at"].combine_chunks(), is_undated_correction, dates)
        return table.set_column(table.schema.get_field_index("created_at"), "created_at", column)

    async def check_corrections(self, keys: tuple[RecordKey, ...]) -> CorrectionCheck:
        """Return the `keys` for which `complete_dates` would refuse an undated correction. This stores nothing."""
        has_retention = await self._fetch_has_retention()
        if not (has_retention and keys):
            return CorrectionCheck(has_retention, [])
        ensemble = self._context.ensemble
        ids = normalize_targets(ErasureBody(records=keys, verbatim_ids=True), ensemble, received_time=0)
        rows = [dict(zip(ID_FIELDS, key, strict=True)) for key in zip(ids.user_ids, ids.record_ids, strict=True)]
        corrections = add_revision_column(pa.Table.from_pylist(rows, get_record_schema(ensemble)))
        _, is_unknown = await self._fetch_original_dates(corrections, corrections[:0])
        return CorrectionCheck(has_retention, np.flatnonzero(is_unknown).tolist())

    async def _fetch_original_dates(
        self, corrections: pa.Table, other_records: pa.Table
    ) -> tuple[pa.Array, np.ndarray]:
        """Return the date of each corrected record, and whether it is neither stored, in `other_records` nor erased."""
        context = self._context
        ensemble = await context.fetch_ensemble()
        users = await asyncio.to_thread(hash_users, corrections["user_id"].to_pylist(), context, ensemble)
        stored_tables = await self._reader.read_records(users, ORIGINAL_COLUMNS)
        originals = await asyncio.to_thread(find_originals, corrections, [*stored_tables, other_records])
        is_unknown = ~get_validity(originals["revision_first"])
        if is_unknown.any():
            # The correction of an erased record is suppressed, as in any cluster.
            head = await context.leader.call(GetLedgerHead())
            tombstones = await context.tombstones.load_index(head)
            user_hashes = users.hashes[users.request_indexes]
            is_unknown[
                tombstones.match_records(user_hashes, corrections["record_id"].combine_chunks(), head.sequence).rows
            ] = False
        return originals["created_at_first"].combine_chunks(), is_unknown

    async def _fetch_has_retention(self) -> bool:
        """The cutoff of a setting that was removed still applies. Another setting needs a restart."""
        if self._context.settings.config.retention.max_age_days is not None:
            return True
        if self._has_retention is None:
            status = msgspec.json.decode(await self._context.leader.call(GetClusterStatus(None)), type=ClusterStatus)
            self._has_retention = status.retention is not None
        return self._has_retention
