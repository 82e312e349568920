"""Decodes request bodies that are within the byte limits but far past the others, each under a 4 GiB data limit."""

import resource
import subprocess
import sys
import time

import numpy as np
import pyarrow as pa

from expunge.api import MAX_JSON_BODY_BYTES, ErasureBody
from expunge.config import EnsembleConfig
from expunge.data.records.arrow_records import decode_arrow_records
from expunge.data.records.json_records import decode_json_records
from expunge.services.gateway.erasure_requests import normalize_targets
from expunge.services.gateway.http import decode_body
from expunge.services.predictor.predict_route import create_predict_handler
from tests.support.arrow_streams import encode_stream

ENSEMBLE = EnsembleConfig()


def repeat_item(field: bytes, item: bytes) -> bytes:
    return b'{"%b":[%b%b]}' % (field, (item + b",") * (MAX_JSON_BODY_BYTES // (len(item) + 1) - 16), item)


def encode_texts(texts: pa.Array, batch_count: int = 1, **options: object) -> bytes:
    table = pa.table({"user_id": np.ones(len(texts), np.int8), "text": texts, "label": np.ones(len(texts), np.int8)})
    return encode_stream(pa.concat_tables([table] * batch_count), **options)


def decode_arrow(body: bytes) -> object:
    return decode_arrow_records(body, ENSEMBLE)


CASES = {
    "texts": (lambda: repeat_item(b"texts", b'"ab"'), lambda body: create_predict_handler(None, 0, 0)(None, 0, body)),
    "features": (
        lambda: repeat_item(b"features", b"[]"),
        lambda body: create_predict_handler(None, 2, 0)(None, 0, body),
    ),
    "user_ids": (
        lambda: repeat_item(b"user_ids", b'"ab"'),
        lambda body: normalize_targets(decode_body(body, ErasureBody), ENSEMBLE, 0),
    ),
    "records": (
        lambda: repeat_item(b"records", b'{"user_id":1,"label":1}'),
        lambda body: decode_json_records(body, ENSEMBLE),
    ),
    "zstd": (lambda: encode_texts(pa.array(["x" * 65536] * 256), 512, compression="zstd"), decode_arrow),
    "dictionary": (
        lambda: encode_texts(pa.DictionaryArray.from_arrays(np.zeros(30_000, np.int8), ["x" * 65536]), 4),
        decode_arrow,
    ),
    "nulls": (lambda: encode_stream(pa.table({"user_id": pa.nulls(2**30)})), decode_arrow),
}


def run_case(name: str) -> None:
    create_body, decode = CASES[name]
    body = create_body()
    resource.setrlimit(resource.RLIMIT_DATA, (4 * 1024**3, 4 * 1024**3))
    start_time, result = time.process_time(), "accepted"
    try:
        decode(body)
    except Exception as error:
        result = type(error).__name__
    seconds, peak_mib = time.process_time() - start_time, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024
    print(f"{name}: {len(body)} bytes, {result}, {seconds:.3f} CPU s, peak {peak_mib} MiB")


if __name__ == "__main__":
    if len(sys.argv) > 1:
        run_case(sys.argv[1])
    else:
        for case_name in CASES:
            subprocess.run([sys.executable, __file__, case_name])
