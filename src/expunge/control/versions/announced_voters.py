"""Lets a version omit the voters that a predictor has received in an announcement.

The leader sends each changed voter to every node, so its link bounds how soon a group of models is active. What a
predictor holds of an announcement depends on when it polled, and on which leader answered. So it uses those voters only
if they match the update's digest, and otherwise asks for the version again (journal/decisions/wave-tail.md).
"""

from collections.abc import Iterable, Mapping

from msgspec import msgpack
from msgspec.structs import replace

from expunge.control.state.deltas import compute_list_digest
from expunge.formats import Voter, VoterPage
from expunge.protocol import PageDelta, VersionUpdate


def _compute_voters_digest(voters: Iterable[Voter]) -> bytes:
    """It covers named fields, because a later release may append others."""
    values = [
        (item.reference.key, item.reference.size, item.reference.digest, item.reference.node, item.checksum)
        for item in voters
    ]
    return compute_list_digest(msgpack.encode(values))


class SentAnnouncements:
    """The leader's record of the last model that was announced for each shard."""

    def __init__(self) -> None:
        self._voters: dict[int, Voter | None] = {}
        self._first_numbers: dict[int, int] = {}

    def record_announcement(self, voters: Mapping[int, Voter | None], first_numbers: Mapping[int, int]) -> None:
        self._voters.update(voters)
        self._first_numbers.update(first_numbers)

    def omit_known_voters(self, update: VersionUpdate, known_number: int) -> VersionUpdate:
        """Return `update` for a predictor that has received the announcement `known_number`."""
        deltas, omitted_indexes, omitted_voters = dict(update.page_deltas), {}, list[Voter]()
        for page_index, delta in update.page_deltas.items():
            page = delta.changed
            known_voters = {
                index: voter
                for index, reference in page.voters.items()
                if (voter := self._voters.get(index))
                and (voter.reference, voter.checksum) == (reference, page.checksums.get(index))
                and self._first_numbers[index] <= known_number
            }
            if known_voters:
                references = {index: item for index, item in page.voters.items() if index not in known_voters}
                checksums = {index: item for index, item in page.checksums.items() if index in references}
                deltas[page_index] = PageDelta(VoterPage(references, checksums), delta.dropped_indexes)
                omitted_indexes[page_index] = tuple(known_voters)
                omitted_voters += known_voters.values()
        if not omitted_voters:
            return update
        digest = _compute_voters_digest(omitted_voters)
        return replace(update, page_deltas=deltas, omitted_indexes=omitted_indexes, omitted_digest=digest)


class ReceivedAnnouncement:
    """The last announcement that a predictor has received."""

    def __init__(self) -> None:
        self.number = 0
        self.voters: dict[int, Voter | None] = {}

    def record_announcement(self, update: VersionUpdate) -> bool:
        """Return whether `update` has a new announcement."""
        if is_new := update.prefetch_number != self.number:
            repeated_voters = {index: self.voters[index] for index in update.repeated_indexes if index in self.voters}
            self.number, self.voters = update.prefetch_number, repeated_voters | update.announced_voters
        return is_new

    def restore_omitted_voters(self, update: VersionUpdate) -> VersionUpdate | None:
        """Return `update` with whole `page_deltas`, or None. After None, the next poll gets every voter."""
        if not update.omitted_indexes:
            return update
        deltas, omitted_voters = dict(update.page_deltas), list[Voter]()
        for page_index, indexes in update.omitted_indexes.items():
            voters = {index: voter for index in indexes if (voter := self.voters.get(index))}
            references = {index: voter.reference for index, voter in voters.items()}
            checksums = {index: voter.checksum for index, voter in voters.items() if voter.checksum is not None}
            page = deltas[page_index].changed
            page = VoterPage(page.voters | references, page.checksums | checksums)
            deltas[page_index] = PageDelta(page, deltas[page_index].dropped_indexes)
            omitted_voters += voters.values()
        if _compute_voters_digest(omitted_voters) != update.omitted_digest:
            self.number, self.voters = 0, {}
            return None
        return replace(update, page_deltas=deltas, omitted_indexes={}, omitted_digest=b"")
