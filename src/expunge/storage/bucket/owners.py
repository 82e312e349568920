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
from msgspec.structs import replace

from expunge.config import BucketPrefix, S3Config, Secrets
from expunge.data.tombstones.keys import compute_key_fingerprint
from expunge.errors import NotFoundError, UnavailableError
from expunge.storage.bucket.s3_client import RETRY_TIMEOUT_SECONDS, create_store, translate_errors
from expunge.storage.bucket.s3_listing import list_directory
from expunge.storage.owner import ClusterLocation, Owner

# Under a cluster's prefix. Every start writes it, so it does not show that the prefix holds data.
IDENTITY_FILE_NAME = "identity.json"


class OwnerRecords:
    """Every method blocks, and raises UnavailableError if the bucket does not answer."""

    def __init__(self, config: S3Config, secrets: Secrets, timeout_seconds: float = RETRY_TIMEOUT_SECONDS) -> None:
        self.legacy_prefix_name = compute_key_fingerprint(bytes.fromhex(secrets.tombstone_key)).hex()
        self._directory = f"{self.legacy_prefix_name}-owners"
        self._root_store = create_store(config, "", timeout_seconds, timeout_seconds)
        self._store = create_store(config, self._directory, timeout_seconds, timeout_seconds)

    def read_owners(self) -> dict[str, Owner]:
        """Return the owners by prefix name."""
        owners = {}
        for name in list_directory(self._root_store, self._directory):
            try:
                with contextlib.suppress(NotFoundError), translate_errors():
                    owners[name] = msgspec.json.decode(obstore.get(self._store, name).bytes(), type=Owner)
            except msgspec.DecodeError as error:
                raise UnavailableError(f"S3: {self._store.prefix}/{name} is not an owner record: {error}") from error
        return owners

    def verify_owner(self, prefix: BucketPrefix, cluster: ClusterLocation) -> Owner | None:
        """Return the record of `prefix`, if it has one, or raise UnavailableError unless `cluster` still owns it."""
        owners = self.read_owners()
        recorded, located_name = owners.get(prefix.name), self.find_prefix_by_location(owners, cluster)
        if located_name not in (None, prefix.name) and (recorded is None or located_name == self.legacy_prefix_name):
            raise UnavailableError(
                f"S3: the cluster owns the prefix {located_name}, not {prefix.name}; restart this node"
            )
        if recorded and not is_prefix_owner(prefix, cluster, recorded):
            raise UnavailableError(f"S3: the prefix {prefix.name} now belongs to the cluster at {recorded.locations}")
        return recorded

    def update_owner(self, prefix: BucketPrefix, cluster: ClusterLocation) -> None:
        """Record the current location of `cluster`, or raise UnavailableError unless it still owns `prefix`."""
        recorded = self.verify_owner(prefix, cluster)
        if (owner := replace(cluster.owner, adoption_id=(recorded or prefix).adoption_id)) != recorded:
            self.write_owner(prefix.name, owner)

    def find_prefix_by_location(self, owners: Mapping[str, Owner], cluster: ClusterLocation) -> str | None:
        """Return the name of the prefix whose recorded owner ran only at the addresses of `cluster`."""
        quorum = ClusterLocation(cluster.owner)
        return max(
            (name for name, recorded in owners.items() if cluster.compute_overlap(recorded) == 1),
            # `[cluster] nodes` may still list removed machines, on which a rehearsal has run since.
            key=lambda name: (
                quorum.compute_overlap(owners[name]),
                name == self.legacy_prefix_name,
                owners[name].generation > 0,
            ),
            default=None,
        )

    def write_owner(self, prefix_name: str, owner: Owner) -> None:
        with translate_errors():
            obstore.put(self._store, prefix_name, msgspec.json.encode(owner))

    def delete_owner(self, prefix_name: str) -> None:
        with contextlib.suppress(NotFoundError), translate_errors():
            obstore.delete(self._store, [prefix_name])

    def has_objects(self, prefix_name: str) -> bool:
        return any(name != IDENTITY_FILE_NAME for name in list_directory(self._root_store, prefix_name, max_count=2))


def is_prefix_owner(prefix: BucketPrefix, cluster: ClusterLocation, recorded: Owner) -> bool:
    """Return whether `cluster`, whose data directories name `prefix`, is its owner rather than a copy."""
    overlap = cluster.compute_overlap(recorded)
    if recorded.adoption_id != prefix.adoption_id:
        return overlap == 1 and ClusterLocation(cluster.owner).compute_overlap(recorded) > 0
    if recorded.generation:
        # The leader updates the record only after the quorum has changed, and the bucket may be down then.
        return cluster.has_majority_of(recorded) or cluster.owner.generation > recorded.generation
    # No leader has written this record yet, so it may list any number of machines that have left.
    return 2 * overlap >= 1 or round(overlap * len(recorded.locations)) > 1
