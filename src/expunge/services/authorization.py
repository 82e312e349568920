"""Bearer tokens and their scopes."""

import hashlib
import hmac
from abc import ABC, abstractmethod
from typing import Literal

from expunge.client.prediction_tokens import derive_prediction_token
from expunge.config import Secrets
from expunge.errors import ForbiddenError, UnauthorizedError

Scope = Literal["predict", "ingest", "erase", "monitor", "export", "worker", "admin"]
# The field of Secrets for each scope. Tokens are compared in this order, so the most frequent one is first.
TOKEN_NAMES: dict[Scope, str] = {
    "predict": "predict_token",
    "admin": "token",
    "ingest": "ingest_token",
    "erase": "erase_token",
    "monitor": "monitor_token",
    "export": "export_token",
    "worker": "worker_token",
}
# The scope of each token, by its SHA-256 digest.
TokenDigests = dict[bytes, Scope]


def parse_bearer_token(header: bytes | None) -> bytes:
    """Return the token of the Authorization `header`, or an empty string."""
    scheme, _, token = (header or b"").partition(b" ")
    return token.strip() if scheme.lower() == b"bearer" else b""


class ScopeChecker(ABC):
    @abstractmethod
    def _find_scope(self, token: bytes) -> Scope | None: ...

    def get_scope(self, header: bytes | None) -> Scope:
        """Return the scope of the token in the Authorization `header`, or raise UnauthorizedError."""
        if (token := parse_bearer_token(header)) and (scope := self._find_scope(token)):
            return scope
        raise UnauthorizedError("the request needs the header 'Authorization: Bearer TOKEN' with a valid token")

    def check_scope(self, header: bytes | None, scope: Scope) -> Scope:
        """Return the scope of the token in `header`. Raise unless it is `scope` or that of the admin token."""
        actual_scope = self.get_scope(header)
        if actual_scope not in (scope, "admin"):
            raise ForbiddenError(f"this route needs the {scope} scope, and the token has the {actual_scope} scope")
        return actual_scope


class Authorizer(ScopeChecker):
    def __init__(self, secrets: Secrets) -> None:
        self._tokens = [
            (scope, token.encode())
            for scope, name in TOKEN_NAMES.items()
            for token in secrets.list_accepted_values(name)
        ]

    def compute_token_digests(self) -> TokenDigests:
        """Return what a predictor accepts: each token, and the one that the SDK derives from it."""
        digests: TokenDigests = {}
        for scope, token in self._tokens:
            digests[hashlib.sha256(token).digest()] = scope
            derived_token = derive_prediction_token(token.decode())
            digests[hashlib.sha256(derived_token.encode()).digest()] = "predict" if scope == "admin" else scope
        return digests

    def _find_scope(self, token: bytes) -> Scope | None:
        for scope, expected_token in self._tokens:
            if hmac.compare_digest(token, expected_token):
                return scope
        return None


class DigestAuthorizer(ScopeChecker):
    """Lets a predictor, which may run on a worker, verify the clients' tokens without being given them."""

    def __init__(self, token_digests: TokenDigests) -> None:
        self.token_digests = token_digests

    def _find_scope(self, token: bytes) -> Scope | None:
        return self.token_digests.get(hashlib.sha256(token).digest())
