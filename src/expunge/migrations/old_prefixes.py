"""The bucket prefixes that a release before 0.8.0 created. They stay in place, and a link gives one a cluster id.

PREFIX/FINGERPRINT/                    the objects of a cluster that release 0.1.0 created; it has no owner record
PREFIX/FINGERPRINT-HASH/               those of a later cluster, whose `bucket.json` names the prefix
PREFIX/FINGERPRINT-owners/NAME         where the cluster of the prefix NAME ran, as JSON
PREFIX/FINGERPRINT-links/CLUSTER_ID    the name of that cluster's prefix

Without a link, the claims of `storage/bucket/prefixes.py` show which prefix a cluster id has written.
"""

import contextlib
from pathlib import Path
from typing import TypeVar

import msgspec
import obstore

from expunge.config import DEFAULT_CLUSTER_ID, FIRST_QUORUM_GENERATION, S3Config, Secrets
from expunge.errors import InvalidInputError, NotFoundError, UnavailableError
from expunge.identity.claims import Claim, Incarnation, Location, judge_claim
from expunge.storage.bucket.prefixes import format_key_fingerprint, format_prefix_name
from expunge.storage.bucket.s3_client import create_store, translate_errors
from expunge.storage.bucket.s3_listing import list_directory

Value = TypeVar("Value")

BINDING_FILE_NAME = "bucket.json"
_NO_PREFIX_NAME = "none"


class _Owner(msgspec.Struct, frozen=True):
    locations: tuple[str, ...]
    generation: int = 0


class _Prefix(msgspec.Struct, frozen=True):
    name: str
    owner_locations: tuple[str, ...]


class _Binding(msgspec.Struct, frozen=True):
    prefix: _Prefix


