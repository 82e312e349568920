"""Passes the same records through each entry point of a cluster, without processes."""

import json

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from expunge.client.bodies import encode_record_chunks
from expunge.config import EnsembleConfig
from expunge.data.records.arrow_records import VERBATIM_METADATA, decode_arrow_records
from expunge.data.records.json_records import decode_json_records
from expunge.files.readers import RecordMapping, read_records
from tests.support.arrow_streams import encode_stream

FILE_FORMATS = ["csv", "jsonl", "parquet"]
REQUEST_FORMATS = ["json", "arrow", "sdk"]
ENTRY_POINTS = [*FILE_FORMATS, *REQUEST_FORMATS]


def decode_records(entry_point, records, directory, verbatim_ids=False, ensemble=None):
    """Return the validated table of `records`, or raise InvalidInputError."""
    ensemble = ensemble or EnsembleConfig()
    if entry_point == "json":
        return decode_json_records(json.dumps({"records": records, "verbatim_ids": verbatim_ids}).encode(), ensemble)
    if entry_point == "sdk":
        (chunk,) = encode_record_chunks(records, verbatim_ids)
        return decode_json_records(chunk.body, ensemble)
    if entry_point == "arrow":
        table = pa.Table.from_pylist(records, metadata=VERBATIM_METADATA if verbatim_ids else None)
        return decode_arrow_records(encode_stream(table), ensemble)
    path = directory / f"records.{entry_point}"
    if entry_point == "jsonl":
        path.write_text("\n".join(map(json.dumps, records)))
    else:
        (pq.write_table if entry_point == "parquet" else pyarrow.csv.write_csv)(pa.Table.from_pylist(records), path)
    return pa.concat_tables(read_records(path, ensemble, RecordMapping(verbatim_ids=verbatim_ids)))
