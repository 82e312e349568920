"""What a receipt states about an erasure, about one user's part of it, and about an ensemble version."""

from bisect import bisect_left, bisect_right
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import asdict, replace

from expunge.api import create_erasure_info
from expunge.formats import TOMBSTONE_BYTES, ErasureDetails, ErasureStatus, LedgerErasure, VoterRecord
from expunge.privacy.bodies import ErasureReceipt, ShardReceipt, VersionCheck, VersionReason

PURGE_MEANINGS = {
    "replicated": "No file on any disk of the cluster holds the records, or a checkpoint trained on them.",
    "s3": (
        "The S3 service confirmed a DELETE for every object that held the records or a checkpoint trained on them, and"
        " no file on a disk of the cluster holds them. The service may keep object versions, replicas or backups."
    ),
}
NOT_COVERED = (
    "Backups made before the purge. A restore applies the erasure again, unless every copy of the ledger is lost.",
    "Exports, files of rejected rows, and the files and systems that the records were imported from.",
    "Scores that were returned before the acknowledgment.",
    "A user's words inside another user's message.",
    "Disk blocks that the file system has freed, swap, disk snapshots, and disks that were declared destroyed.",
    "A keyed hash of each erased id. It is kept so that records that arrive later are suppressed.",
)
LOST_COUNTS_NOTE = "The counts and digests that a retrained erasure lacks. They were lost in a recovery of the cluster."
# Reason -> whether the version could include the user, and the explanation.
_VERSION_FINDINGS: dict[VersionReason, tuple[bool, str]] = {
    "after_first_clean_version": (False, "It is not older than the first clean version of the user's erasure."),
    "shard_retrained": (False, "The user's shard had already been retrained without the user."),
    "shard_not_voting": (False, "The only shard that can hold the user's records did not vote in it."),
    "before_erasure": (True, "The model of the user's shard was trained before the user's erasure."),
    "voters_unknown": (True, "Its voters are unknown, because it is too old or precedes a restore."),
    "records_only": (True, "The erasures on record name only single records of the user, and cover no others."),
    "not_erased": (True, "No erasure on record names the user."),
}


def list_match_counts(erasure: LedgerErasure, details: ErasureDetails) -> np.ndarray:
    """Return the records that each tombstone of `erasure` matched, or -1 where its shard has no result."""
    shard_indexes = np.frombuffer(erasure.shard_indexes, "<u2")
    counts = np.full(len(shard_indexes), -1, np.int64)
    for result in details.results:
        counts[shard_indexes == result.shard_index] = np.frombuffer(result.match_counts, "<u4")
    return counts


class ErasureOutcome:
    """An erasure and its state, indexed so that one user is described without a scan of the others."""

    def __init__(self, erasure: LedgerErasure, details: ErasureDetails) -> None:
        self.erasure = erasure
        self.details = details
        self._shard_indexes = np.frombuffer(erasure.shard_indexes, "<u2")
        if details.status.has_partial_counts:
            # A count of 0 would be signed as "No records matched", and the model may not be the first retrained one.
            details = replace(details, results=[])
        self._match_counts = list_match_counts(erasure, details)
        self._shards = {
            item.shard_index: ShardReceipt(item.shard_index, item.matched_records, item.weights_digest.hex() or None)
            for item in details.results
        }
        # A receipt signs only what the cluster knows, so it omits the caller's `requested_at`.
        info = asdict(create_erasure_info(details.status))
        fields = {name: value for name, value in info.items() if name in ErasureReceipt.__struct_fields__}
        self._whole = ErasureReceipt(**fields, scope="request", id_count=details.status.id_count, shards=[])
        if details.status.has_partial_counts:
            self._whole = replace(self._whole, matched_records=None, unmatched_count=None)

    def describe_request(self) -> ErasureReceipt:
        return replace(self._whole, shards=list(map(self._get_shard, np.unique(self._shard_indexes).tolist())))

    def describe_user(self, user_hash: bytes) -> ErasureReceipt:
        """Describe the part that names the user. No value depends on which other users the erasure names."""
        tombstones, indexes = self.erasure.tombstones, range(len(self._shard_indexes))

        def get_user_hash(index: int) -> bytes:
            return tombstones[index * TOMBSTONE_BYTES : index * TOMBSTONE_BYTES + len(user_hash)]

        # The tombstones are sorted, so a user's are adjacent, and that of the whole user is the first of them.
        start = bisect_left(indexes, user_hash, key=get_user_hash)
        is_whole_user = tombstones.startswith(user_hash.ljust(TOMBSTONE_BYTES, b"\0"), start * TOMBSTONE_BYTES)
        # The count of a whole user includes the records that the erasure also names one by one.
        end = start + 1 if is_whole_user else bisect_right(indexes, user_hash, key=get_user_hash)
        counts = self._match_counts[start:end].tolist()
        has_result = min(counts) >= 0
        matched_records = sum(counts) if has_result else None
        return replace(
            self._whole,
            scope="user" if is_whole_user else "records",
            id_count=len(counts),
            matched_records=matched_records,
            unmatched_count=counts.count(0) if has_result else None,
            shards=[replace(self._get_shard(int(self._shard_indexes[start])), matched_records=matched_records)],
        )

    def _get_shard(self, shard_index: int) -> ShardReceipt:
        return self._shards.get(shard_index, ShardReceipt(shard_index, None, None))


def check_version(
    version: int,
    voters: Mapping[int, VoterRecord] | None,
    shard_index: int,
    user_erasures: Sequence[ErasureStatus],
    has_record_erasures: bool,
) -> VersionCheck:
    """Decide whether `version` could have been trained on any record of a user of shard `shard_index`.

    `voters` is None unless they are known, and their sequences are those of the current ledger.
    `user_erasures` are the erasures that name the whole user.
    """
    reason: VersionReason
    if any(
        status.acknowledged_at is not None
        and status.first_clean_version is not None
        and status.first_clean_version <= version
        for status in user_erasures
    ):
        reason = "after_first_clean_version"
    elif voters is not None and shard_index not in voters:
        reason = "shard_not_voting"
    elif not user_erasures:
        reason = "records_only" if has_record_erasures else "not_erased"
    elif voters is None:
        reason = "voters_unknown"
    elif any(status.sequence <= voters[shard_index].erasure_sequence for status in user_erasures):
        reason = "shard_retrained"
    else:
        reason = "before_erasure"
    could_include_user, explanation = _VERSION_FINDINGS[reason]
    return VersionCheck(version, could_include_user, reason, explanation)
