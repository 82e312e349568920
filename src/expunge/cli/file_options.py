"""The column- and label-mapping flags of every command that reads a record file."""

from dataclasses import dataclass

from cyclopts import Parameter

from expunge.files.record_mapping import RecordMapping


@Parameter(name="*", group="File options")
@dataclass(frozen=True, kw_only=True)
class FileOptions(RecordMapping):
    """Pass an instance as the `mapping` of `expunge.files.readers.read_records`."""
