"""Replaces tokens and the receipt key in three steps, each of which the nodes load from the file.

Nodes run with the secrets of two consecutive steps at once, so each step uses only a value that the one before it
already accepts: `add` accepts the new value, `switch` uses it, and `retire` stops accepting the old one.
"""

from secrets import token_hex
from typing import Literal

import msgspec
from msgspec.structs import asdict

from expunge.config import Secrets
from expunge.errors import InvalidInputError
from expunge.privacy.signing import ReceiptSigner

RotationStep = Literal["add", "switch", "retire"]
# `tombstone_key` is absent, because the erased ids are not stored and cannot be hashed again.
SecretName = Literal[
    "token",
    "predict_token",
    "ingest_token",
    "erase_token",
    "monitor_token",
    "export_token",
    "worker_token",
    "internal_token",
    "receipt_key",
]


def rotate_secret(secrets: Secrets, name: SecretName, step: RotationStep) -> Secrets:
    """Return `secrets` after `step`. Repeating a step changes nothing, and skipping one raises InvalidInputError."""
    fields = asdict(secrets)
    next_values = fields["next_values"] = dict(secrets.next_values)
    previous_values = fields["previous_values"] = dict(secrets.previous_values)
    if name in next_values:
        last_step, expected_step = "add", "switch"
    elif name in previous_values:
        last_step, expected_step = "switch", "retire"
    else:
        last_step, expected_step = "retire" if name in secrets.rotated_names else "", "add"
    if step == last_step:
        return secrets
    if step != expected_step:
        raise InvalidInputError(f"the next step for {name} is `{expected_step}`, not `{step}`")
    if step == "add":
        next_values[name] = token_hex(32)
        # A file of an earlier release lacks the newer tokens. Nobody gets this value, and `retire` removes it.
        fields[name] = fields[name] or token_hex(32)
    elif step == "switch":
        previous_values[name], fields[name] = fields[name], next_values.pop(name)
    else:
        previous_value = previous_values.pop(name)
        fields["rotated_names"] = sorted({*secrets.rotated_names, name})
        if name == "receipt_key":
            fields["retired_receipt_keys"] += (ReceiptSigner(bytes.fromhex(previous_value)).key.public_key_pem,)
    return msgspec.convert(fields, Secrets)
