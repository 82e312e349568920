"""The voters of committed versions, and what a loader of their ensembles reports."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from expunge.catalog import Catalog
from expunge.formats import ObjectReference, Voter, VoterPage
from expunge.models.ensemble import ServedEnsemble

EMPTY_PAGE = VoterPage({})
LOAD_RETRY_SECONDS = 0.1
# What was loaded for an announcement is kept for this long, in which the leader commits it or never will.
PREFETCH_RETENTION_SECONDS = 2.0


@dataclass(eq=False)
class CommittedVersion:
    """A page that did not change is the same object as in the preceding version."""

    version: int
    page_versions: dict[int, int] = field(default_factory=dict)
    pages: dict[int, VoterPage] = field(default_factory=dict)
    threshold: float | None = None
    catalog: Catalog | None = None
    missing_keys: set[str] = field(default_factory=set)

    def find_changes(self, earlier: "CommittedVersion") -> dict[int, Voter | None]:
        """Return the voters that differ from those of `earlier`, by shard index. None is a dropped shard."""
        changes: dict[int, Voter | None] = {}
        for page_index in self.pages.keys() | earlier.pages.keys():
            page, earlier_page = self.pages.get(page_index, EMPTY_PAGE), earlier.pages.get(page_index, EMPTY_PAGE)
            if page is not earlier_page:
                changes.update(dict.fromkeys(earlier_page.voters.keys() - page.voters.keys()))
                for shard_index, reference in page.voters.items():
                    if reference != earlier_page.voters.get(shard_index):
                        changes[shard_index] = Voter(reference, page.checksums.get(shard_index))
        return changes

    def list_added_models(self, earlier: "CommittedVersion") -> list[ObjectReference]:
        return [voter.reference for voter in self.find_changes(earlier).values() if voter]


class LoadListener(NamedTuple):
    apply_version: Callable[[CommittedVersion, ServedEnsemble], None]
    # The argument is the number of an announcement that is loaded or has failed, as have all before it.
    report_prefetch: Callable[[int], None]
    # A model may have been swept, in which case a newer version exists.
    report_failure: Callable[[], None]
