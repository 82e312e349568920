"""What a node has loaded from its files of secrets and certificates."""

from expunge.config import ProcessSettings, S3Config
from expunge.errors import InvalidInputError
from expunge.formats import Message
from expunge.protocol import Request
from expunge.storage.bucket.credentials import watch_bucket_files
from expunge.transport.secrets_file import watch_secrets
from expunge.transport.tls_identity import watch_identities

STATE_TIMEOUT_SECONDS = 3


class SecretsState(Message, frozen=True):
    # See `compute_secrets_fingerprint`.
    fingerprint: str
    # Why the last valid secrets are kept.
    error: str
    # The node's managed etcd member trusts the authorities of earlier secrets, or is restarting for that reason.
    has_outdated_etcd: bool
    # The node's member is restarting, or is about to unless a peer has this flag too.
    claims_etcd_restart: bool


class GetSecretsState(Request[SecretsState], frozen=True):
    """A supervisor answers this."""


def find_reload_error(settings: ProcessSettings) -> str:
    """Return why the node keeps the previous content of some files, or an empty string."""
    cluster = settings.config.cluster
    errors = [watch_secrets(settings).get_error(), *(identity.get_error() for identity in watch_identities(cluster))]
    try:
        for bucket in (cluster.s3, cluster.ledger_archive):
            if isinstance(bucket, S3Config):
                errors.append(watch_bucket_files(bucket).get_error())
    except (OSError, ValueError, InvalidInputError) as error:  # This process has no valid content of that file yet.
        errors.append(str(error))
    return "; ".join(dict.fromkeys(filter(None, errors)))
