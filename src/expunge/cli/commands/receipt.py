"""`expunge receipt`."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Literal

from cyclopts import Parameter

from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.list_checks import find_skipped_user
from expunge.cli.output import print_result
from expunge.cli.private_file import create_private_file
from expunge.cli.receipt_files import INDEX_FILE_NAME, IndexRow, encode_receipt, write_receipts
from expunge.cli.user_lists import DEFAULT_USER_FILE_OPTIONS, UserFileOptions, read_user_list
from expunge.errors import InvalidInputError, NotFoundError
from expunge.privacy.receipt_page import render_text, verify_receipt
from expunge.privacy.signing import InvalidReceiptError


def print_index_summary(rows: Sequence[IndexRow], index_path: Path, as_json: bool) -> None:
    counts = Counter(row.result for row in rows)
    receipt_count = len(rows) - counts["not_erased"]
    text = f"Wrote {receipt_count:,} receipts. {index_path} gives each user's file and result: "
    text += ", ".join(f"{count:,} {result}" for result, count in counts.most_common()) + "."
    print_result({"index": index_path, "receipt_count": receipt_count, "results": counts}, text, as_json)


def verify_file(path: Path, key_path: Path, as_json: bool) -> None:
    try:
        receipt = verify_receipt(path.read_bytes(), key_path.read_bytes())
    except InvalidReceiptError as error:
        raise InvalidReceiptError(f"{path} is NOT valid: {error}") from None
    text = f"{render_text(receipt)}\n\n{path} is valid: it is unchanged, and signed by key {receipt.key_fingerprint}."
    print_result({"is_valid": True, "receipt": receipt}, text, as_json)


def run_receipt(
    erasure_id: str | None = None,
    /,
    *,
    user_id: Annotated[str | None, Parameter(allow_leading_hyphen=True)] = None,
    check_version: int | None = None,
    file: Annotated[Sequence[Path], Parameter(allow_leading_hyphen=True)] = (),
    output: Sequence[Path] = (),
    output_format: Literal["html", "json"] = "html",
    verify: Path | None = None,
    public_key: Path | None = None,
    file_options: UserFileOptions = DEFAULT_USER_FILE_OPTIONS,
    connection: ConnectionOptions = DEFAULT_CONNECTION,
    json: bool = False,
) -> int:
    """Issue a signed receipt of an erasure or of a user's erasures, or verify a saved one offline.

    Parameters
    ----------
    erasure_id
        The id that `expunge erase` printed.
    user_id
        Cover every erasure that names this user, and show nothing about other users.
    check_version
        With --user-id: also state whether this version, from a logged prediction, could have included the user.
    file
        Issue a receipt for each user of this list, as `erase --file` reads it. Exit with 1 if one is not erased.
    output
        Save the receipt as a page (.html) or as JSON (.json). May be repeated. With --file: a new or empty directory.
    output_format
        With --file: the format of the receipts.
    verify
        Verify this saved receipt against --public-key. It needs no cluster.
    public_key
        The file from `expunge receipt-key`. Get it from the issuer separately, never together with the receipt.
    json
        Print the signed receipt as JSON.
    """
    if verify or public_key:
        if not (verify and public_key) or erasure_id or user_id or file or output or check_version is not None:
            raise InvalidInputError(
                "give --verify FILE and --public-key KEY_FILE together, and nothing else; the issuer gets the key"
                " with `expunge receipt-key`"
            )
        verify_file(verify, public_key, json)
        return 0
    if file:
        if len(output) != 1 or erasure_id or user_id or check_version is not None:
            raise InvalidInputError("--file needs one --output DIRECTORY, and takes no id and no --check-version")
        users = read_user_list((), file, file_options)
        with open_client(connection) as client:
            if file_options.count is None and (ambiguity := find_skipped_user(client, users)):
                raise InvalidInputError(f"{ambiguity}. Check that line, and give --count with the number of requests")
            rows = write_receipts(client, users.chunks, output[0], output_format)
        print_index_summary(rows, output[0] / INDEX_FILE_NAME, json)
        return 1 if any(row.result in ("not_erased", "records_only") for row in rows) else 0
    if (erasure_id is None) == (user_id is None) or (check_version is not None and user_id is None):
        raise InvalidInputError(
            "give an ERASURE_ID, or --user-id and optionally --check-version, or --file, or --verify"
        )
    with open_client(connection) as client:
        try:
            signed = client.get_receipt(
                erasure_id, user_id=user_id, check_version=check_version, verbatim_ids=file_options.verbatim_ids
            )
        except NotFoundError as error:
            raise NotFoundError(f"{error}; for a user, give --user-id" if erasure_id else str(error)) from None
    for path, data in [(path, encode_receipt(signed, path)) for path in output]:
        with create_private_file(path) as temporary_path:
            temporary_path.write_bytes(data)
    notes = [f"Wrote {path}." for path in output] or ["This text is not signed. Add --output FILE.html or FILE.json."]
    print_result(signed, "\n".join([render_text(signed.receipt), "", *notes]), json)
    return 0
