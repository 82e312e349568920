"""Selects the bucket prefix of a deployment, before any of its processes starts.

The owner records in the bucket decide. `bucket.json` in the data directory caches the decision, so that a node starts
while the bucket is down, and it shows that a copied directory references the objects of another cluster.
"""

import asyncio
import itertools
import logging
import socket
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from expunge.cluster.files import write_private_file
from expunge.cluster.ports import is_listening
from expunge.config import BucketPrefix, ClusterConfig, NodeConfig, Secrets
from expunge.errors import InvalidInputError, UnavailableError
from expunge.storage.bucket_owners import OwnerRecords, find_owned_prefix
from expunge.storage.owner import Owner, create_hosts_owner

logger = logging.getLogger(__name__)

BINDING_FILE_NAME = "bucket.json"
# A node whose cached prefix is usable waits only this long for the bucket.
_CACHED_TIMEOUT_SECONDS = 2


class StoredBinding(msgspec.Struct, frozen=True):
    prefix: BucketPrefix
    # These three distinguish a renamed data directory from a copy.
    host_name: str
    data_directory: str
    inode: int


class BucketBinder:
    """`node_name` is None under `expunge up`. `stored_cluster` is the configuration of the directory's last start."""

    def __init__(
        self,
        data_directory: Path,
        cluster: ClusterConfig,
        secrets: Secrets,
        node_name: str | None,
        stored_cluster: ClusterConfig | None,
    ) -> None:
        if cluster.s3 is None:
            raise InvalidInputError("the cluster has no [cluster.s3]")
        self._data_directory = data_directory.resolve()
        self._cluster = cluster
        self._node_name = node_name
        self._stored_cluster = stored_cluster
        self._records = OwnerRecords(cluster.s3, secrets)
        self._short_timeout_records = OwnerRecords(cluster.s3, secrets, _CACHED_TIMEOUT_SECONDS)
        # Other machines reach the bucket too, and may use the same path.
        directory_owner = Owner((f"{socket.gethostname()}:{self._data_directory}",))
        self._owner = create_hosts_owner(cluster.nodes) if node_name else directory_owner

    def bind_prefix(self, is_restoring: bool) -> BucketPrefix:
        """Return the cluster's prefix, or raise InvalidInputError if the directory references another cluster's."""
        binding = self._read_binding()
        is_cached = binding is not None and binding.prefix.owner_locations == self._owner.locations
        try:
            owners = (self._short_timeout_records if is_cached else self._records).read_owners()
        except UnavailableError as error:
            if binding is None or not is_cached:
                raise
            # The stores verify the ownership before they write or delete.
            logger.warning("starting without the bucket: %s", error)
            return binding.prefix

        owned_name = find_owned_prefix(owners, self._owner)
        name = self._find_referenced_prefix(binding, owners) or owned_name
        if name is not None and (other_owner := self._find_other_owner(name, owners, binding)):
            if not is_restoring:
                raise InvalidInputError(
                    f"{self._data_directory} references the objects under the bucket prefix {name}, which belongs to"
                    f" the cluster at {', '.join(other_owner.locations)}. For a copy, `expunge restore --backup` uses"
                    f" a new prefix. If that cluster has moved here, run `expunge adopt-prefix {name}`"
                )
            name = owned_name
        if name is None:
            name = self._create_prefix_name(owners)
            for other_name, owner in owners.items():
                logger.warning(
                    "erasures in this cluster do not reach the bucket prefix %s of the cluster at %s. If that cluster"
                    " is lost, delete the prefix",
                    other_name,
                    ", ".join(owner.locations),
                )
        if owners.get(name) != self._owner:
            self._records.write_owner(name, self._owner)
        return self._write_binding(name)

    def adopt_prefix(self, name: str) -> None:
        """Make this cluster the owner of the prefix `name`, in place of an empty prefix that it may own."""
        owners = self._records.read_owners()
        if name not in owners and name != self._records.legacy_prefix_name:
            raise InvalidInputError(f"the bucket has no prefix {name!r} for this tombstone_key, only {list(owners)}")
        if (owned_name := find_owned_prefix(owners, self._owner)) is not None and owned_name != name:
            if self._records.has_objects(owned_name):
                raise InvalidInputError(f"this cluster has objects under {owned_name}, which no purge would reach")
            self._records.delete_owner(owned_name)
        self._records.write_owner(name, self._owner)

    def _find_referenced_prefix(self, binding: StoredBinding | None, owners: Mapping[str, Owner]) -> str | None:
        """Return the prefix that this directory or its peers already use, or None to follow the records."""
        legacy_name, owned_name = self._records.legacy_prefix_name, find_owned_prefix(owners, self._owner)
        if owned_name == legacy_name:
            return legacy_name
        if binding is not None:
            is_replaced_by_adoption = owned_name and binding.prefix.name not in owners
            return None if is_replaced_by_adoption else binding.prefix.name
        if owned_name and not self._stored_cluster:
            return None
        if owned_name:
            # A wiped node may have started before its peers of release 0.1, and created a prefix that they lack.
            return legacy_name if legacy_name in owners or self._records.has_objects(legacy_name) else None
        # Only release 0.1 leaves a directory without a binding.
        return legacy_name if self._stored_cluster else None

    def _find_other_owner(self, name: str, owners: Mapping[str, Owner], binding: StoredBinding | None) -> Owner | None:
        """Return the owner of the prefix `name`, unless that is this cluster."""
        owner = owners.get(name)
        if binding is not None:
            previous_owner = Owner(binding.prefix.owner_locations)
            if owner in (None, previous_owner) and self._is_renamed(binding):
                return None
            owner = owner or previous_owner
        elif owner is None and self._stored_cluster is not None:
            # Release 0.1 recorded no path. Under `up`, a copy is detectable only by the running original's ports.
            nodes = self._stored_cluster.nodes
            if self._node_name or (nodes != self._cluster.nodes and _has_listening_store(nodes)):
                owner = create_hosts_owner(nodes)
        return None if owner is None or self._owner.is_successor_of(owner) else owner

    def _is_renamed(self, binding: StoredBinding) -> bool:
        return (
            self._node_name is None
            and (binding.host_name, binding.inode) == (socket.gethostname(), self._data_directory.stat().st_ino)
            # A mounted snapshot has the same inode numbers as its original.
            and not Path(binding.data_directory, BINDING_FILE_NAME).exists()
        )

    def _create_prefix_name(self, owners: Mapping[str, Owner]) -> str:
        name = f"{self._records.legacy_prefix_name}-{self._owner.compute_id()}"
        # A cluster that was created here and has since moved keeps the name.
        candidates = itertools.chain([name], (f"{name}-{number}" for number in itertools.count(2)))
        return next(candidate for candidate in candidates if candidate not in owners)

    def _read_binding(self) -> StoredBinding | None:
        path = self._data_directory / BINDING_FILE_NAME
        try:
            return msgspec.json.decode(path.read_bytes(), type=StoredBinding) if path.exists() else None
        except (OSError, msgspec.DecodeError) as error:
            raise InvalidInputError(f"{path}: {error}") from error

    def _write_binding(self, name: str) -> BucketPrefix:
        prefix, directory = BucketPrefix(name, self._owner.locations), self._data_directory
        if directory.is_dir():  # `expunge restore --config` needs no data directory.
            binding = StoredBinding(prefix, socket.gethostname(), str(directory), directory.stat().st_ino)
            if binding != self._read_binding():
                write_private_file(directory / BINDING_FILE_NAME, msgspec.json.encode(binding))
        return prefix


def _has_listening_store(nodes: Iterable[NodeConfig]) -> bool:
    async def probe_nodes() -> bool:
        return any(await asyncio.gather(*(is_listening(node, "store") for node in nodes)))

    with ThreadPoolExecutor(1) as executor:  # The caller's thread may already run an event loop.
        return executor.submit(lambda: asyncio.run(probe_nodes())).result()
