"""Signs receipts, and verifies them against a public key that the caller supplies."""

import hashlib
import json
import re

import msgspec
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat, load_pem_public_key

from expunge.config import Secrets
from expunge.data.records.json_strings import has_repeated_key
from expunge.errors import InvalidInputError
from expunge.privacy.bodies import RECEIPT_FORMAT_VERSIONS, Receipt, ReceiptKey, SignedReceipt


class InvalidReceiptError(InvalidInputError):
    """The document is not a receipt that the given key has signed."""

    code = "invalid_receipt"


def encode_canonical_json(value: object) -> bytes:
    """Return the RFC 8785 form of `value`, which has ASCII keys and no float."""
    return json.dumps(msgspec.to_builtins(value), sort_keys=True, separators=(",", ":"), ensure_ascii=False).encode()


def compute_fingerprint(public_key: Ed25519PublicKey) -> str:
    """Return the SHA-256 digest of the key in DER."""
    return hashlib.sha256(public_key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)).hexdigest()


class ReceiptSigner:
    def __init__(self, receipt_key: bytes) -> None:
        self._private_key = Ed25519PrivateKey.from_private_bytes(receipt_key)
        public_key = self._private_key.public_key()
        pem = public_key.public_bytes(Encoding.PEM, PublicFormat.SubjectPublicKeyInfo).decode()
        self.key = ReceiptKey(pem, compute_fingerprint(public_key))

    def sign_receipt(self, receipt: Receipt) -> SignedReceipt:
        return SignedReceipt(receipt, self._private_key.sign(encode_canonical_json(receipt)).hex())


def describe_public_keys(secrets: Secrets) -> ReceiptKey:
    """Return every key that has signed receipts of the cluster, or is about to."""
    keys = [ReceiptSigner(bytes.fromhex(value)).key for value in secrets.list_accepted_values("receipt_key")]
    pems = [key.public_key_pem for key in keys] + list(reversed(secrets.retired_receipt_keys))
    return ReceiptKey("".join(pems), keys[0].key_fingerprint)


def verify_json(document: str, public_key_pem: bytes) -> SignedReceipt:
    """Return the receipt in `document`, or raise InvalidReceiptError unless a key in `public_key_pem` signed it."""
    public_keys = _load_public_keys(public_key_pem)
    try:
        content = json.loads(document)
        if has_repeated_key(document):  # A person would read its first value, and the signature would cover its last.
            raise InvalidReceiptError("the receipt repeats a key, so it was changed after signing")
        if (format_version := content["receipt"]["format_version"]) not in RECEIPT_FORMAT_VERSIONS:
            raise InvalidReceiptError(f"this release cannot verify a receipt with {format_version=}")
        signed = msgspec.convert(content, SignedReceipt)
        signature, message = bytes.fromhex(signed.signature), encode_canonical_json(content["receipt"])
    except (ValueError, KeyError, TypeError, RecursionError, msgspec.ValidationError) as error:
        raise InvalidReceiptError(f"the file is not a receipt: {error!r}") from None
    if signed.receipt.key_fingerprint not in public_keys:
        raise InvalidReceiptError(f"the receipt was not signed by the given key, {' or '.join(public_keys)}")
    try:
        public_keys[signed.receipt.key_fingerprint].verify(signature, message)
    except InvalidSignature:
        raise InvalidReceiptError("the signature does not match: the receipt was changed after signing") from None
    return signed


def _load_public_keys(pem: bytes) -> dict[str, Ed25519PublicKey]:
    """Return the keys by fingerprint. The library reads only the first block of a file."""
    blocks = re.findall(rb"-----BEGIN .*?-----END [^\n]*", pem, re.DOTALL) or [pem]
    return {compute_fingerprint(key): key for key in map(_load_public_key, blocks)}


def _load_public_key(pem: bytes) -> Ed25519PublicKey:
    try:
        public_key = load_pem_public_key(pem)
    except (ValueError, UnsupportedAlgorithm):
        public_key = None
    if not isinstance(public_key, Ed25519PublicKey):
        raise InvalidInputError("the public key must be an Ed25519 key in PEM, as `expunge receipt-key` prints it")
    return public_key
