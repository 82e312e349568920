"""The checks that need all blocks of all files of an input, so that their result does not depend on how it is split."""

import threading
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

import pyarrow as pa

from expunge.data.records.column_types import UuidLayoutError, UuidOrderCheck
from expunge.data.records.id_columns import find_double_candidates, find_rounded_ids, find_zero_padded_ids
from expunge.data.records.rounded_ids import ROUNDED_COLUMN_REASON
from expunge.data.records.schema import ID_FIELDS
from expunge.errors import InvalidInputError
from expunge.files.readers.id_scans import IdScan
from expunge.files.readers.rounded_columns import SuspectIds

# For a spreadsheet, and for a conversion to doubles.
_SUSPECT_FINDERS = (find_zero_padded_ids, find_double_candidates)


@dataclass
class FileChecks:
    """The evidence of one file. The threads that read its blocks add to it."""

    # Id field -> the check that the file shares with the other files of its writer.
    uuid_checks: dict[str, UuidOrderCheck]
    # Id field and index in _SUSPECT_FINDERS -> its sample.
    suspect_ids: dict[tuple[str, int], SuspectIds] = field(default_factory=lambda: defaultdict(SuspectIds))
    _lock: threading.Lock = field(default_factory=threading.Lock)

    def add_ids(self, id_columns: pa.Table) -> None:
        for name in id_columns.column_names:
            column = id_columns[name].combine_chunks()
            for index, find_suspects in enumerate(_SUSPECT_FINDERS):
                ids = SuspectIds.from_ids(column, find_suspects)
                with self._lock:
                    self.suspect_ids[name, index].add_evidence(ids)

    def add_evidence(self, other: Self) -> None:
        """Add the ids of `other`, all of whose blocks have been read."""
        with self._lock:
            for key, ids in other.suspect_ids.items():
                self.suspect_ids[key].add_evidence(ids)

    def check_columns(self) -> None:
        """After the last block, raise InvalidInputError if an id column is rounded."""
        for (name, _), ids in self.suspect_ids.items():
            if not ids.has_exact_id and find_rounded_ids(pa.array(ids.sample_ids, pa.large_string())):
                raise InvalidInputError(f"field {name}: {ROUNDED_COLUMN_REASON}")


class InputChecks:
    """Pass it to `read_blocks` for each file, and then call `check_files`."""

    def __init__(self, id_scan: IdScan | None = None) -> None:
        # Of all files, if there are several.
        self.id_scan = id_scan
        # The evidence of all finished files. Keeping it for each file would make memory grow with the file count.
        self.total = FileChecks({})
        # File -> the key of its `_uuid_checks`.
        self._writer_paths: dict[Path, Path] = {}
        self._uuid_checks: dict[Path, dict[str, UuidOrderCheck]] = defaultdict(
            lambda: {name: UuidOrderCheck() for name in ID_FIELDS}
        )

    def add_file(self, path: Path, root: Path) -> FileChecks:
        """`root` is the argument under which `path` was found. A shell expands `job/*` to the parts of one writer."""
        writer_path = root.parent if root.name.startswith("part-") or "=" in root.name else root
        self._writer_paths[path] = writer_path
        return FileChecks(self._uuid_checks[writer_path])

    def check_files(self) -> None:
        """Raise InvalidInputError for a fault that only all files together show."""
        for path, writer_path in self._writer_paths.items():
            for name, uuid_check in self._uuid_checks[writer_path].items():
                try:
                    uuid_check.check_order()
                except UuidLayoutError as error:
                    raise InvalidInputError(f"{path}: field {name}: {error}") from None
        try:
            self.total.check_columns()
        except InvalidInputError as error:
            raise InvalidInputError(f"{next(iter(self._writer_paths))} and the other files: {error}") from None
