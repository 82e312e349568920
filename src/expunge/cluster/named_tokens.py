"""Creates, rotates and revokes the tokens of single callers."""

from collections.abc import Sequence
from secrets import token_hex

import msgspec
from msgspec.structs import replace

from expunge.config import Name, NamedToken, Scope, Secrets
from expunge.errors import InvalidInputError
from expunge.transport.secrets_file import KEY_FIELDS, TOKEN_FIELDS


def create_named_token(secrets: Secrets, name: str, scopes: Sequence[Scope]) -> Secrets:
    try:
        msgspec.convert(name.replace("\n", " "), Name)  # The pattern alone would accept a final line break.
    except msgspec.ValidationError:
        raise InvalidInputError(
            "a token's name has 1 to 63 ASCII letters, digits, dots, hyphens or underscores, and starts with a letter"
            " or a digit"
        ) from None
    if name in (*TOKEN_FIELDS, *KEY_FIELDS):
        raise InvalidInputError(f"{name} is a field of the secrets file; choose another name")
    if name in secrets.named_tokens:
        raise InvalidInputError(f"the token {name} exists; `expunge token rotate` gives it a new value")
    if not scopes:
        raise InvalidInputError("a token needs at least one scope")
    return _set_token(secrets, name, NamedToken(tuple(dict.fromkeys(scopes)), (token_hex(32),)))


def add_token_value(secrets: Secrets, name: str) -> Secrets:
    token = _get_token(secrets, name)
    return _set_token(secrets, name, replace(token, values=(*token.values, token_hex(32))))


def revoke_named_token(secrets: Secrets, name: str, keeps_newest_value: bool) -> Secrets:
    token = _get_token(secrets, name)
    if not keeps_newest_value:
        return replace(secrets, named_tokens={key: item for key, item in secrets.named_tokens.items() if key != name})
    if len(token.values) == 1:
        raise InvalidInputError(f"the token {name} has no previous value, and its only value stays valid")
    return _set_token(secrets, name, replace(token, values=token.values[-1:]))


def _get_token(secrets: Secrets, name: str) -> NamedToken:
    if name in TOKEN_FIELDS:
        raise InvalidInputError(f"{name} is no named token; replace it with `expunge rotate-secrets`")
    if name not in secrets.named_tokens:  # `name` is not quoted, because it may be a token's value.
        raise InvalidInputError(f"no token has that name; the file has {sorted(secrets.named_tokens)}")
    return secrets.named_tokens[name]


def _set_token(secrets: Secrets, name: str, token: NamedToken) -> Secrets:
    return replace(secrets, named_tokens={**secrets.named_tokens, name: token})
