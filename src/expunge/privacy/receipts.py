"""What a receipt states about an erasure, about one user's part of it, and about an ensemble version."""

from bisect import bisect_left, bisect_right
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import asdict, replace

from expunge.api import create_erasure_info
from expunge.catalog import get_local_index
from expunge.data.tombstones.index import compute_tombstone_fingerprints
from expunge.data.tombstones.listed_shards import LISTED_ENSEMBLE_ID
from expunge.data.tombstones.sealing import ResultCipher
from expunge.formats import TOMBSTONE_BYTES, ErasureDetails, ErasureStatus, LedgerErasure, ShardResult, VoterRecord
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
LOST_COUNTS_NOTE = (
    "The counts and digests that a retrained erasure lacks. They were lost in a recovery of the cluster, or with an"
    " ensemble that failed or was deleted, or with a shard whose training failed. Such a shard's model was discarded,"
    " and may not have been trained again yet."
)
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


class ErasureOutcome:
    """An erasure and its state, indexed so that one user is described without a scan of the others."""

    def __init__(self, erasure: LedgerErasure, details: ErasureDetails, tombstone_key: bytes) -> None:
        self.erasure = erasure
        self.details = details
        self._names = dict(details.status.ensembles)
        # The records that each tombstone matched, or -1 if that is not known.
        self.match_counts = np.full(details.status.id_count, -1, np.int64)
        # By ensemble id, the local shard index of each tombstone, or -1 if that is not known.
        self._shard_indexes: dict[int, np.ndarray] = {}
        # By ensemble id and local shard index.
        self._shards: dict[tuple[int, int], ShardReceipt] = {}
        # With partial counts, 0 would be signed as "No records matched", and a model may not be the first clean one.
        results = [] if details.status.has_partial_counts else details.results
        self._add_listed_results([result for result in results if not result.sealed_fields])
        if sealed_results := [result for result in results if result.sealed_fields]:
            self._add_sealed_results(sealed_results, ResultCipher(tombstone_key))
        if self._names and details.status.retrained_at is not None and not details.status.has_partial_counts:
            # Only a listed shard reports on a tombstone that matched nothing.
            self.match_counts = np.maximum(self.match_counts, 0)
        # A signature would lend weight to a time that the cluster cannot check, so this omits `requested_at`.
        info = asdict(create_erasure_info(details.status))
        fields = {name: value for name, value in info.items() if name in ErasureReceipt.__struct_fields__}
        self._whole = ErasureReceipt(**fields, scope="request", id_count=details.status.id_count, shards=[])

    def describe_request(self) -> ErasureReceipt:
        shards = [
            self._get_shard(ensemble_id, index)
            for ensemble_id, indexes in self._shard_indexes.items()
            for index in np.unique(indexes[indexes >= 0]).tolist()
        ]
        return replace(self._whole, shards=shards)

    def describe_user(self, user_hash: bytes) -> ErasureReceipt:
        """Describe the part that names the user. No value depends on which other users the erasure names."""
        tombstones, indexes = self.erasure.tombstones, range(len(self.match_counts))

        def get_user_hash(index: int) -> bytes:
            return tombstones[index * TOMBSTONE_BYTES : index * TOMBSTONE_BYTES + len(user_hash)]

        # The tombstones are sorted, so a user's are adjacent, and that of the whole user is the first of them.
        start = bisect_left(indexes, user_hash, key=get_user_hash)
        is_whole_user = tombstones.startswith(user_hash.ljust(TOMBSTONE_BYTES, b"\0"), start * TOMBSTONE_BYTES)
        # The count of a whole user includes the records that the erasure also names one by one.
        end = start + 1 if is_whole_user else bisect_right(indexes, user_hash, key=get_user_hash)
        counts = self.match_counts[start:end].tolist()
        has_result = min(counts) >= 0
        matched_records = sum(counts) if has_result else None
        shards = [
            self._get_shard(ensemble_id, int(shard_indexes[start]))
            for ensemble_id, shard_indexes in self._shard_indexes.items()
            if shard_indexes[start] >= 0
        ]
        return replace(
            self._whole,
            scope="user" if is_whole_user else "records",
            id_count=len(counts),
            matched_records=matched_records,
            unmatched_count=counts.count(0) if has_result else None,
            shards=[
                shard if shard.matched_records is None else replace(shard, matched_records=matched_records)
                for shard in shards
            ],
        )

    def _get_shard(self, ensemble_id: int, index: int) -> ShardReceipt:
        return self._shards.get((ensemble_id, index)) or ShardReceipt(index, None, None, self._names.get(ensemble_id))

    def _may_await_model(self, weights_digest: bytes) -> bool:
        """A count without a digest is signed as "no record remains", but a restore's result gets its digest later."""
        return not weights_digest and self.details.status.retrained_at is None

    def _add_shard(self, result: ShardResult, index: int, weights_digest: bytes) -> None:
        name = self._names.get(result.ensemble_id)
        self._shards[result.ensemble_id, index] = ShardReceipt(
            index, result.matched_records, weights_digest.hex() or None, name
        )

    def _add_listed_results(self, results: list[ShardResult]) -> None:
        shard_indexes = np.frombuffer(self.erasure.shard_indexes, "<u2").astype(np.int32)
        for result in results:
            if self._may_await_model(result.weights_digest):
                continue
            self.match_counts[shard_indexes == result.shard_index] = np.frombuffer(result.match_counts, "<u4")
            self._add_shard(result, result.shard_index, result.weights_digest)
        if self._names and (LISTED_ENSEMBLE_ID not in self._names or self.details.status.retrained_at is not None):
            shard_indexes[self.match_counts < 0] = -1  # The ensemble was deleted before these shards reported.
        self._shard_indexes[LISTED_ENSEMBLE_ID] = shard_indexes

    def _add_sealed_results(self, results: list[ShardResult], cipher: ResultCipher) -> None:
        fingerprints = compute_tombstone_fingerprints(np.frombuffer(self.erasure.tombstones, "<u8").reshape(-1, 4))
        order = np.argsort(fingerprints)
        for result in results:
            fields = cipher.open_result(result)
            rows = order[fingerprints.searchsorted(np.frombuffer(fields.tombstone_fingerprints, "<u8"), sorter=order)]
            if result.ensemble_id in self._names:
                if result.ensemble_id not in self._shard_indexes:
                    self._shard_indexes[result.ensemble_id] = np.full(len(order), -1, np.int32)
                self._shard_indexes[result.ensemble_id][rows] = get_local_index(fields.shard_index)
            if self._may_await_model(fields.weights_digest):
                continue
            # Each ensemble counts the same records, unless it was still being built.
            self.match_counts[rows] = np.maximum(self.match_counts[rows], np.frombuffer(result.match_counts, "<u4"))
            self._add_shard(result, get_local_index(fields.shard_index), fields.weights_digest)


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
