"""Stored structs and keys: objects, ledger items, and what predictors read from the metadata store.

Structs are encoded as MessagePack arrays, so a new field goes last and has a default. Times are Unix seconds.
No struct holds message text or a user id.
"""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct, field, msgpack

from expunge.catalog import Catalog
from expunge.config import TrainingSpecification

# A restore starts a new epoch, which forms the high bits of versions, commit numbers and attempt ids.
EPOCH_SHIFT = 40
# The keyed hash of a user id (16 bytes), then that of a user id and record id (16 bytes; zero for a whole user).
TOMBSTONE_BYTES = 32
# An erasure's id is this many bytes in hexadecimal.
ERASURE_ID_BYTES = 16
BATCH_GROUP = "batches"
# All 64 voter pages of this size leave a fifth of a transaction for the version's header and the log.
MAX_UNCOMPRESSED_PAGE_BYTES = 16 * 1024

ErasureState = Literal["queued", "acknowledged", "retrained", "purged"]
ERASURE_STATES: tuple[ErasureState, ...] = ("queued", "acknowledged", "retrained", "purged")


class Message(Struct, frozen=True, array_like=True, gc=False):
    """An immutable value. It is never part of a reference cycle, so the garbage collector need not track it."""


# Objects


class ObjectReference(Message, frozen=True):
    key: str
    size: int
    digest: bytes
    # If set, the object is recomputable and its only copy is on this node, without fsync.
    node: str = ""


def get_shard_group(shard_index: int) -> str:
    return f"shard-{shard_index}"


def parse_shard_group(group: str) -> int | None:
    """Return the shard index of `group`, or None if it is not the group of a shard."""
    prefix, _, digits = group.partition("-")
    return int(digits) if prefix == "shard" and digits.isascii() and digits.isdigit() else None


def create_object_key(group: str, attempt_id: int, name: str) -> str:
    """Return a key that names the attempt that writes it. `name` must be unique within the attempt."""
    return f"{group}/{attempt_id}-{name}"


def is_model_key(key: str) -> bool:
    """A model is referenced by the leader alone, and never by a manifest."""
    _group, _, file_name = key.partition("/")
    _attempt_id, _, name = file_name.partition("-")
    return name.startswith("model")


def parse_object_key(key: str) -> tuple[str, int]:
    """Return the group and the attempt id of `key`."""
    group, _, file_name = key.partition("/")
    return group, int(file_name.partition("-")[0])


class BatchObject(Message, frozen=True):
    """Ingested records. The first `index_size` bytes hold the offset, size and digest of each shard's range."""

    reference: ObjectReference
    index_size: int
    index_digest: bytes


class Batch(Message, frozen=True):
    number: int
    object: BatchObject
    # The retention cutoff of the ingest. A record dated before it is in the batch only for its marker.
    cutoff_day: int = 0


class ByteRange(Message, frozen=True):
    offset: int
    size: int
    digest: bytes


class ModelReference(Message, frozen=True):
    reference: ObjectReference
    weights_digest: bytes
    # The model was trained on the batches through `batch_number`, less the tombstones through `erasure_sequence`.
    erasure_sequence: int
    batch_number: int
    record_count: int
    # See `models/checksums.py`. None if the ensemble is not fused, or until a model of release 0.1.0 is migrated.
    checksum: int | None = None


# The ledger


class LedgerHead(Message, frozen=True):
    """Names one ledger entry and, through the hash chain, every earlier entry."""

    sequence: int = 0
    digest: bytes = b""


class LedgerErasure(Message, frozen=True, omit_defaults=True):
    id: str
    received_at: float
    # Sorted and distinct, TOMBSTONE_BYTES each.
    tombstones: bytes
    # The shard index of each tombstone, as little-endian uint16.
    shard_indexes: bytes
    # See ErasureStatus. Releases through 0.5.0 stored neither.
    deadline_seconds: float | None = None
    requested_at: float | None = None
    # See ErasureStatus. Releases through 0.7.0 stored neither.
    requested_by: str | None = None
    reference: str | None = None


class LedgerEntry(Message, frozen=True, omit_defaults=True):
    """The erasures that share one `erasure_sequence`, a new retention cutoff, or both.

    An entry is written only after its parent is committed. If deposed leaders left several entries with one sequence,
    only the one with the highest `commit_number` can have been committed.
    """

    format_version: int
    sequence: int
    parent_digest: bytes
    commit_number: int
    key_fingerprint: bytes
    erasures: list[LedgerErasure]
    # Above 0, the records that are dated before this day since 1970 have expired.
    cutoff_day: int = 0

    @property
    def parent_head(self) -> LedgerHead:
        return LedgerHead(self.sequence - 1, self.parent_digest)


def find_cutoff_day(entries: Iterable[LedgerEntry]) -> int:
    return max((entry.cutoff_day for entry in entries), default=0)


class ShardResult(Message, frozen=True):
    """What one erasure removed from one shard."""

    erasure_id: str
    shard_index: int
    matched_records: int
    # Records matched by each of the erasure's tombstones in this shard, in their order, as little-endian uint32.
    match_counts: bytes
    unmatched_count: int
    # The digest of the first clean model; empty if the shard has no records left.
    weights_digest: bytes = b""
    # Outside the default ensemble, a shard reports only on the tombstones that name a user whose records it matched,
    # and the result is sealed (`data/tombstones/sealing.py`).
    ensemble_id: int = 0
    sealed_fields: bytes = b""


