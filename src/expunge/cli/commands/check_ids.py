"""`expunge check-ids`."""

import io
from functools import partial

import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct

from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_ensemble_client
from expunge.cli.output import create_progress, format_table, print_result
from expunge.cli.user_results import MAX_LISTED_IDS
from expunge.client.sync_client import Client
from expunge.data.kernels.parallel import map_in_threads
from expunge.data.records.id_columns import find_rounded_ids, normalize_id_column
from expunge.data.records.ids import find_id_error

DOWNLOAD_THREAD_COUNT = 3
ROUNDING_REASON = "has only zeros after digit 15, like every long id of its shard, as a spreadsheet rounds it"
RESPELLING_REASON = "is an e-mail address or a UUID that is not in lower case, or is not in NFC"


class StoredId(Struct, frozen=True):
    user_id: str
    record_count: int
    reason: str


def find_irregular_ids(client: Client, shard_index: int) -> list[StoredId]:
    """Return the user ids of a shard that a new cluster would refuse or respell."""
    stream = io.BytesIO()
    client.export_shard(shard_index, stream)
    records = pa.ipc.open_stream(stream.getbuffer()).read_all()
    ids, counts = records["user_id"].cast(pa.large_string()).value_counts().flatten()
    canonical_ids, _ = normalize_id_column(ids, "auto")
    is_irregular = pc.not_equal(ids, canonical_ids).fill_null(True)
    pairs = zip(ids.filter(is_irregular).to_pylist(), counts.filter(is_irregular).to_pylist(), strict=True)
    items = [StoredId(user_id, count, find_id_error(user_id) or RESPELLING_REASON) for user_id, count in pairs]
    return items + [StoredId(ids[row].as_py(), counts[row].as_py(), ROUNDING_REASON) for row in find_rounded_ids(ids)]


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
        shard_count = client.get_specification().ensemble.shard_count
        shards = map_in_threads(partial(find_irregular_ids, client), range(shard_count), DOWNLOAD_THREAD_COUNT)
        items = [item for shard in progress.track(shards, shard_count, description="Reading") for item in shard]
    items.sort(key=lambda item: (-item.record_count, item.user_id))
    print_result({"ids": items}, format_stored_ids(items), json)
    return int(bool(items))
