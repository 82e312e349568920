"""Files of secrets that change while they are in use, and the named tokens in them."""

import json
import re
from pathlib import Path

import obstore
import pytest
from msgspec.structs import asdict, replace

import expunge
from expunge.cli.main import run_command
from expunge.client.prediction_tokens import derive_prediction_token
from expunge.client.tokens import watch_token
from expunge.cluster.credentials import generate_secrets, read_secrets, replace_secrets, write_secrets
from expunge.cluster.rotation import rotate_secret
from expunge.config import Secrets
from expunge.errors import ForbiddenError, InvalidInputError, UnauthorizedError
from expunge.services.authorization import Authorizer, compute_gateway_digests, compute_predictor_digests
from expunge.storage.bucket.credentials import watch_bucket_files
from expunge.storage.bucket.s3_client import S3Error, translate_errors, watch_store
from expunge.transport import watched_files
from expunge.transport.secrets_file import compute_secrets_fingerprint, watch_secrets_file
from tests.support.garage import run_garage


@pytest.fixture(autouse=True)
def check_files_at_each_use(monkeypatch):
    monkeypatch.setattr(watched_files, "CHECK_INTERVAL_SECONDS", 0)


@pytest.fixture
def path(tmp_path):
    write_secrets(tmp_path / "secrets.json", generate_secrets())
    return tmp_path / "secrets.json"


@pytest.mark.parametrize(
    "damage_file",
    [
        lambda path: path.write_bytes(path.read_bytes()[:-20]),
        lambda path: path.write_bytes(b""),
        lambda path: path.write_bytes(b'{"token": "\xff"}'),
        lambda path: path.unlink(),
        lambda path: replace_secrets(path, generate_secrets()),
        lambda path: replace_secrets(path, replace(read_secrets(path), erase_token="short")),
    ],
)
def test_invalid_file_keeps_the_last_secrets_and_is_reported_until_it_is_valid(path, damage_file):
    secrets = read_secrets(path)
    watched = watch_secrets_file(str(path), "copy", secrets.bind_to_cluster("copy"))
    replace_secrets(path, secrets := rotate_secret(secrets, "internal_token", "add"))
    expected = secrets.bind_to_cluster("copy")
    assert (watched.get_value(), watched.get_error()) == (expected, "")
    damage_file(path)
    assert watched.get_value() == expected
    assert str(path) in watched.get_error()
    assert not re.search("[0-9a-f]{32}", watched.get_error())
    path.unlink(missing_ok=True)
    write_secrets(path, secrets := rotate_secret(secrets, "internal_token", "switch"))
    assert (watched.get_value(), watched.get_error()) == (secrets.bind_to_cluster("copy"), "")


def test_fingerprint_is_equal_on_a_release_with_another_field(path):
    class NextSecrets(Secrets, frozen=True, kw_only=True):
        next_token: str | None = None

    fingerprint = compute_secrets_fingerprint(secrets := read_secrets(path))
    assert compute_secrets_fingerprint(NextSecrets(**asdict(secrets))) == fingerprint
    assert compute_secrets_fingerprint(rotate_secret(secrets, "token", "add")) != fingerprint


def test_no_process_keeps_the_tokens_of_its_start():
    pattern = re.compile(r"(settings|deployment)\.secrets\.(\w*token|receipt_key|list_accepted_values)")
    assert [path for path in Path(expunge.__file__).parent.rglob("*.py") if pattern.search(path.read_text())] == []


def test_client_keeps_its_token_while_the_file_is_empty(tmp_path):
    with pytest.raises(InvalidInputError, match="cannot read the token file"):
        watch_token(path := tmp_path / "token")
    path.write_text("\ufefffirst\r\n")
    watched = watch_token(path)
    path.write_text("")
    assert watched.get_value() == "first"
    path.write_text("second")
    assert watched.get_value() == "second"


def test_bucket_uses_the_current_keys_of_its_file(tmp_path):
    with run_garage(tmp_path / "garage") as garage:
        path, keys = tmp_path / "keys.json", {"access_key_id": garage.config.access_key_id}
        path.write_text(json.dumps(keys | {"secret_access_key": "0" * 64}))
        config = replace(garage.config, access_key_id="", secret_access_key="", credentials_file=str(path))
        get_store = watch_store(config, "test", retry_timeout_seconds=0)
        with pytest.raises(S3Error, match="403"), translate_errors():
            obstore.put(get_store(), "key", b"first")
        path.write_text(json.dumps(keys | {"secret_access_key": garage.config.secret_access_key}))
        obstore.put(get_store(), "key", b"second")
        path.write_text(json.dumps(keys))
        assert obstore.get(get_store(), "key").bytes() == b"second"
        assert "secret_access_key" in watch_bucket_files(config).get_error()


def test_named_token_has_its_scopes_and_is_rotated_and_revoked_singly(path, capsys):
    watched = watch_secrets_file(str(path), "primary", read_secrets(path))
    authorizer = Authorizer(watched.derive_value(compute_gateway_digests))

    def run_token_command(*arguments):
        assert run_command(["token", *arguments, "--file", str(path)]) == 0
        return capsys.readouterr().out.strip()

    def find_caller_name(token, scope="erase"):
        try:
            return authorizer.check_scope(f"Bearer {token}".encode(), scope).name
        except UnauthorizedError:
            return None

    first = run_token_command("create", "portal", "--scope=erase", "--scope=monitor")
    other = run_token_command("create", "support", "--scope=erase")
    assert find_caller_name(first, "monitor") == "portal"
    with pytest.raises(ForbiddenError, match="needs the ingest scope"):
        find_caller_name(first, "ingest")
    second = run_token_command("rotate", "portal")
    assert run_token_command("list").splitlines()[1].split() == ["portal", "erase,monitor", "2"]
    tokens = [first, second, other, read_secrets(path).erase_token]
    assert list(map(find_caller_name, tokens)) == ["portal", "portal", "support", "erase_token"]
    run_token_command("revoke", "portal", "--previous")
    assert list(map(find_caller_name, tokens)) == [None, "portal", "support", "erase_token"]
    run_token_command("revoke", "portal")
    assert list(map(find_caller_name, tokens)) == [None, None, "support", "erase_token"]

    header = f"Bearer {derive_prediction_token(run_token_command('create', 'root', '--scope=admin'))}".encode()
    predictor = Authorizer(watched.derive_value(compute_predictor_digests))
    assert predictor.check_scope(header, "predict").scopes == ("predict",)
    with pytest.raises(UnauthorizedError):
        authorizer.check_scope(header, "predict")


@pytest.mark.parametrize(
    "arguments",
    [
        ["create", "erase_token", "--scope=erase"],
        ["create", "portal", "--scope=admin"],
        ["create", "two words", "--scope=erase"],
        ["create", "line\n", "--scope=erase"],
        ["create", "other", "--scope=unknown"],
        ["create", "other"],
        ["revoke", "erase_token"],
        ["revoke", "absent"],
        ["revoke", "portal", "--previous"],
        ["rotate", "absent"],
    ],
)
def test_refused_token_command_changes_nothing(path, arguments):
    assert run_command(["token", "create", "portal", "--scope=erase", "--file", str(path)]) == 0
    expected = path.read_bytes()
    assert run_command(["token", *arguments, "--file", str(path)]) != 0
    assert path.read_bytes() == expected
