"""Which bucket prefix a deployment gets, and who may write there. The old prefixes are laid out as 0.1 to 0.7 did."""

import dataclasses
import json
import shutil
import socket

import pytest
from msgspec.structs import replace

from expunge.cluster.credentials import generate_secrets, write_secrets
from expunge.cluster.deployment import resolve_local_deployment, resolve_node_deployment, store_deployment
from expunge.errors import InvalidInputError, UnavailableError
from expunge.identity.claims import Claim, Incarnation, Location
from expunge.storage.bucket.objects import Bucket
from expunge.storage.bucket.prefixes import PrefixClaim, format_key_fingerprint
from tests.support.garage import format_s3_config

SECRETS = replace(generate_secrets(), tombstone_key="01" * 32)
FINGERPRINT = format_key_fingerprint(SECRETS)
NEW_NAME, OLD_NAME = f"{FINGERPRINT}_primary", f"{FINGERPRINT}-0123456789abcdef"
PORTS = {name: 20000 + 50 * index for index, name in enumerate("abcdef")}


class Directories:
    """Resolves deployments without starting them. Empty `node_names` mean `expunge up`, and else the first starts."""

    def __init__(self, root, s3):
        self._root, self._s3 = root, s3
        write_secrets(root / "secrets.json", SECRETS)

    def resolve_deployment(self, name, node_names="", keys="", **changes):
        nodes = ", ".join(f'{{name = "{node}", base_port = {PORTS[node]}}}' for node in node_names)
        keys += f'\nsecrets_file = "secrets.json"\nledger_archive = "archive"\nnodes = [{nodes}]\n'
        path = self._root / "expunge.toml"
        path.write_text(format_s3_config(self._s3.config).replace("[cluster]\n", f"[cluster]\n{keys}"))
        if node_names:
            return dataclasses.replace(resolve_node_deployment(self._root / name, path, node_names[0]), **changes)
        return dataclasses.replace(resolve_local_deployment(self._root / name, path), **changes)

    def start_directory(self, name, *arguments, **options):
        """Return the name of the prefix."""
        (self._root / name).mkdir(exist_ok=True)
        store_deployment(deployment := self.resolve_deployment(name, *arguments, **options), "1")
        return deployment.bucket_prefix

    def create_old_directory(self, name, node_names="", prefix_name=OLD_NAME, has_owner=True):
        """Without `has_owner`, it is of release 0.1.0."""
        objects, directory = self._s3.objects.copy(), self._root / name
        self.start_directory(name, node_names, 'id = "scratch"')
        self._s3.objects = objects | {f"expunge/{prefix_name}/shard-0/1-segment": b"records"}
        stored = json.loads((directory / "specification.json").read_text())
        for key in ("cluster_id", "location", "bucket_prefix"):
            del stored[key]
        stored["config"]["cluster"].pop("id")
        (directory / "specification.json").write_text(json.dumps(stored))
        locations = [f"127.0.0.1:{PORTS[node]}" for node in node_names] or [f"{socket.gethostname()}:{directory}"]
        if has_owner:
            self.write_old_owner(prefix_name, locations)
            prefix = {"name": prefix_name, "owner_locations": locations, "adoption_id": ""}
            binding = {"prefix": prefix, "host_name": "machine", "data_directory": str(directory), "inode": 1}
            (directory / "bucket.json").write_text(json.dumps(binding))

    def write_old_owner(self, prefix_name, locations):
        self._s3.objects[f"expunge/{FINGERPRINT}-owners/{prefix_name}"] = json.dumps({"locations": locations}).encode()

    def check_refusal(self, expected_message, *arguments, **options):
        def list_keys():
            return {key for key in self._s3.objects if not key.endswith("zz-end-of-listing")}

        expected_keys = list_keys()
        with pytest.raises(InvalidInputError, match=expected_message):
            self.start_directory(*arguments, **options)
        assert list_keys() == expected_keys


@pytest.fixture
def directories(tmp_path, mock_s3):
    return Directories(tmp_path, mock_s3)


def test_prefix_depends_only_on_the_cluster_id(directories):
    assert {directories.start_directory(names, names) for names in ("abc", "bcd", "def")} == {NEW_NAME}
    assert directories.start_directory("copy", "def", 'id = "test"') == f"{FINGERPRINT}_test"


def test_restore_of_a_copied_directory_gets_a_new_prefix(directories, tmp_path):
    directories.create_old_directory("old")
    directories.start_directory("new", keys='id = "other"')
    for name in ("old", "new"):
        shutil.copytree(tmp_path / name, tmp_path / f"{name}-copy")
        prefix_name = directories.start_directory(f"{name}-copy", cluster_id=name, restore_mode="copy")
        assert prefix_name == directories.start_directory(f"{name}-copy") == f"{FINGERPRINT}_{name}"


