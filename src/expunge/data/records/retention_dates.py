"""The rules for dates under retention, which a gateway applies to each request, and `import` before it sends any."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from expunge.data.kernels.columns import get_validity
from expunge.data.records.schema import add_revision_column, get_revisions

UNSET_DATE_REASON = "is before 1970-01-02, as an unset date is, so the age of the record is unknown; leave it out"
NO_ORIGINAL_REASON = (
    "is required under retention, because the revision is above 0 and no stored record has this record_id;"
    " the corrected record may have expired. To load an export's undated records, give `import --keep-undated`"
)
# The schema metadata of an Arrow stream or of an export in which a correction without a date is known to have none.
KEEP_UNDATED_METADATA = {b"keep_undated": b"true"}
# A text export repeats the `record_id` of such a correction here, so that no other record matches it.
UNDATED_COLUMN = "undated_record_id"
_KEY_COLUMNS = ["user_id", "record_id"]
ORIGINAL_COLUMNS = [*_KEY_COLUMNS, "created_at", "revision"]


def match_undated_corrections(table: pa.Table) -> np.ndarray:
    mask: np.ndarray = (get_revisions(table) > 0) & ~get_validity(table["created_at"])
    return mask


def find_originals(corrections: pa.Table, tables: list[pa.Table]) -> pa.Table:
    """Return for each of `corrections` the highest revision of its record in `tables` and its date, or two nulls."""
    schema = corrections.select(ORIGINAL_COLUMNS).schema
    records = pa.concat_tables(add_revision_column(table).select(ORIGINAL_COLUMNS).cast(schema) for table in tables)
    records = records.sort_by([("revision", "descending"), ("created_at", "ascending")])
    options = pc.ScalarAggregateOptions(skip_nulls=False)
    originals = records.group_by(_KEY_COLUMNS, use_threads=False).aggregate(
        [("revision", "first", options), ("created_at", "first", options)]
    )
    keys = corrections.select(_KEY_COLUMNS).append_column("row_index", pa.array(np.arange(len(corrections))))
    return keys.join(originals, _KEY_COLUMNS).sort_by("row_index")
