"""Saves one receipt, or a directory with a receipt for each user of a list."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import msgspec

from expunge.cli.output import create_progress
from expunge.cli.private_file import create_private_file, sync_output_directory
from expunge.cli.user_lists import UserChunk
from expunge.cli.user_results import write_csv
from expunge.client.sync_client import Client
from expunge.cluster.files import create_private_directory, open_private
from expunge.data.kernels.parallel import map_in_threads
from expunge.errors import InvalidInputError
from expunge.formats import ERASURE_STATES
from expunge.privacy.bodies import MAX_RECEIPT_USERS, SignedReceipt
from expunge.privacy.receipt_page import render_page
from expunge.storage.disk.durability import sync_path

INDEX_FILE_NAME = "index.csv"
# Requests rotate over the gateways, so these sign in parallel.
REQUEST_THREAD_COUNT = 3
SYNC_THREAD_COUNT = 16


class IndexRow(NamedTuple):
    user_id: str
    # The least advanced state of the user's erasures, "no_match", "records_only" or "not_erased".
    result: str
    # The file name. It is empty for "not_erased".
    receipt: str


def encode_receipt(signed: SignedReceipt, path: Path) -> bytes:
    if path.suffix.lower() in (".html", ".htm"):
        return render_page(signed).encode()
    if path.suffix.lower() == ".json":
        return msgspec.json.format(msgspec.json.encode(signed)) + b"\n"
    raise InvalidInputError(f"{path}: --output must end in .html or .json")


def write_receipts(client: Client, chunks: Sequence[UserChunk], directory: Path, extension: str) -> list[IndexRow]:
    """Write a receipt for each user into the new or empty `directory`, and then the index."""
    if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        raise InvalidInputError(f"{directory} exists and is not an empty directory")
    create_private_directory(directory)
    parts = [
        chunk._replace(
            user_ids=chunk.user_ids[start : start + MAX_RECEIPT_USERS],
            sources=chunk.sources[start : start + MAX_RECEIPT_USERS],
        )
        for chunk in chunks
        for start in range(0, len(chunk.user_ids), MAX_RECEIPT_USERS)
    ]

    def request_receipts(part: UserChunk) -> list[tuple[str, SignedReceipt | None]]:
        with part.locate_errors():
            receipts = client.get_user_receipts(part.user_ids, verbatim_ids=part.verbatim_ids)
        return list(zip(part.user_ids, receipts, strict=True))

    rows: list[IndexRow] = []
    with create_progress() as progress:
        replies = map_in_threads(request_receipts, parts, REQUEST_THREAD_COUNT)
        for reply in progress.track(replies, len(parts), description="Issuing receipts"):
            for user_id, signed in reply:
                # Files are numbered, because an id may hold a slash, or differ from another only in case.
                rows.append(_write_receipt(user_id, signed, directory / f"{len(rows) + 1:06d}.{extension}"))
        # The index marks a complete directory, also after a power loss. Concurrent calls share journal commits.
        paths = [directory / row.receipt for row in rows if row.receipt]
        with ThreadPoolExecutor(SYNC_THREAD_COUNT) as executor:
            list(executor.map(sync_path, paths))
        sync_output_directory(directory)
    with create_private_file(directory / INDEX_FILE_NAME) as path:
        write_csv(path, IndexRow._fields, rows)
    return rows


def _write_receipt(user_id: str, signed: SignedReceipt | None, path: Path) -> IndexRow:
    if signed is None:
        return IndexRow(user_id, "not_erased", "")
    with open(path, "xb", opener=open_private) as file:
        file.write(encode_receipt(signed, path))
    erasures = signed.receipt.erasures
    if not any(erasure.scope == "user" for erasure in erasures):
        return IndexRow(user_id, "records_only", path.name)
    state = min((erasure.state for erasure in erasures), key=ERASURE_STATES.index)
    has_no_match = all(erasure.matched_records == 0 for erasure in erasures)
    return IndexRow(user_id, "no_match" if has_no_match else state, path.name)