@pytest.mark.parametrize(
    ("node_names", "prefix_name", "has_owner"),
    [("", OLD_NAME, True), ("abc", OLD_NAME, True), ("", FINGERPRINT, True), ("abc", FINGERPRINT, False)],
)
def test_upgraded_directory_keeps_its_prefix_and_links_it_for_empty_ones(
    directories, node_names, prefix_name, has_owner
):
    directories.create_old_directory("data", node_names, prefix_name, has_owner)
    directories.create_old_directory("test-restore", "def", f"{FINGERPRINT}-1")
    assert directories.start_directory("data", node_names) == prefix_name
    assert directories.start_directory("empty", "efa") == prefix_name
    directories.check_refusal(r"set \[cluster\] id", "test-restore", "def")
    assert directories.start_directory("test-restore", "def", 'id = "test"') == f"{FINGERPRINT}-1"


@pytest.mark.parametrize("has_owner", [True, False])
@pytest.mark.parametrize("declaration", [{"is_moved": True}, {"restore_mode": "replace"}])
def test_old_directory_at_another_path_needs_a_declaration(directories, tmp_path, has_owner, declaration):
    """Release 0.1.0 recorded no path, so its original needs one too."""
    directories.create_old_directory("data", "", FINGERPRINT, has_owner)
    shutil.copytree(tmp_path / "data", tmp_path / "copy")
    for name in ["copy"] if has_owner else ["copy", "data"]:
        directories.check_refusal("start once with --moved", name)
        directories.check_refusal("start once with --moved", name, is_restoring=True)
    assert directories.start_directory("copy", **declaration) == FINGERPRINT
    directories.check_refusal("belongs to", "data", keys='id = "other"', **declaration)


@pytest.mark.parametrize("owner_names", ["def", "cde"])
def test_old_node_does_not_take_a_prefix_that_other_machines_own(directories, owner_names):
    directories.create_old_directory("a", "abc")
    directories.write_old_owner(OLD_NAME, [f"127.0.0.1:{PORTS[name]}" for name in owner_names])
    directories.check_refusal("belongs to the cluster at", "a", "abc")


def test_copy_of_a_node_of_the_first_release_does_not_take_its_prefix_at_other_addresses(directories, monkeypatch):
    directories.create_old_directory("a", "abc", FINGERPRINT, has_owner=False)
    for name in "abc":
        monkeypatch.setitem(PORTS, name, PORTS[name] + 1000)
    directories.check_refusal("--moved", "a", "abc")


def test_survivor_is_refused_after_its_replacements_have_chosen_another_prefix(directories):
    directories.create_old_directory("c", "cab")
    assert directories.start_directory("d", "dec", 'migrated_bucket_prefix = "none"', is_restoring=True) == NEW_NAME
    directories.check_refusal(f"continues {NEW_NAME}", "c", "cde", is_restoring=True)


def test_empty_disks_take_the_only_old_prefix_at_their_addresses(directories):
    directories.create_old_directory("lost", "abc")
    assert directories.start_directory("copy", "abc", 'id = "test"') == f"{FINGERPRINT}_test"
    assert directories.start_directory("empty", "abc") == OLD_NAME


@pytest.mark.parametrize(("chosen_name", "expected_name"), [(OLD_NAME, OLD_NAME), ("none", NEW_NAME)])
def test_empty_disks_elsewhere_need_a_choice(directories, chosen_name, expected_name):
    directories.create_old_directory("lost", "abc")
    for keys in ("", 'migrated_bucket_prefix = "mistyped"'):
        directories.check_refusal(f"{OLD_NAME} .* migrated_bucket_prefix", "d", "def", keys)
    assert directories.start_directory("d", "def", f'migrated_bucket_prefix = "{chosen_name}"') == expected_name
    assert directories.start_directory("e", "efd") == expected_name


def test_wiped_node_that_starts_first_does_not_displace_the_prefix_of_the_first_release(directories):
    directories.create_old_directory("b", "bca", FINGERPRINT, has_owner=False)
    directories.check_refusal("First start a node that has its disk", "a", "abc")
    assert directories.start_directory("b", "bca") == directories.start_directory("a", "abc") == FINGERPRINT


async def test_empty_disks_find_the_old_prefix_in_a_bucket_that_was_filled_by_a_restore(directories, mock_s3):
    directories.create_old_directory("data", "abc")
    assert directories.start_directory("data", "abc") == OLD_NAME
    mock_s3.objects.clear()
    await PrefixClaim(mock_s3.config, SECRETS, OLD_NAME).claim_prefix(create_claim(1, "m", "abc"))
    assert directories.start_directory("b", "bca") == OLD_NAME
    assert directories.start_directory("copy", "def", 'id = "test"') == f"{FINGERPRINT}_test"
    # Release 0.8.0 gave empty disks the new name.
    await PrefixClaim(mock_s3.config, SECRETS, NEW_NAME).claim_prefix(create_claim(2, "m", "abc"))
    directories.check_refusal(f"{OLD_NAME}, {NEW_NAME}.* migrated_bucket_prefix", "c", "cab")
    assert directories.start_directory("c", "cab", f'migrated_bucket_prefix = "{NEW_NAME}"') == NEW_NAME


