"""`expunge receipt`."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec
from cyclopts import Parameter

from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.output import print_result
from expunge.cli.private_file import create_private_file
from expunge.errors import InvalidInputError, NotFoundError
from expunge.privacy.bodies import SignedReceipt
from expunge.privacy.receipt_page import render_page, render_text, verify_receipt
from expunge.privacy.signing import InvalidReceiptError


def encode_receipt(signed: SignedReceipt, path: Path) -> bytes:
    if path.suffix.lower() in (".html", ".htm"):
        return render_page(signed).encode()
    if path.suffix.lower() == ".json":
        return msgspec.json.format(msgspec.json.encode(signed)) + b"\n"
    raise InvalidInputError(f"{path}: --output must end in .html or .json")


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
    verbatim_ids: bool = False,
    output: Sequence[Path] = (),
    verify: Path | None = None,
    public_key: Path | None = None,
    connection: ConnectionOptions = DEFAULT_CONNECTION,
    json: bool = False,
) -> None:
    """Issue a signed receipt of an erasure or of a user's erasures, or verify a saved one offline.

    Parameters
    ----------
    erasure_id
        The id that `expunge erase` printed.
    user_id
        Cover every erasure that names this user, and show nothing about other users.
    check_version
        With --user-id: also state whether this version, from a logged prediction, could have included the user.
    verbatim_ids
        Accept a --user-id that looks as if a tool had damaged it, such as 7.0.
    output
        Save the receipt as a page (.html) or as JSON (.json). May be repeated.
    verify
        Verify this saved receipt against --public-key. It needs no cluster.
    public_key
        The file from `expunge receipt-key`. Get it from the issuer separately, never together with the receipt.
    json
        Print the signed receipt as JSON.
    """
    if verify or public_key:
        if not (verify and public_key) or erasure_id or user_id or output or check_version is not None:
            raise InvalidInputError(
                "give --verify FILE and --public-key KEY_FILE together, and nothing else; the issuer gets the key"
                " with `expunge receipt-key`"
            )
        verify_file(verify, public_key, json)
        return
    if (erasure_id is None) == (user_id is None) or (check_version is not None and user_id is None):
        raise InvalidInputError("give an ERASURE_ID, or --user-id and optionally --check-version, or --verify")
    with open_client(connection) as client:
        try:
            signed = client.get_receipt(
                erasure_id, user_id=user_id, check_version=check_version, verbatim_ids=verbatim_ids
            )
        except NotFoundError as error:
            raise NotFoundError(f"{error}; for a user, give --user-id" if erasure_id else str(error)) from None
    for path, data in [(path, encode_receipt(signed, path)) for path in output]:
        with create_private_file(path) as temporary_path:
            temporary_path.write_bytes(data)
    notes = [f"Wrote {path}." for path in output] or ["This text is not signed. Add --output FILE.html or FILE.json."]
    print_result(signed, "\n".join([render_text(signed.receipt), "", *notes]), json)
