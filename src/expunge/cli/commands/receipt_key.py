"""`expunge receipt-key`."""

import sys

from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.output import print_result


def run_receipt_key(*, connection: ConnectionOptions = DEFAULT_CONNECTION, json: bool = False) -> None:
    """Print the public keys that verify receipts, in PEM: the current one, then any rotated ones. None is secret.

    Parameters
    ----------
    json
        Print the key and its fingerprint as JSON.
    """
    with open_client(connection) as client:
        key = client.get_receipt_key()
    print_result(key, key.public_key_pem.rstrip(), json)
    if not json:
        print(f"Key fingerprint: {key.key_fingerprint}", file=sys.stderr)
