"""Splits the records of several requests after one validation, whose fixed cost is far above that of a record."""

from collections.abc import Iterable
from itertools import accumulate, pairwise

import pyarrow as pa

from expunge.data.kernels.columns import get_contiguous_array
from expunge.data.records.id_columns import find_rounded_parts
from expunge.data.records.rounded_ids import ROUNDED_COLUMN_REASON
from expunge.data.records.schema import ID_FIELDS, InvalidRecordError


def split_requests(table: pa.Table, row_counts: Iterable[int], has_verbatim_ids: bool) -> list[pa.Table]:
    """Return each request's part of the validated `table`. Refuse rounded ids that another request's ids hide."""
    bounds = list(accumulate(row_counts, initial=0))
    for field in ID_FIELDS if len(bounds) > 2 and not has_verbatim_ids else ():
        for row_indexes in find_rounded_parts(get_contiguous_array(table[field]), bounds):
            raise InvalidRecordError(row_indexes[0], field, ROUNDED_COLUMN_REASON)
    return [table.slice(start, end - start) for start, end in pairwise(bounds)]
