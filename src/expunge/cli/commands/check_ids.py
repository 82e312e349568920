"""`expunge check-ids`."""

import io
from collections.abc import Iterable, Sequence
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct
from msgspec.structs import replace
from rich.progress import Progress

from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_ensemble_client
from expunge.cli.erased_spellings import find_erased_rows
from expunge.cli.output import create_progress, format_table, print_result
from expunge.cli.user_results import MAX_LISTED_IDS
from expunge.client.sync_client import Client
from expunge.config import IdType
from expunge.data.kernels.parallel import map_in_threads
from expunge.data.records.id_columns import find_rounded_ids, match_phone_numbers, normalize_id_column
from expunge.data.records.ids import find_id_error

DOWNLOAD_THREAD_COUNT = 3
ROUNDING_REASON = "has only zeros after digit 15 or is spelled like a double, as every long id of its shard is"
RESPELLING_REASON = "is an e-mail address or a UUID that is not in lower case, or is not in NFC"
MISMATCH_REASON = "does not match user_id_pattern"
LOST_SIGN_REASON = "is also stored with a leading +, which a spreadsheet drops"
ERASED_REASON = "has been erased with the other sign, or with another Greek sigma"


class StoredId(Struct, frozen=True):
    user_id: str
    record_count: int
    reason: str


def read_user_ids(client: Client, shard_index: int) -> pa.Table:
    """Return the distinct user ids of a shard as `values`, with their record `counts`."""
    stream = io.BytesIO()
    client.export_shard(shard_index, stream)
    records = pa.ipc.open_stream(stream.getbuffer()).read_all()
    return pa.Table.from_struct_array(records["user_id"].cast(pa.large_string()).value_counts())


def list_stored_ids(users: pa.Table, reason: str) -> list[StoredId]:
    return [StoredId(row["values"], row["counts"], reason) for row in users.to_pylist()]


def find_irregular_ids(users: pa.Table, id_type: IdType, pattern: str | None) -> list[StoredId]:
    """Return those of a shard's `users` whose ids a new cluster would refuse or respell."""
    ids = users["values"].combine_chunks()
    canonical_ids, refused_rows = normalize_id_column(ids, "auto" if id_type == "string" else id_type, pattern=pattern)
    items = list_stored_ids(users.filter(pc.not_equal(ids, canonical_ids)), RESPELLING_REASON)
    for rows in refused_rows.values():
        refused_items = list_stored_ids(users.take(rows), MISMATCH_REASON)
        items += [replace(item, reason=find_id_error(item.user_id) or item.reason) for item in refused_items]
    return items + list_stored_ids(users.take(np.array(find_rounded_ids(ids), np.int64)), ROUNDING_REASON)


def search_shards(client: Client, progress: Progress) -> list[StoredId]:
    ensemble, rules = client.get_specification().ensemble, client.get_ingest_rules()

    def read_shards(shard_indexes: Sequence[int]) -> Iterable[pa.Table]:
        shards = map_in_threads(partial(read_user_ids, client), shard_indexes, DOWNLOAD_THREAD_COUNT)
        return progress.track(shards, len(shard_indexes), description="Reading")

    items, signed_chunks, unsigned_shard_indexes = [], [], []
    for shard_index, users in enumerate(read_shards(range(ensemble.shard_count))):
        items += find_irregular_ids(users, ensemble.user_id_type, rules.user_id_pattern)
        erased_rows = find_erased_rows(client, users["values"], ensemble.user_id_type, rules)
        items += list_stored_ids(users.take(erased_rows), ERASED_REASON)
        signed_chunks += users["values"].filter(match_phone_numbers(users["values"], "+")).chunks
        if pc.any(match_phone_numbers(users["values"], "")).as_py():
            unsigned_shard_indexes.append(shard_index)
    # The two spellings of a number are in different shards. Only a cluster that has both forms is read again.
    if len(numbers := pc.ascii_ltrim(pa.chunked_array(signed_chunks, pa.large_string()), "+")):
        for users in read_shards(unsigned_shard_indexes):
            items += list_stored_ids(users.filter(pc.is_in(users["values"], numbers)), LOST_SIGN_REASON)
    return list({item.user_id: item for item in items}.values())


def format_stored_ids(items: list[StoredId]) -> str:
    if not items:
        return "No stored user id has a damaged or irregular spelling."
    rows = [(ascii(item.user_id), f"{item.record_count:,}", item.reason) for item in items[:MAX_LISTED_IDS]]
    return (
        f"{format_table([('USER ID', 'RECORDS', 'FINDING'), *rows])}\n\n"
        f"An erasure of the usual spelling would miss {len(items):,} stored ids; --json lists all of them."
        " To erase one, give its stored spelling to `expunge erase --verbatim-ids`."
    )


def run_check_ids(*, connection: ConnectionOptions = DEFAULT_CONNECTION, json: bool = False) -> int:
    """List the stored user ids that an erasure of their usual spelling would miss. Exit with 1 if there are any.

    Parameters
    ----------
    json
        Print every such id as JSON.
    """
    with open_ensemble_client(connection, None) as client, create_progress() as progress:
        items = search_shards(client, progress)
    items.sort(key=lambda item: (-item.record_count, item.user_id))
    print_result({"ids": items}, format_stored_ids(items), json)
    return int(bool(items))
