"""Bearer tokens and their scopes."""

import hashlib
from collections.abc import Callable, Iterator

from msgspec import Struct

from expunge.client.prediction_tokens import derive_prediction_token
from expunge.config import Scope, Secrets
from expunge.errors import ForbiddenError, UnauthorizedError
from expunge.transport.secrets_file import TOKEN_NAMES


class Caller(Struct, frozen=True):
    # That of a named token, or else the field of the secrets file.
    name: str
    scopes: tuple[Scope, ...]

    def has_scope(self, scope: Scope) -> bool:
        return scope in self.scopes or "admin" in self.scopes


# By the SHA-256 digest of the token, so that a worker can verify tokens without being given them.
TokenDigests = dict[bytes, Caller]


def parse_bearer_token(header: bytes | None) -> bytes:
    """Return the token of the Authorization `header`, or an empty string."""
    scheme, _, token = (header or b"").partition(b" ")
    return token.strip() if scheme.lower() == b"bearer" else b""


def iterate_tokens(secrets: Secrets) -> Iterator[tuple[str, Caller]]:
    """Yield each token that a client may present."""
    for scope, name in TOKEN_NAMES.items():
        for token in secrets.list_accepted_values(name):
            yield token, Caller(name, (scope,))
    for name, named_token in secrets.named_tokens.items():
        for token in named_token.values:
            yield token, Caller(name, named_token.scopes)


def compute_gateway_digests(secrets: Secrets) -> TokenDigests:
    return {_compute_digest(token.encode()): caller for token, caller in iterate_tokens(secrets)}


def compute_predictor_digests(secrets: Secrets) -> TokenDigests:
    """A predictor also accepts the token that the SDK derives from each, which has at most the predict scope."""
    digests = compute_gateway_digests(secrets)
    for token, caller in iterate_tokens(secrets):
        scopes: tuple[Scope, ...] = ("predict",) if caller.has_scope("predict") else ()
        digests[_compute_digest(derive_prediction_token(token).encode())] = Caller(caller.name, scopes)
    return digests


def _compute_digest(token: bytes) -> bytes:
    return hashlib.sha256(token).digest()


class Authorizer:
    def __init__(self, get_digests: Callable[[], TokenDigests]) -> None:
        self.get_digests = get_digests

    def check_scope(self, header: bytes | None, scope: Scope) -> Caller:
        """Return whose token the Authorization `header` has. Raises UnauthorizedError, or ForbiddenError."""
        caller = self.get_digests().get(_compute_digest(parse_bearer_token(header)))
        if caller is None:
            raise UnauthorizedError("the request needs the header 'Authorization: Bearer TOKEN' with a valid token")
        if not caller.has_scope(scope):
            granted_scopes = " and ".join(f"the {name}" for name in caller.scopes) or "no"
            raise ForbiddenError(f"this route needs the {scope} scope, and the token has {granted_scopes} scope")
        return caller
