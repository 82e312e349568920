"""The records of an import, without the rows that a gateway would refuse: a refusal would leave a partial load."""

from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from expunge.cli.erased_spellings import find_erased_rows
from expunge.cli.record_fields import apply_declared_fields
from expunge.client.sync_client import Client
from expunge.data.records.dates import UNSET_DATE_REASON, match_unset_dates
from expunge.data.records.spellings import ERASED_SPELLING_REASON
from expunge.files.readers import RecordBlock, RecordMapping, read_blocks
from expunge.files.readers.blocks import RowErrors
from expunge.files.readers.files import create_input_checks


class ImportSource:
    def __init__(self, client: Client, paths: dict[Path, Path], mapping: RecordMapping) -> None:
        self._client = client
        self.rules = client.get_ingest_rules()
        self._mapping = mapping
        # File -> the argument under which it was found.
        self.paths = paths
        self.ensemble = replace(
            apply_declared_fields(client.get_specification().ensemble, self.rules),
            user_id_pattern=self.rules.user_id_pattern,
        )
        # The first pass must end with its `check_files`.
        self.input_checks = create_input_checks(paths, self.ensemble, mapping)

    def read_blocks(self, path: Path) -> Iterator[RecordBlock]:
        return read_blocks(
            path,
            self.ensemble,
            self._mapping,
            root=self.paths[path],
            is_ingest=True,
            check_rows=self._check_rows,
            input_checks=self.input_checks,
        )

    def read_records(self) -> Iterator[pa.Table]:
        return (block.records for path in self.paths for block in self.read_blocks(path))

    def _check_rows(self, records: pa.Table) -> RowErrors:
        row_indexes = np.flatnonzero(match_unset_dates(records["created_at"]) & self.rules.has_retention)
        errors = dict.fromkeys(row_indexes.tolist(), ("created_at", UNSET_DATE_REASON))
        if self._mapping.verbatim_ids:
            return errors
        row_indexes = find_erased_rows(self._client, records["user_id"], self.ensemble.user_id_type, self.rules)
        return errors | dict.fromkeys(row_indexes.tolist(), ("user_id", ERASED_SPELLING_REASON))
