"""Selects the bucket prefix of a deployment, before any of its processes starts.

`bucket.json` in the data directory names the prefix, and its owner record in the bucket shows whether the directory is
a copy. A node with an empty directory asks its peers. Without an answer, it takes a prefix only if `[cluster] nodes`
has every recorded address, as after the loss of every disk, and `join_prefix` corrects that choice later.
"""

import asyncio
import itertools
import logging
import socket
from collections.abc import Callable, Coroutine, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from secrets import token_hex
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from expunge.cluster.files import write_private_file
from expunge.config import BucketPrefix, ClusterConfig, Quorum, Secrets
from expunge.errors import InvalidInputError, UnavailableError
from expunge.services.peer_storage import fetch_storage_reports
from expunge.storage.bucket.owners import OwnerRecords, is_prefix_owner
from expunge.storage.owner import ClusterLocation, Owner, create_hosts_location, list_addresses

logger = logging.getLogger(__name__)

Result = TypeVar("Result")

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
        quorum: Quorum,
    ) -> None:
        if cluster.s3 is None:
            raise InvalidInputError("the cluster has no [cluster.s3]")
        self._data_directory = data_directory.resolve()
        self._cluster = cluster
        self._secrets = secrets
        self._node_name = node_name
        self._stored_cluster = stored_cluster
        self._records = OwnerRecords(cluster.s3, secrets)
        self._short_timeout_records = OwnerRecords(cluster.s3, secrets, _CACHED_TIMEOUT_SECONDS)
        # Other machines reach the bucket too, and may use the same path.
        directory_location = ClusterLocation(Owner((f"{socket.gethostname()}:{self._data_directory}",)))
        self._location = create_hosts_location(quorum, cluster.nodes) if node_name else directory_location

    def bind_prefix(self, is_restoring: bool) -> BucketPrefix:
        """Return the cluster's prefix, or raise InvalidInputError if the directory references another cluster's."""
        binding = self._read_binding()
        is_cached = binding and (self._node_name or binding.prefix.owner_locations == self._location.owner.locations)
        try:
            owners = (self._short_timeout_records if is_cached else self._records).read_owners()
        except UnavailableError as error:
            if binding is None or not is_cached:
                raise
            # The stores verify the ownership before they write or delete.
            logger.warning("starting without the bucket: %s", error)
            return binding.prefix

        owned_name = self._records.find_prefix_by_location(owners, self._location)
        name = self._find_referenced_prefix(binding, owners, owned_name)
        if name and name not in owners and binding is None and self._node_name is None:
            raise InvalidInputError(
                f"{self._data_directory} is from release 0.1.0, which recorded no owner of the bucket prefix {name},"
                " and a copy of the directory would delete its original's objects. If this is the original, run"
                f" `expunge adopt-prefix {name}` once. For a copy, restore a backup into a new directory"
            )
        other_owner = self._find_other_owner(name, owners, binding) if name else None
        if name and not other_owner:
            return self._claim_prefix(name, owners)
        peer_name = self._fetch_peer_prefix(owners)
        # A peer whose quorum has no majority in `nodes` may be a rehearsal on a removed machine.
        is_peer_unlisted = peer_name and not self._location.has_majority_of(owners[peer_name])
        if is_peer_unlisted and owned_name and name is None and not is_restoring:
            return self._claim_prefix(owned_name, owners)
        if peer_name and (name in (None, peer_name) or is_restoring):
            return self._claim_prefix(peer_name, owners)
        if other_owner and not is_restoring:
            raise InvalidInputError(
                f"{self._data_directory} references the objects under the bucket prefix {name}, which belongs to"
                f" the cluster at {', '.join(other_owner.locations)}. For a copy, `expunge restore --backup` uses"
                f" a new prefix. If that cluster has moved here, run `expunge adopt-prefix {name}`"
            )
        return self._claim_prefix(owned_name or self._create_prefix_name(owners), owners)

    def join_prefix(self, prefix: BucketPrefix) -> None:
        """Replace the prefix that this node chose while no peer answered with the cluster's `prefix`."""
        if binding := self._read_binding():
            if self._records.has_objects(binding.prefix.name):
                raise InvalidInputError(
                    f"this node has objects under the bucket prefix {binding.prefix.name}, and the cluster uses"
                    f" {prefix.name}: move those under `batches/` and `shard-*/` there, and delete the rest"
                )
            self._records.delete_owner(binding.prefix.name)
        self._write_binding(prefix.name, prefix.adoption_id)

    def adopt_prefix(self, name: str, adopt_archive: Callable[[Owner], bool]) -> None:
        """Make this cluster the owner of the prefix `name`, in place of an empty prefix that it may own.

        `adopt_archive` gets the previous owner, and returns False if that has no archive although it should.
        """
        owners = self._records.read_owners()
        if name not in owners and name != self._records.legacy_prefix_name:
            raise InvalidInputError(f"the bucket has no prefix {name!r} for this tombstone_key, only {list(owners)}")
        if (owned_name := self._records.find_prefix_by_location(owners, self._location)) and owned_name != name:
            if self._records.has_objects(owned_name):
                raise InvalidInputError(f"this cluster has objects under {owned_name}, which no purge would reach")
            self._records.delete_owner(owned_name)
        binding = self._read_binding()
        # The ledger of a directory that references the prefix names its archive, so its start makes this check.
        if name in owners and not adopt_archive(owners[name]) and not (binding and binding.prefix.name == name):
            raise InvalidInputError(
                f"[cluster] ledger_archive has no archive of the cluster at {', '.join(owners[name].locations)}, so its"
                " erased users could return. Make it available, or pass --skip-archive-check if it is lost"
            )
        # The generation of an empty data directory is unknown. The first leader records it.
        self._records.write_owner(name, Owner(self._location.owner.locations, adoption_id=token_hex(16)))

    def _claim_prefix(self, name: str, owners: Mapping[str, Owner]) -> BucketPrefix:
        recorded = owners.get(name)
        owner = replace(self._location.owner, adoption_id=recorded.adoption_id if recorded else "")
        # On several machines, only the leader knows the current quorum.
        if recorded is None or (self._node_name is None and recorded != owner):
            self._records.write_owner(name, owner)
        return self._write_binding(name, owner.adoption_id)

    def _fetch_peer_prefix(self, owners: Mapping[str, Owner]) -> str | None:
        """Return the name of the prefix that most of the running peers use and own."""
        nodes = self._cluster.nodes if self._node_name else ()
        names = [
            prefix.name
            for report in _run_coroutine(fetch_storage_reports(self._cluster, self._secrets, nodes))
            if (prefix := report.bucket_prefix)
            and prefix.name in owners
            and is_prefix_owner(prefix, create_hosts_location(report.quorum, nodes), owners[prefix.name])
        ]
        return max(names, key=names.count, default=None)

    def _find_referenced_prefix(
        self, binding: StoredBinding | None, owners: Mapping[str, Owner], owned_name: str | None
    ) -> str | None:
        """Return the prefix that this directory already uses, or None to follow the peers or the records."""
        legacy_name = self._records.legacy_prefix_name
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
            previous_owner = Owner(binding.prefix.owner_locations, adoption_id=binding.prefix.adoption_id)
            if owner in (None, previous_owner) and self._is_renamed(binding):
                return None
            owner = owner or previous_owner
        elif owner is None and self._stored_cluster is not None:
            owner = Owner(list_addresses(self._stored_cluster.nodes))  # Release 0.1 recorded no owner.
        prefix = binding.prefix if binding else BucketPrefix(name, ())
        return None if owner is None or is_prefix_owner(prefix, self._location, owner) else owner

    def _is_renamed(self, binding: StoredBinding) -> bool:
        return (
            self._node_name is None
            and (binding.host_name, binding.inode) == (socket.gethostname(), self._data_directory.stat().st_ino)
            # A mounted snapshot has the same inode numbers as its original.
            and not Path(binding.data_directory, BINDING_FILE_NAME).exists()
        )

    def _create_prefix_name(self, owners: Mapping[str, Owner]) -> str:
        """Raises InvalidInputError if it is unclear whether an existing prefix is this cluster's."""
        for name, owner in owners.items():
            description = f"the bucket prefix {name} of the cluster at {', '.join(owner.locations)}"
            if self._location.has_majority_of(owner):
                raise InvalidInputError(
                    f"[cluster] nodes has most, but not all, of the addresses that own {description}. If that is this"
                    " cluster, first start a node that has its disk or, if none is left, run"
                    f" `expunge adopt-prefix {name}`. For a copy, use other hosts or ports"
                )
            logger.warning(
                "erasures in this cluster do not reach %s. If that cluster is lost, delete the prefix", description
            )
        name = f"{self._records.legacy_prefix_name}-{self._location.owner.compute_id()}"
        # A cluster that was created here and has since moved keeps the name.
        candidates = itertools.chain([name], (f"{name}-{number}" for number in itertools.count(2)))
        return next(candidate for candidate in candidates if candidate not in owners)

    def _read_binding(self) -> StoredBinding | None:
        path = self._data_directory / BINDING_FILE_NAME
        try:
            return msgspec.json.decode(path.read_bytes(), type=StoredBinding) if path.exists() else None
        except (OSError, msgspec.DecodeError) as error:
            raise InvalidInputError(f"{path}: {error}") from error

    def _write_binding(self, name: str, adoption_id: str) -> BucketPrefix:
        prefix, directory = BucketPrefix(name, self._location.owner.locations, adoption_id), self._data_directory
        if directory.is_dir():  # `expunge restore --config` needs no data directory.
            binding = StoredBinding(prefix, socket.gethostname(), str(directory), directory.stat().st_ino)
            if binding != self._read_binding():
                write_private_file(directory / BINDING_FILE_NAME, msgspec.json.encode(binding))
        return prefix


def _run_coroutine(coroutine: Coroutine[Any, Any, Result]) -> Result:
    with ThreadPoolExecutor(1) as executor:  # The caller's thread may already run an event loop.
        return executor.submit(asyncio.run, coroutine).result()
