"""Ensemble versions: the voter pages that predictors read, and the history of voters."""

import math
from collections.abc import Mapping, Sequence

import msgspec

from expunge.catalog import get_ensemble_id, get_local_index
from expunge.control.state.entities import Shard
from expunge.control.state.shard_table import ShardTable
from expunge.control.state.write_batch import WriteBatch, load_values
from expunge.control.versions.activation import VersionSnapshot
from expunge.control.versions.earlier_versions import encode_earlier_versions
from expunge.data.objects.checksums import compute_checksum
from expunge.formats import (
    EARLIER_VERSIONS_KEY,
    VERSION_CHECKSUM_KEY,
    VERSION_KEY,
    Message,
    ModelReference,
    VersionHeader,
    VersionHistory,
    VoterPage,
    VoterRecord,
    encode_voter_page,
    get_voter_page_key,
)
from expunge.migrations.old_catalogs import get_catalog_revision

# A version writes only the pages that it changes, and all of them must fit into one etcd transaction. The ensembles
# therefore share the pages.
MAX_PAGE_COUNT = 64
MIN_PAGE_SIZE = 16
# The earlier versions are omitted from that transaction if they and the changed pages exceed this size.
MAX_BYTES_WITH_EARLIER_VERSIONS = 1024**2
# The history moves to the ledger in parts of this many versions.
HISTORY_PART_SIZE = 256
VERSION_RECORD_KEY = "version"


class VersionStep(Message, frozen=True):
    version: int
    replaced: dict[int, VoterRecord | None]


