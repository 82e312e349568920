"""The records of an import, without the rows that a gateway would refuse under retention.

The first pass must find those rows, because a refused request would leave a partial load. A gateway looks for the
original of an undated correction only in its cluster and in the same request, so this module also looks in all files.
"""

from collections.abc import Iterator
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.api import MAX_INGEST_RECORDS, RecordKey
from expunge.client.sync_client import Client
from expunge.config import EnsembleConfig
from expunge.data.records.arrow_records import VERBATIM_METADATA
from expunge.data.records.placement import match_unset_dates
from expunge.data.records.retention_dates import (
    KEEP_UNDATED_METADATA,
    NO_ORIGINAL_REASON,
    ORIGINAL_COLUMNS,
    UNSET_DATE_REASON,
    find_originals,
    match_undated_corrections,
)
from expunge.data.records.schema import ID_FIELDS, TIMESTAMP_TYPE, add_revision_column
from expunge.errors import RequestTooLargeError
from expunge.files.readers import RecordBlock, RecordMapping, read_blocks
from expunge.files.readers.blocks import RowErrors
from expunge.files.readers.exports import is_parquet_export
from expunge.files.readers.files import create_input_checks


class ImportSource:
    """Pass every block of `read_blocks` to `check_corrections`, and then call `search_originals`, before sending."""

    def __init__(
        self,
        client: Client,
        paths: dict[Path, Path],
        ensemble: EnsembleConfig,
        mapping: RecordMapping,
        keeps_undated: bool,
    ) -> None:
        # File -> the argument under which it was found.
        self.paths = paths
        self.ensemble = ensemble
        # The first pass must end with its `check_files`.
        self.input_checks = create_input_checks(paths, ensemble, mapping)
        self._client = client
        self._mapping = mapping
        self._has_retention: bool | None = None
        # The files whose corrections may stay undated.
        self._export_paths = {path for path in paths if keeps_undated or is_parquet_export(path)}
        # Undated corrections whose original has not been found.
        self._unknown_keys: set[RecordKey] = set()
        # Those of them that are in a file outside `_export_paths`.
        self._required_keys: set[RecordKey] = set()
        # The corrections that a text export has marked as undated.
        self._undated_keys: set[RecordKey] = set()
        self._refuses_unknown_keys = False
        # Undated correction -> the date of its original, in microseconds, if only the files have that original.
        self._original_dates: dict[RecordKey, int | None] = {}

    def read_blocks(self, path: Path) -> Iterator[RecordBlock]:
        check_rows = partial(self._check_rows, path)
        return read_blocks(
            path,
            self.ensemble,
            self._mapping,
            root=self.paths[path],
            refuses_future_dates=True,
            check_rows=check_rows,
            input_checks=self.input_checks,
        )

    def check_corrections(self, path: Path, block: RecordBlock) -> None:
        """Ask the cluster for the originals of the undated corrections in `block`, which is from `path`."""
        if self._refuses_unknown_keys:
            return
        records = block.records
        if block.undated_records is not None:
            self._undated_keys.update(_list_keys(block.undated_records))
        is_correction = match_undated_corrections(records)
        if is_correction.any() and self._fetch_has_retention():
            keys = _list_keys(records.filter(is_correction))
            for start in range(0, len(keys), MAX_INGEST_RECORDS):
                unknown_keys = self._fetch_unknown_keys(keys[start : start + MAX_INGEST_RECORDS])
                self._unknown_keys.update(unknown_keys)
                if path not in self._export_paths:
                    self._required_keys.update(unknown_keys)

    def search_originals(self) -> bool:
        """Search the files for the originals that the cluster lacks. Return whether all required ones were found.

        From now on, `read_blocks` rejects the corrections of the others.
        """
        if not self._unknown_keys:
            return True
        tables = []
        for records in self.read_records():
            records = add_revision_column(records).select(ORIGINAL_COLUMNS).filter(~match_undated_corrections(records))
            tables.append(records.filter(np.array([key in self._unknown_keys for key in _list_keys(records)], bool)))
        if len(originals := pa.concat_tables(tables)):
            dates = find_originals(originals, [originals])["created_at_first"].cast(pa.int64())
            self._original_dates = dict(zip(_list_keys(originals), dates.to_pylist(), strict=True))
        self._original_dates = dict.fromkeys(self._unknown_keys & self._undated_keys) | self._original_dates
        self._unknown_keys.difference_update(self._original_dates)
        self._refuses_unknown_keys = not self._unknown_keys.isdisjoint(self._required_keys)
        return not self._refuses_unknown_keys

    def read_records(self) -> Iterator[pa.Table]:
        return (block.records for path in self.paths for block in self.read_blocks(path))

    def read_request_tables(self, *, keeps_undated: bool) -> Iterator[pa.Table]:
        """Yield the records that are sent with KEEP_UNDATED_METADATA if `keeps_undated`, or else all others.

        The former are the exports, and the corrections that take their date from a record in the files.
        """
        # The ids are checked. A gateway sees other groups of rows, and must not refuse one after a partial load.
        metadata = VERBATIM_METADATA | (KEEP_UNDATED_METADATA if keeps_undated else {})
        for path in self.paths:
            is_export = path in self._export_paths
            has_both_kinds = bool(self._original_dates) and not is_export
            for block in self.read_blocks(path) if has_both_kinds or is_export == keeps_undated else ():
                records, has_original = self._fill_original_dates(block.records)
                records = records.filter(has_original == keeps_undated) if has_both_kinds else records
                yield records.replace_schema_metadata(metadata)

    def _fill_original_dates(self, records: pa.Table) -> tuple[pa.Table, np.ndarray]:
        """Return `records` with the dates of the originals in the files, and the mask of the rows that have one."""
        if not self._original_dates:
            return records, np.zeros(len(records), bool)
        has_original = match_undated_corrections(records)
        keys = _list_keys(records.filter(has_original))
        has_original[has_original.copy()] = [key in self._original_dates for key in keys]
        dates = pa.array([self._original_dates[key] for key in keys if key in self._original_dates], TIMESTAMP_TYPE)
        column = pc.replace_with_mask(records["created_at"].combine_chunks(), pa.array(has_original), dates)
        return records.set_column(records.schema.get_field_index("created_at"), "created_at", column), has_original

    def _check_rows(self, path: Path, records: pa.Table) -> RowErrors:
        errors: RowErrors = {}
        if len(row_indexes := np.flatnonzero(match_unset_dates(records))) and self._fetch_has_retention():
            errors = dict.fromkeys(row_indexes.tolist(), ("created_at", UNSET_DATE_REASON))
        if self._refuses_unknown_keys and path not in self._export_paths:
            row_indexes = np.flatnonzero(match_undated_corrections(records))
            for row_index, key in zip(row_indexes.tolist(), _list_keys(records.take(row_indexes)), strict=True):
                if key in self._unknown_keys:
                    errors[row_index] = ("created_at", NO_ORIGINAL_REASON)
        return errors

    def _fetch_has_retention(self) -> bool:
        if self._has_retention is None:
            self._has_retention = self._client.check_corrections([]).has_retention
        return self._has_retention

    def _fetch_unknown_keys(self, keys: list[RecordKey]) -> list[RecordKey]:
        try:
            return [keys[index] for index in self._client.check_corrections(keys).missing_indexes]
        except RequestTooLargeError:
            if (middle_index := len(keys) // 2) == 0:
                raise
            return self._fetch_unknown_keys(keys[:middle_index]) + self._fetch_unknown_keys(keys[middle_index:])


def _list_keys(records: pa.Table) -> list[RecordKey]:
    return list(map(RecordKey, *(records[field].to_pylist() for field in ID_FIELDS)))
