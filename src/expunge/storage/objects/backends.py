"""Selects the object store that the configuration names."""

from collections.abc import Awaitable, Callable

from expunge.config import ProcessSettings
from expunge.errors import InvariantError
from expunge.storage.bucket.objects import Bucket
from expunge.storage.bucket.prefixes import PrefixClaim
from expunge.storage.objects.interface import ObjectStore
from expunge.storage.objects.replicated import ReplicatedObjectStore
from expunge.storage.objects.s3 import S3ObjectStore
from expunge.transport.rpc import RpcPool


def open_bucket(settings: ProcessSettings, check_claim: Callable[[], Awaitable[None]] | None = None) -> Bucket | None:
    """Return None for the `replicated` object store."""
    if (config := settings.config.cluster.s3) is None:
        return None
    if settings.bucket_prefix is None:
        raise InvariantError("settings with [cluster.s3] need a bucket_prefix")
    return Bucket(config, settings.bucket_prefix, check_claim, settings.config.cluster.bucket_replicates_deletions)


def open_prefix_claim(settings: ProcessSettings) -> PrefixClaim | None:
    """Return None for the `replicated` object store."""
    config, prefix_name = settings.config.cluster.s3, settings.bucket_prefix
    return PrefixClaim(config, settings.secrets, prefix_name) if config and prefix_name else None


def open_object_store(settings: ProcessSettings, pool: RpcPool, *, trusts_sweeps: bool = False) -> ObjectStore:
    """See `ObjectClient.trusts_sweeps`."""
    arguments = pool, settings.node, settings.node_directory, settings.config.cluster.nodes
    bucket = open_bucket(settings)
    client = S3ObjectStore(*arguments, bucket) if bucket else ReplicatedObjectStore(*arguments)
    client.trusts_sweeps = trusts_sweeps
    return client
