"""Selects the metadata store that the configuration names."""

from pathlib import Path

from expunge.config import ProcessSettings
from expunge.storage.metadata.interface import MetadataStore
from expunge.storage.metadata.sqlite_metadata import SqliteMetadataStore


def open_metadata_store(settings: ProcessSettings) -> MetadataStore:
    """Return a store that connects on first use."""
    if settings.sqlite_path is not None:
        return SqliteMetadataStore(Path(settings.sqlite_path))

    # gRPC takes about 0.3 s to import.
    from expunge.storage.metadata.etcd_connection import connect_to_etcd
    from expunge.storage.metadata.etcd_metadata import EtcdMetadataStore

    cluster = settings.config.cluster
    connection = connect_to_etcd(settings)
    return EtcdMetadataStore(connection, cluster.etcd_prefix, is_managed=not cluster.etcd_endpoints)
