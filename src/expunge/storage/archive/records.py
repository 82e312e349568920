"""The locations of ledger archives: the configured one, and the files at one that an ArchiveRecord names."""

import functools

from msgspec import msgpack
from msgspec.structs import astuple, replace

from expunge.config import S3_CREDENTIAL_SOURCES, Config, ProcessSettings, S3Config
from expunge.data.tombstones.keys import compute_key_fingerprint
from expunge.errors import InvalidInputError, UnavailableError
from expunge.storage.archive.backends import ArchiveFiles, open_archive_files
from expunge.storage.archive.ledger_archive import ArchiveRecord, IdRules, ShardLayout
from expunge.storage.objects.interface import compute_digest

# The location in a record of a release before 0.8.0, whose cluster had no archive.
NO_LOCATION = "none"
_BUCKET_SCHEME = "s3://"
# Each client has threads or connections, and a stalled mount never releases its threads.
_open_shared_files = functools.cache(open_archive_files)


class MissingKeysError(UnavailableError):
    """The configuration has no keys for the bucket of a recorded archive."""


def create_archive_record(settings: ProcessSettings) -> ArchiveRecord:
    """Return the record of the configured archive, without a marker or an incarnation."""
    if isinstance(location := settings.config.cluster.ledger_archive, S3Config):
        bucket = replace(location, access_key_id="", secret_access_key="")
        url = f"{_BUCKET_SCHEME}{bucket.bucket}/{bucket.prefix}"
        return ArchiveRecord(url, bucket=bucket, cluster_id=settings.cluster_id)
    return ArchiveRecord(location or settings.default_ledger_archive or NO_LOCATION, cluster_id=settings.cluster_id)


def get_location_key(record: ArchiveRecord) -> tuple[str, str]:
    """A bucket of the same name at another endpoint may be the same bucket, a copy of it, or an unrelated one."""
    return record.location, record.bucket.endpoint if record.bucket else ""


def is_same_location(record: ArchiveRecord, other: ArchiveRecord) -> bool:
    return get_location_key(record) == get_location_key(other)


def describe_location(record: ArchiveRecord) -> str:
    return f"{record.location} at {record.bucket.endpoint}" if record.bucket else record.location


def get_shard_layout(config: Config) -> ShardLayout:
    ensemble = config.ensemble
    return ShardLayout(ensemble.shard_count, ensemble.seed, ensemble.placement, ensemble.id_block_size)


def get_id_rules(config: Config) -> IdRules:
    return IdRules(config.ensemble.user_id_type, config.ensemble.record_id_type)


def open_files(settings: ProcessSettings, record: ArchiveRecord, old_layout: ShardLayout | None = None) -> ArchiveFiles:
    """Return the directory of the tombstone key at `record.location`. Before 0.8.0, each layout had its own."""
    key_fingerprint = compute_key_fingerprint(bytes.fromhex(settings.secrets.tombstone_key))
    digest = compute_digest(msgpack.encode((key_fingerprint, *(astuple(old_layout) if old_layout else ()))))
    location = _find_bucket(settings, record) if record.location.startswith(_BUCKET_SCHEME) else record.location
    try:
        return _open_shared_files(location, f"ledger-{digest[:8].hex()}")
    except InvalidInputError as error:  # The bucket's `credentials_file` or `ca_file` is absent or invalid.
        raise MissingKeysError(str(error)) from error


def _find_bucket(settings: ProcessSettings, record: ArchiveRecord) -> S3Config:
    """The ledger stores no keys, so another bucket is opened with the credentials that its endpoint has here."""
    cluster, configured = settings.config.cluster, create_archive_record(settings)
    if isinstance(cluster.ledger_archive, S3Config) and is_same_location(record, configured):
        return cluster.ledger_archive
    for section in (cluster.ledger_archive, cluster.s3):
        if record.bucket and isinstance(section, S3Config) and section.endpoint == record.bucket.endpoint:
            return replace(section, bucket=record.bucket.bucket, prefix=record.bucket.prefix)
    if record.bucket and any(getattr(record.bucket, name) for name, *_ in S3_CREDENTIAL_SOURCES):
        return record.bucket  # A role needs no keys.
    if record.bucket and isinstance(cluster.ledger_archive, S3Config) and record.location == configured.location:
        # The keys are valid if the recorded endpoint is an alias of the configured one.
        return replace(cluster.ledger_archive, endpoint=record.bucket.endpoint)
    raise MissingKeysError("the configuration has no credentials for the endpoint of this bucket")
