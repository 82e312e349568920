"""`expunge token`."""

from pathlib import Path

from cyclopts import App

from expunge.cli.output import format_table, print_result
from expunge.cluster.credentials import change_secrets, read_secrets
from expunge.cluster.named_tokens import add_token_value, create_named_token, revoke_named_token
from expunge.config import Scope, Secrets

run_token = App(
    name="token",
    help="Give each caller its own token in the secrets file, and revoke it singly. Each command accepts `--json`.",
)


@run_token.command(name="create")
def create_token(name: str, /, *, scope: tuple[Scope, ...], file: Path, json: bool = False) -> None:
    """Add a token to the secrets file, and print it. It works on each node that has the new file.

    Parameters
    ----------
    name
        Names the caller, such as privacy-portal. Each of its erasures stores this name for ever, as requested_by.
    scope
        What the token may do. Repeat it for several.
    file
        The secrets file, which is changed in place.
    json
        Print the result as JSON.
    """
    _print_token(change_secrets(file, lambda secrets: create_named_token(secrets, name, scope)), name, json)


@run_token.command(name="rotate")
def rotate_token(name: str, /, *, file: Path, json: bool = False) -> None:
    """Add a new value to a token, and print it. The old one works until `token revoke --previous`.

    Parameters
    ----------
    name
        The token's name.
    file
        The secrets file, which is changed in place.
    json
        Print the result as JSON.
    """
    _print_token(change_secrets(file, lambda secrets: add_token_value(secrets, name)), name, json)


@run_token.command(name="revoke")
def revoke_token(name: str, /, *, previous: bool = False, file: Path, json: bool = False) -> None:
    """Remove a token from the secrets file. Each node that has the new file refuses it.

    Parameters
    ----------
    name
        The token's name.
    previous
        Keep the newest value, and remove only those that `token rotate` has replaced.
    file
        The secrets file, which is changed in place.
    json
        Print the result as JSON.
    """
    change_secrets(file, lambda secrets: revoke_named_token(secrets, name, keeps_newest_value=previous))
    text = (
        f"Removed {'the previous values of ' if previous else ''}{name} from {file}. Copy it to every machine, and run"
        " `expunge wait-secrets`."
    )
    print_result({"secrets_file": file, "name": name, "previous": previous}, text, json)


@run_token.command(name="list")
def list_tokens(*, file: Path, json: bool = False) -> None:
    """List the names and the scopes in the secrets file, without the values.

    Parameters
    ----------
    file
        The secrets file.
    json
        Print the result as JSON.
    """
    tokens = sorted(read_secrets(file).named_tokens.items())
    items = [{"name": name, "scopes": token.scopes, "value_count": len(token.values)} for name, token in tokens]
    rows = [(name, ",".join(token.scopes), len(token.values)) for name, token in tokens]
    print_result({"tokens": items}, format_table([("NAME", "SCOPES", "VALUES"), *rows]), json)


def _print_token(secrets: Secrets, name: str, as_json: bool) -> None:
    token = secrets.named_tokens[name]
    print_result({"name": name, "scopes": token.scopes, "token": token.values[-1]}, token.values[-1], as_json)