@pytest.mark.parametrize("has_disks", [False, True])
def test_prefix_from_a_return_to_an_earlier_release_is_chosen_again(directories, has_disks):
    directories.create_old_directory("upgraded", "abc")
    assert directories.start_directory("upgraded", "abc") == OLD_NAME
    directories.create_old_directory("returned", "def", later_name := f"{FINGERPRINT}-1")
    directories.check_refusal("migrated_bucket_prefix", "returned", "def")
    directories.check_refusal(f"{later_name} .* migrated_bucket_prefix", "empty", "def", is_restoring=True)
    name, keys = "returned" if has_disks else "empty", f'migrated_bucket_prefix = "{later_name}"'
    assert directories.start_directory(name, "def", keys, is_restoring=not has_disks) == later_name
    assert directories.start_directory("joining", "efd") == later_name


def test_only_a_first_start_needs_the_bucket(directories, mock_s3):
    directories.start_directory("data")
    mock_s3.intercept_request = lambda request: (403, "InvalidAccessKeyId")
    assert directories.start_directory("data") == NEW_NAME
    with pytest.raises(UnavailableError, match="InvalidAccessKeyId"):
        directories.start_directory("other")


def test_keys_stay_in_the_configuration_file(directories, mock_s3, tmp_path):
    directories.start_directory("data")
    secret_key = mock_s3.config.secret_access_key.encode()
    assert not [path for path in (tmp_path / "data").rglob("*") if path.is_file() and secret_key in path.read_bytes()]
    resumed = resolve_local_deployment(tmp_path / "data")
    assert resumed.config.cluster.s3 == mock_s3.config
    store_deployment(resumed, "1")
    assert secret_key not in (tmp_path / "data" / "specification.json").read_bytes()
    (tmp_path / "expunge.toml").unlink()
    with pytest.raises(InvalidInputError, match="pass --config"):
        resolve_local_deployment(tmp_path / "data")


def create_claim(number, token, addresses, cluster_id="primary"):
    return Claim(cluster_id, Incarnation(number, token), Location(tuple(addresses)))


@pytest.mark.parametrize(
    ("local", "is_permitted"),
    [
        pytest.param(create_claim(1, "m", "xyz"), True, id="every member was replaced"),
        pytest.param(create_claim(2, "a", "xyz"), True, id="replacement"),
        pytest.param(create_claim(1, "a", "xyz"), False, id="other archive, lower token"),
        pytest.param(create_claim(1, "z", "xyz"), False, id="other archive, higher token"),
        pytest.param(create_claim(1, "z", "ayz"), False, id="other archive, on a former member"),
        pytest.param(create_claim(0, "", "xyz"), False, id="restore without a declaration"),
        pytest.param(create_claim(1, "m", "abc", "test"), False, id="other id"),
    ],
)
async def test_only_the_owner_and_its_replacement_write_and_delete(mock_s3, local, is_permitted):
    prefix_claim, owner = PrefixClaim(mock_s3.config, SECRETS, NEW_NAME), create_claim(1, "m", "abc")
    await Bucket(mock_s3.config, NEW_NAME, lambda: prefix_claim.claim_prefix(owner)).write("key", b"1", pytest.fail)
    bucket = Bucket(mock_s3.config, NEW_NAME, lambda: prefix_claim.claim_prefix(local))
    if is_permitted:
        await bucket.delete(["key"])
    else:
        for operation in (bucket.delete(["key"]), bucket.write("other", b"1", pytest.fail)):
            with pytest.raises(UnavailableError, match="belongs to incarnation 1"):
                await operation
    assert await bucket.list_keys() == ([] if is_permitted else ["key"])
    assert await prefix_claim.read_claim() == (local if local.incarnation.number == 2 else owner)


@pytest.mark.parametrize("is_winner_first", [False, True])
async def test_highest_replacement_stops_the_others(mock_s3, is_winner_first):
    prefix_claim = PrefixClaim(mock_s3.config, SECRETS, NEW_NAME)
    original, loser, winner = create_claim(1, "z", "abc"), create_claim(2, "a", "def"), create_claim(2, "b", "xyz")
    for claim in (original, winner) if is_winner_first else (original, loser, winner):
        await prefix_claim.claim_prefix(claim)
    for claim in (original, loser):
        with pytest.raises(UnavailableError, match="belongs to incarnation 2"):
            await prefix_claim.claim_prefix(claim)
