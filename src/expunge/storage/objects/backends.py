"""Selects the object store that the configuration names."""

import functools

from expunge.config import ProcessSettings
from expunge.errors import InvariantError
from expunge.storage.bucket.objects import Bucket
from expunge.storage.objects.interface import ObjectStore
from expunge.storage.objects.replicated import ReplicatedObjectStore
from expunge.storage.objects.s3 import S3ObjectStore
from expunge.storage.owner import read_cluster_location
from expunge.transport.rpc import RpcPool


def open_bucket(settings: ProcessSettings) -> Bucket | None:
    """Return None for the `replicated` object store."""
    if (config := settings.config.cluster.s3) is None:
        return None
    if settings.bucket_prefix is None:
        raise InvariantError("settings with [cluster.s3] need a bucket_prefix")
    read_location = None if settings.is_local_cluster else functools.partial(read_cluster_location, settings)
    return Bucket(config, settings.secrets, settings.bucket_prefix, read_location)


def open_object_store(settings: ProcessSettings, pool: RpcPool) -> ObjectStore:
    cluster = settings.config.cluster
    if bucket := open_bucket(settings):
        return S3ObjectStore(pool, settings.node, settings.node_directory, cluster.nodes, bucket)
    return ReplicatedObjectStore(pool, settings.node, settings.node_directory, cluster.nodes)
