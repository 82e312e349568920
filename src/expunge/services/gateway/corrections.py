"""Under retention, gives a correction without a date the date of the record that it corrects (journal/retention.md).

Stored without one, it would never expire, and it would bring an expired record back.
"""

import asyncio

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.api import ClusterStatus
from expunge.data.columns import get_validity
from expunge.data.placement import create_expired_mask
from expunge.data.records import InvalidRecordError, add_revision_column, get_revisions
from expunge.protocol import GetClusterStatus, GetLedgerHead
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.shards import ShardService
from expunge.services.gateway.user_matches import UserReader, hash_users

# Tools write an unset date as 0001-01-01, 1753-01-01, 1899-12-30, or Unix time 0 in any time zone.
_FIRST_REAL_DAY = 1
_UNSET_DATE_REASON = "is before 1970-01-02, as an unset date is, so the record would expire at once; leave it out"
_NO_ORIGINAL_REASON = (
    "is required under retention, because the revision is above 0 and no stored record has this record_id;"
    " the corrected record may have expired"
)
_KEY_COLUMNS = ["user_id", "record_id"]
_COLUMNS = [*_KEY_COLUMNS, "created_at", "revision"]


class CorrectionDater:
    def __init__(self, context: GatewayContext) -> None:
        self._context = context
        self._reader = UserReader(context, ShardService(context))
        self._has_retention: bool | None = None

    async def complete_dates(self, table: pa.Table) -> pa.Table:
        """Return the validated `table` with the dates of its corrections, or raise InvalidRecordError."""
        unset_rows = np.flatnonzero(create_expired_mask(table, _FIRST_REAL_DAY))
        is_undated_correction = (get_revisions(table) > 0) & ~get_validity(table["created_at"])
        if not (len(unset_rows) or is_undated_correction.any()) or not await self._fetch_has_retention():
            return table
        if len(unset_rows):
            raise InvalidRecordError(int(unset_rows[0]), "created_at", _UNSET_DATE_REASON)
        context, corrections = self._context, table.filter(is_undated_correction)
        ensemble = await context.fetch_ensemble()
        users = await asyncio.to_thread(hash_users, corrections["user_id"].to_pylist(), context, ensemble)
        stored_tables = await self._reader.read_records(users, _COLUMNS)
        tables = [*stored_tables, table.select(_COLUMNS).filter(~is_undated_correction)]
        originals = await asyncio.to_thread(_find_originals, corrections, tables)
        is_unknown = ~get_validity(originals["revision_first"])
        if is_unknown.any():
            # The correction of an erased record is suppressed, as in any cluster.
            head = await context.leader.call(GetLedgerHead())
            tombstones = await context.tombstones.load_index(head)
            user_hashes = users.hashes[users.request_indexes]
            is_unknown[
                tombstones.match_records(user_hashes, corrections["record_id"].combine_chunks(), head.sequence).rows
            ] = False
        if len(unknown_rows := np.flatnonzero(is_undated_correction)[is_unknown]):
            raise InvalidRecordError(int(unknown_rows[0]), "created_at", _NO_ORIGINAL_REASON)
        dates = originals["created_at_first"].combine_chunks()
        column = pc.replace_with_mask(table["created_at"].combine_chunks(), is_undated_correction, dates)
        return table.set_column(table.schema.get_field_index("created_at"), "created_at", column)

    async def _fetch_has_retention(self) -> bool:
        """The cutoff of a setting that was removed still applies. Another setting needs a restart."""
        if self._context.settings.config.retention.max_age_days is not None:
            return True
        if self._has_retention is None:
            status = msgspec.json.decode(await self._context.leader.call(GetClusterStatus(None)), type=ClusterStatus)
            self._has_retention = status.retention is not None
        return self._has_retention


def _find_originals(corrections: pa.Table, tables: list[pa.Table]) -> pa.Table:
    """Return for each of `corrections` the highest revision of its record in `tables` and its date, or two nulls."""
    schema = corrections.select(_COLUMNS).schema
    records = pa.concat_tables(add_revision_column(table).select(_COLUMNS).cast(schema) for table in tables)
    records = records.sort_by([("revision", "descending"), ("created_at", "ascending")])
    options = pc.ScalarAggregateOptions(skip_nulls=False)
    originals = records.group_by(_KEY_COLUMNS, use_threads=False).aggregate(
        [("revision", "first", options), ("created_at", "first", options)]
    )
    keys = corrections.select(_KEY_COLUMNS).append_column("row_index", pa.array(np.arange(len(corrections))))
    return keys.join(originals, _KEY_COLUMNS).sort_by("row_index")
