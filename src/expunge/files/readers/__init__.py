"""Streaming readers of Parquet, CSV, TSV and JSON Lines record files. Memory does not depend on a file's size."""

from expunge.files.readers.blocks import RecordBlock, RejectedRow
from expunge.files.readers.files import read_blocks, read_records
from expunge.files.record_mapping import RecordMapping

__all__ = ["RecordBlock", "RecordMapping", "RejectedRow", "read_blocks", "read_records"]