class ErasureStatus(Message, frozen=True):
    id: str
    sequence: int
    id_count: int
    received_at: float
    first_clean_version: int | None = None
    acknowledged_at: float | None = None
    retrained_at: float | None = None
    purged_at: float | None = None
    matched_records: int = 0
    unmatched_count: int = 0
    # The `[erasure] deadline_seconds` at admission. None if release 0.1.0 finished the erasure.
    deadline_seconds: float | None = None
    # The caller's own time of the request. It does not move the deadline.
    requested_at: float | None = None
    # The results of some jobs were lost with the metadata, so `matched_records` is only a lower bound.
    has_partial_counts: bool = False
    # The id and the name of each ensemble at admission. Empty for the founding catalog, so a receipt names none.
    ensembles: tuple[tuple[int, str], ...] = ()
    # The epoch of the last recovery that took `purged` back, because the records had returned with old disks.
    reopened_epoch: int = 0
    # When the copy of the acknowledgment ended, if the deadline passed between `acknowledged_at` and then.
    late_acknowledged_at: float | None = None
    # The name of the token of the first request, and that request's own label for the erasure.
    requested_by: str | None = None
    reference: str | None = None

    def get_precedence(self) -> tuple[int, int]:
        """Of two statuses of one erasure, that of the later epoch is current, and then that of the later state."""
        epoch = max((self.first_clean_version or 0) >> EPOCH_SHIFT, self.reopened_epoch)
        return epoch, ERASURE_STATES.index(self.get_state())

    def get_state(self) -> ErasureState:
        if self.acknowledged_at is None:
            return "queued"
        if self.retrained_at is None:
            return "acknowledged"
        return "retrained" if self.purged_at is None else "purged"


class ErasureDetails(Message, frozen=True):
    status: ErasureStatus
    results: list[ShardResult]


class ShardCopy(Message, frozen=True):
    """A shard in a backup, or just restored from one. It holds nothing that was erased through `ledger_head`."""

    shard_index: int
    manifest: ObjectReference
    model: ModelReference | None
    # The sequence of the shard's last train job. `results` covers the later erasures.
    trained_sequence: int
    ledger_head: LedgerHead
    record_count: int
    slice_count: int
    results: list[ShardResult]
    undated_count: int = 0
    has_markers: bool = False
    # The shard awaited the repair of a failed audit, so the copy has no model and no checkpoint.
    has_failed_audit: bool = False


# The metadata store, and the history of versions

VERSION_KEY = "serving/version"
# The checksum of the value of VERSION_KEY. Releases before 0.5.0 did not write it.
VERSION_CHECKSUM_KEY = "serving/version-checksum"
# See `control/versions/earlier_versions.py`. Releases before 0.6.0 did not write it.
EARLIER_VERSIONS_KEY = "serving/earlier-versions"


def get_voter_page_key(page_index: int) -> str:
    return f"serving/voters/{page_index}"


class VersionHeader(Message, frozen=True):
    """The value of VERSION_KEY. `page_versions[i]` is the version that last changed voter page i."""

    version: int
    page_versions: list[int]
    # The label is 1 from this score up. None until a leader later than the first release has committed a version.
    threshold: float | None = None
    # Unused. Stored headers have values at these indexes.
    reserved_countdown: tuple[float, float] | None = None
    reserved: int = 0
    # None before the first version, and where a release before 0.8.0 had the founding catalog.
    catalog: Catalog | None = None
    # By index, the checksum of the stored value of each page that release 0.5.0 or a later one has written.
    page_checksums: dict[int, bytes] = field(default_factory=dict)


class VoterPage(Message, frozen=True):
    """The value of a voter page key: the voting models of a range of each ready ensemble, by shard index."""

    voters: dict[int, ObjectReference]
    # `ModelReference.checksum` of each voter that has one.
    checksums: dict[int, int] = field(default_factory=dict)


def encode_voter_page(page: VoterPage) -> bytes:
    """Compress a large page, which saves 40% of its bytes, because all pages must fit into one transaction."""
    if len(data := msgpack.encode(page)) <= MAX_UNCOMPRESSED_PAGE_BYTES:
        return data
    import cramjam  # Some builds of Python lack `lzma`. Only large clusters pay the 3 MB of this import.

    return msgpack.encode(bytes(cramjam.xz.compress(data, preset=0)))


def decode_voter_page(value: bytes) -> VoterPage:
    page: VoterPage | bytes = msgpack.decode(value, type=VoterPage | bytes)
    if isinstance(page, VoterPage):
        return page
    import cramjam

    return msgpack.decode(bytes(cramjam.xz.decompress(page)), type=VoterPage)


class Voter(Message, frozen=True, cache_hash=True):
    reference: ObjectReference
    checksum: int | None = None


class VoterRecord(Message, frozen=True):
    weights_digest: bytes
    erasure_sequence: int


class VersionHistory(Message, frozen=True):
    """The voters at `version`, and for each earlier step the records that it replaced (None: no voter)."""

    version: int
    voters: dict[int, VoterRecord]
    replaced: dict[int, dict[int, VoterRecord | None]]


class ClusterIdentity(Message, frozen=True):
    specification: TrainingSpecification
    model_version: str
    key_fingerprint: bytes