class VersionTracker:
    def __init__(
        self, write_batch: WriteBatch, stored: Mapping[str, bytes], shards: ShardTable, threshold: float | None = None
    ) -> None:
        """A leader passes its `threshold`. If the stored version has another, a new version replaces it."""
        self._threshold = threshold
        self._write_batch = write_batch
        self._shards = shards
        self._steps = {step.version: step.replaced for step in load_values(stored, "step/", VersionStep)}
        self._replaced: dict[int, VoterRecord | None] = {}
        self._changed_pages: set[int] = set()
        self._pages: dict[int, VoterPage] = {}
        self._page_checksums: dict[int, bytes] = {}
        if VERSION_RECORD_KEY in stored:
            self.header = msgspec.msgpack.decode(stored[VERSION_RECORD_KEY], type=VersionHeader)
            self._page_checksums |= self.header.page_checksums
            self._pages = {index: self._create_page(index) for index in range(len(self.header.page_versions))}
        self.apply_catalog()
        if VERSION_RECORD_KEY not in stored:
            self.start_version(1, self._changed_pages)

    def apply_catalog(self) -> None:
        """Call this after a change of the catalog, which the end of the iteration then commits as a version."""
        # Those of the promoted ensemble.
        self.voter_count = sum(shard.is_voting for shard in self._shards.promoted)
        for shards in self._shards.by_ensemble.values():
            for index in range(len(self._pages), math.ceil(len(shards) / _compute_page_size(shards))):
                self._pages[index] = VoterPage({})
                self._changed_pages.add(index)

    def record_replacement(
        self, shard_index: int, old_model: ModelReference | None, new_model: ModelReference | None
    ) -> None:
        shard = self._shards[shard_index]
        if not shard.is_built:
            return
        # After several replacements in one iteration, the first old model is the one that the last version had.
        self._replaced.setdefault(shard_index, _create_voter_record(old_model))
        page_size = _compute_page_size(self._shards.by_ensemble[get_ensemble_id(shard_index)])
        self._changed_pages.add(get_local_index(shard_index) // page_size)
        if shard.is_promoted:
            self.voter_count += (new_model is not None) - (old_model is not None)

    def finish_iteration(self, earlier_snapshots: Sequence[VersionSnapshot] = ()) -> None:
        """Make one new version of all the changes of this iteration."""
        if (
            self._replaced
            or self._threshold != self.header.threshold
            or self._shards.catalog.revision != get_catalog_revision(self.header)
        ):
            version = self.header.version + 1
            self.start_version(version, self._changed_pages, earlier_snapshots)
            self._steps[version], self._replaced = self._replaced, {}
            self._write_batch.save(f"step/{version}", VersionStep(version, self._steps[version]))

    def start_version(
        self, version: int, changed_pages: set[int], earlier_snapshots: Sequence[VersionSnapshot] = ()
    ) -> None:
        page_bytes = 0
        for page_index in changed_pages:
            self._pages[page_index] = self._create_page(page_index)
            data = encode_voter_page(self._pages[page_index])
            self._page_checksums[page_index] = self._publish_value(get_voter_page_key(page_index), data)
            page_bytes += len(data)
        page_versions = [
            version if index in changed_pages else self.header.page_versions[index] for index in self._pages
        ]
        self._changed_pages = set()
        catalog, checksums = self._shards.catalog, dict(self._page_checksums)
        self.header = VersionHeader(version, page_versions, self._threshold, catalog=catalog, page_checksums=checksums)
        header_checksum = self._publish_value(VERSION_KEY, msgspec.msgpack.encode(self.header))
        self._write_batch.publish(VERSION_CHECKSUM_KEY, header_checksum)
        self._write_batch.save(VERSION_RECORD_KEY, self.header)
        data = encode_earlier_versions(self.create_snapshot(), earlier_snapshots)
        is_too_large = page_bytes + len(data) > MAX_BYTES_WITH_EARLIER_VERSIONS
        self._write_batch.publish(EARLIER_VERSIONS_KEY, None if is_too_large else msgspec.Raw(data))

    def _publish_value(self, key: str, data: bytes) -> bytes:
        """Return the checksum of `data`."""
        self._write_batch.publish(key, msgspec.Raw(data))
        return compute_checksum([data])

    def create_snapshot(self) -> VersionSnapshot:
        return VersionSnapshot(self.header, dict(self._pages))

    def has_history_to_archive(self) -> bool:
        return len(self._steps) >= HISTORY_PART_SIZE

    def get_history(self) -> VersionHistory:
        """Return the history through the last finished iteration."""
        voters = {
            shard.record.index: _create_voter_record(shard.record.model) for shard in self._shards if shard.is_built
        }
        voters |= self._replaced
        current_voters = {index: voter for index, voter in voters.items() if voter}
        return VersionHistory(self.header.version, current_voters, dict(self._steps))

    def forget_history(self, archived_version: int) -> None:
        for version in [version for version in self._steps if version <= archived_version]:
            del self._steps[version]
            self._write_batch.save(f"step/{version}", None)

    def _create_page(self, page_index: int) -> VoterPage:
        models: dict[int, ModelReference] = {}
        for shards in self._shards.by_ensemble.values():
            page_size = _compute_page_size(shards)
            page_shards = shards[page_index * page_size : (page_index + 1) * page_size] if shards[0].is_built else []
            models |= {shard.record.index: shard.record.model for shard in page_shards if shard.record.model}
        return VoterPage(
            {index: model.reference for index, model in models.items()},
            {index: model.checksum for index, model in models.items() if model.checksum is not None},
        )


def _compute_page_size(ensemble_shards: list[Shard]) -> int:
    return max(MIN_PAGE_SIZE, math.ceil(len(ensemble_shards) / MAX_PAGE_COUNT))


def _create_voter_record(model: ModelReference | None) -> VoterRecord | None:
    return None if model is None else VoterRecord(model.weights_digest, model.erasure_sequence)


def find_voters(history: VersionHistory, version: int) -> dict[int, VoterRecord] | None:
    """Return the voters of `version`, or None if `history` does not cover it."""
    steps = range(history.version, version, -1)
    if version > history.version or not all(step in history.replaced for step in steps):
        return None
    voters: dict[int, VoterRecord | None] = dict(history.voters)
    for step in steps:
        voters |= history.replaced[step]
    return {index: voter for index, voter in sorted(voters.items()) if voter}
