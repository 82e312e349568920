"""What all nodes of a cluster must agree on. A node that differs would place records or train them differently."""

import msgspec

from expunge.config import ProcessSettings
from expunge.data.tombstones.keys import compute_key_fingerprint
from expunge.errors import ForeignNodeError
from expunge.formats import ClusterIdentity

# In the metadata store. The first leader writes it, and a restore replaces it.
IDENTITY_KEY = "control/identity"
# In the metadata store: random bytes from its first leader. Versions are comparable only under one value.
CLUSTER_ID_KEY = "control/cluster-id"


def create_identity(settings: ProcessSettings) -> ClusterIdentity:
    key_fingerprint = compute_key_fingerprint(bytes.fromhex(settings.secrets.tombstone_key))
    return ClusterIdentity(settings.config.get_specification(), settings.model_version, key_fingerprint)


def describe_object_store(settings: ProcessSettings) -> str:
    """Return a name that is equal on all nodes with the same object store. It omits the endpoint, which has aliases."""
    if (s3 := settings.config.cluster.s3) and settings.bucket_prefix:
        return f"s3://{s3.bucket}/{s3.prefix}/{settings.bucket_prefix}"
    return "replicated"


def check_identity(node_identity: ClusterIdentity, cluster_identity: ClusterIdentity) -> None:
    if differences := [
        f"{name} is {value} on this node and {getattr(cluster_identity, name)} in the cluster"
        for name, value in msgspec.structs.asdict(node_identity).items()
        if value != getattr(cluster_identity, name)
    ]:
        raise ForeignNodeError(f"this node does not belong to the cluster: {'; '.join(differences)}")
