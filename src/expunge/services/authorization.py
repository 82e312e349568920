"""Bearer tokens and their scopes."""

import hmac
from typing import Literal

from expunge.config import Secrets
from expunge.errors import ForbiddenError, UnauthorizedError

Scope = Literal["predict", "ingest", "erase", "monitor", "export", "admin"]
# The field of Secrets for each scope. Tokens are compared in this order, so the most frequent one is first.
TOKEN_NAMES: dict[Scope, str] = {
    "predict": "predict_token",
    "admin": "token",
    "ingest": "ingest_token",
    "erase": "erase_token",
    "monitor": "monitor_token",
    "export": "export_token",
}


class Authorizer:
    def __init__(self, secrets: Secrets) -> None:
        self._tokens = [
            (scope, token.encode())
            for scope, name in TOKEN_NAMES.items()
            for token in secrets.list_accepted_values(name)
        ]

    def get_scope(self, header: bytes | None) -> Scope:
        """Return the scope of the token in the Authorization `header`, or raise UnauthorizedError."""
        scheme, _, token = (header or b"").partition(b" ")
        if scheme.lower() == b"bearer":
            for scope, expected_token in self._tokens:
                if hmac.compare_digest(token.strip(), expected_token):
                    return scope
        raise UnauthorizedError("the request needs the header 'Authorization: Bearer TOKEN' with a valid token")

    def check_scope(self, header: bytes | None, scope: Scope) -> None:
        """Raise unless `header` holds the token of `scope` or the admin token."""
        actual_scope = self.get_scope(header)
        if actual_scope not in (scope, "admin"):
            raise ForbiddenError(f"this route needs the {scope} scope, and the token has the {actual_scope} scope")
