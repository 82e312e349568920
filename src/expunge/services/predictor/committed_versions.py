"""The voters of committed versions."""

from dataclasses import dataclass, field

from expunge.catalog import Catalog
from expunge.formats import Voter, VoterPage

EMPTY_PAGE = VoterPage({})


@dataclass(eq=False)
class CommittedVersion:
    """A page that did not change is the same object as in the preceding version."""

    version: int
    catalog: Catalog
    page_versions: dict[int, int] = field(default_factory=dict)
    pages: dict[int, VoterPage] = field(default_factory=dict)
    threshold: float | None = None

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
