"""The records in an S3 bucket that name the owner of each prefix.

A store deletes every object under its prefix that its own cluster does not reference. Clusters with the same
tombstone_key, such as production and a rehearsed restore, therefore need different prefixes:

    PREFIX/FINGERPRINT-ID/                      the objects of one cluster
    PREFIX/FINGERPRINT/                         the objects of a cluster that release 0.1 created
    PREFIX/FINGERPRINT-owners/FINGERPRINT-ID    the Owner of that prefix, as JSON
"""

import contextlib
from collections.abc import Mapping

import msgspec
import obstore

from expunge.config import S3Config, Secrets
from expunge.data.keys import compute_key_fingerprint
from expunge.errors import NotFoundError, UnavailableError
from expunge.storage.owner import Owner
from expunge.storage.s3_client import RETRY_TIMEOUT_SECONDS, create_store, translate_errors


class OwnerRecords:
    """Every method blocks, and raises UnavailableError if the bucket does not answer."""

    def __init__(self, config: S3Config, secrets: Secrets, timeout_seconds: float = RETRY_TIMEOUT_SECONDS) -> None:
        self.legacy_prefix_name = compute_key_fingerprint(bytes.fromhex(secrets.tombstone_key)).hex()
        self._config = config
        self._store = create_store(config, f"{self.legacy_prefix_name}-owners", timeout_seconds, timeout_seconds)

    def read_owners(self) -> dict[str, Owner]:
        """Return the owners by prefix name."""
        owners = {}
        with translate_errors():
            items = obstore.list(self._store).collect()
        for name in sorted(item["path"] for item in items):
            try:
                with contextlib.suppress(NotFoundError), translate_errors():
                    owners[name] = msgspec.json.decode(obstore.get(self._store, name).bytes(), type=Owner)
            except msgspec.DecodeError as error:
                raise UnavailableError(f"S3: {self._store.prefix}/{name} is not an owner record: {error}") from error
        return owners

    def write_owner(self, prefix_name: str, owner: Owner) -> None:
        with translate_errors():
            obstore.put(self._store, prefix_name, msgspec.json.encode(owner))

    def delete_owner(self, prefix_name: str) -> None:
        with contextlib.suppress(NotFoundError), translate_errors():
            obstore.delete(self._store, [prefix_name])

    def has_objects(self, prefix_name: str) -> bool:
        with translate_errors():
            return any(obstore.list(create_store(self._config, prefix_name), chunk_size=1))


def find_owned_prefix(owners: Mapping[str, Owner], owner: Owner) -> str | None:
    """Return the name of the prefix of `owner`."""
    names = sorted(name for name, recorded in owners.items() if owner.is_successor_of(recorded))
    # A cluster can grow onto the hosts of a past rehearsal, whose record then matches too, but less closely.
    return max(names, key=lambda name: len(set(owner.locations) & set(owners[name].locations)), default=None)