class OldPrefixes:
    """Every method blocks, and raises UnavailableError if the bucket does not answer.

    Each returns the name of the prefix of `cluster_id`, or raises InvalidInputError without a write.
    """

    def __init__(self, config: S3Config, secrets: Secrets, cluster_id: str, location: Location) -> None:
        self._store = create_store(config, "")
        self._fingerprint = format_key_fingerprint(secrets)
        self._new_name = format_prefix_name(secrets, cluster_id)
        self._claim = Claim(cluster_id, Incarnation(), location)

    def link_directory(
        self, data_directory: Path, last_location: Location | None, is_moved: bool, chosen_name: str | None
    ) -> str:
        """For a `data_directory` of an earlier release. `last_location` is where its configuration ran, if known."""
        name, cluster_id = self._fingerprint, self._claim.cluster_id
        if (path := data_directory / BINDING_FILE_NAME).exists():
            try:
                prefix = msgspec.json.decode(path.read_bytes(), type=_Binding).prefix
            except (OSError, msgspec.DecodeError) as error:
                raise InvalidInputError(f"{path}: {error}") from error
            name, last_location = prefix.name, Location(prefix.owner_locations)
        links = self._read_records("links", str)
        if links.get(cluster_id) == name:
            return name
        description = f"{data_directory} references the objects under the bucket prefix {name}"
        if cluster_id in links and chosen_name != name:
            raise InvalidInputError(
                f'{description}, and the cluster "{cluster_id}" continues {links[cluster_id]}. If this is a test'
                " restore, set [cluster] id. If it was replaced, delete it. If that one is the test restore, stop it,"
                f" and delete the object {self._fingerprint}-links/{cluster_id}. If the cluster has returned to an"
                " earlier release in this directory, set [cluster] migrated_bucket_prefix to the first name"
            )
        last_location = self._read_owner_locations().get(name, last_location)
        if name in links.values() or not (is_moved or self._is_own_location(last_location)):
            owner = f"the cluster at {last_location.describe_members()}" if last_location else "an unrecorded path"
            raise InvalidInputError(
                f"{description}, which belongs to {owner}. If that cluster has stopped and this is its directory,"
                " start once with --moved. For a copy, run `expunge restore --copy --backup` in an empty directory"
            )
        return self._write_link(name)

    def link_empty_directory(self, chosen_name: str | None, is_restoring: bool) -> str:
        """`chosen_name` is `[cluster] migrated_bucket_prefix`."""
        links = self._read_records("links", str)
        if name := links.get(self._claim.cluster_id):
            needs_choice = is_restoring and self._claim.cluster_id == DEFAULT_CLUSTER_ID and chosen_name != name
            return self._choose_again(name, links, chosen_name) if needs_choice else name
        # A cluster that has moved to another bucket by a restore keeps its prefix, and has no link there.
        claims = self._read_records("claims", Claim)
        names = sorted(name for name, claim in claims.items() if claim.cluster_id == self._claim.cluster_id)
        if chosen_name in names:
            return self._write_link(chosen_name)
        if len(names) == 1:
            return names[0]
        if names:
            raise InvalidInputError(
                f'the cluster "{self._claim.cluster_id}" has written the bucket prefixes {", ".join(names)}. Set'
                " [cluster] migrated_bucket_prefix to the one that it wrote last, and delete the others"
            )
        if self._claim.cluster_id != DEFAULT_CLUSTER_ID:
            return self._new_name
        locations: dict[str, Location | None] = {**self._read_owner_locations()}
        if list_directory(self._store, self._fingerprint, max_count=1):
            locations.setdefault(self._fingerprint, None)
        locations = {name: location for name, location in locations.items() if name not in links.values()}
        if not locations:
            return self._new_name
        if chosen_name == _NO_PREFIX_NAME:
            return self._write_link(self._new_name)
        if chosen_name is not None and chosen_name in locations:
            return self._write_link(chosen_name)
        if chosen_name is None and len(locations) == 1 and self._is_own_location(*locations.values()):
            return self._write_link(*locations)
        descriptions = [f"{name} (at {item.describe_members()})" if item else name for name, item in locations.items()]
        raise InvalidInputError(
            f"the bucket has prefixes that an earlier release wrote for these secrets: {'; '.join(descriptions)}. First"
            " start a node that has its disk. If none is left, set [cluster] migrated_bucket_prefix to the cluster's"
            f' prefix, or to "{_NO_PREFIX_NAME}". If this is a separate cluster, set [cluster] id instead'
        )

    def _choose_again(self, linked_name: str, links: dict[str, str], chosen_name: str | None) -> str:
        """A return to an earlier release, after the link was written, has created another prefix."""
        locations = {name: item for name, item in self._read_owner_locations().items() if name not in links.values()}
        if chosen_name is not None and chosen_name in locations:
            return self._write_link(chosen_name)
        if not locations or (chosen_name == _NO_PREFIX_NAME and linked_name == self._new_name):
            return linked_name
        descriptions = [f"{name} (at {item.describe_members()})" for name, item in locations.items()]
        raise InvalidInputError(
            f"the cluster has continued the bucket prefix {linked_name}, and an earlier release also wrote"
            f" {'; '.join(descriptions)}. Set [cluster] migrated_bucket_prefix to the one that the cluster wrote last"
        )

    def _is_own_location(self, location: Location | None) -> bool:
        if location is None:
            return False
        return judge_claim(self._claim, Claim(self._claim.cluster_id, Incarnation(), location)).permits_writes

    def _read_owner_locations(self) -> dict[str, Location]:
        owners = self._read_records("owners", _Owner).items()
        return {name: Location(item.locations, max(item.generation, FIRST_QUORUM_GENERATION)) for name, item in owners}

    def _read_records(self, kind: str, value_type: type[Value]) -> dict[str, Value]:
        directory, records = f"{self._fingerprint}-{kind}", {}
        for name in list_directory(self._store, directory):
            try:
                with contextlib.suppress(NotFoundError), translate_errors():
                    data = obstore.get(self._store, f"{directory}/{name}").bytes()
                    records[name] = msgspec.json.decode(data, type=value_type)
            except msgspec.DecodeError as error:
                raise UnavailableError(f"S3: {directory}/{name} is damaged: {error}") from error
        return records

    def _write_link(self, name: str) -> str:
        with translate_errors():
            obstore.put(self._store, f"{self._fingerprint}-links/{self._claim.cluster_id}", msgspec.json.encode(name))
        return name
