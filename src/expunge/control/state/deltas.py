"""The differences by which the leader sends sweep views and voter pages to a process that has earlier ones.

At 1,024 shards a whole view is 170 KB and all pages are 90 KB. Sent to each of 100 nodes several times a second, they
would fill the leader's link.
"""

import hashlib
import itertools
import operator
from collections.abc import Callable, Mapping, Sequence
from typing import Generic, TypeVar

import msgspec
from msgspec.structs import replace

from expunge.errors import InvariantError
from expunge.formats import ObjectReference, VoterPage
from expunge.protocol import PageDelta, PlacedNode, SweepDelta, SweepView, VersionUpdate

Value = TypeVar("Value")
Delta = TypeVar("Delta")
Pages = Mapping[int, VoterPage]

MAX_BASE_COUNT = 32
_EMPTY_PAGE = VoterPage({})
_get_shard_index = operator.attrgetter("shard_index")


class DeltaLog(Generic[Value, Delta]):
    """The latest numbered values. Each delta is computed once, however many processes ask for it."""

    def __init__(self, create_delta: Callable[[Value, Value], Delta]) -> None:
        self._create_delta = create_delta
        self._values: dict[int, Value] = {}
        self._deltas: dict[tuple[int, int], Delta] = {}

    def append_value(self, number: int, value: Value) -> None:
        self._values[number], self._deltas = value, {}
        if len(self._values) > MAX_BASE_COUNT:
            del self._values[next(iter(self._values))]

    def find_delta(self, base_number: int, number: int | None = None) -> Delta | None:
        """Return the delta from value `base_number` to `number`, by default the latest, or None if one is unknown."""
        number = next(reversed(self._values), 0) if number is None else number
        if (base_number, number) not in self._deltas and base_number in self._values and number in self._values:
            self._deltas[base_number, number] = self._create_delta(self._values[base_number], self._values[number])
        return self._deltas.get((base_number, number))


def compute_list_digest(data: bytes) -> bytes:
    """A poll states this in place of a list that its sender already has."""
    return hashlib.blake2b(data, digest_size=16).digest()


def compute_nodes_digest(nodes: Sequence[PlacedNode]) -> bytes:
    values = [(node.name, node.host, node.base_port, node.zone, node.owned_shards) for node in nodes]
    return compute_list_digest(msgspec.msgpack.encode(values))


def create_view_delta(base: SweepView, view: SweepView) -> SweepView:
    # Most shards keep their position and their object, so no bytecode runs for them.
    is_changed = [*map(operator.ne, base.shards, view.shards), *[True] * abs(len(base.shards) - len(view.shards))]
    changed_shards = set(itertools.compress(base.shards, is_changed)) ^ set(itertools.compress(view.shards, is_changed))
    changed_indexes = frozenset(map(_get_shard_index, changed_shards))
    is_listed = map(changed_indexes.__contains__, map(_get_shard_index, view.shards))
    old_batches = frozenset(base.batches)
    return replace(
        view,
        shards=list(itertools.compress(view.shards, is_listed)) if changed_indexes else [],
        batches=list(itertools.filterfalse(old_batches.__contains__, view.batches)),
        nodes=[] if view.nodes is base.nodes else view.nodes,
        delta=SweepDelta(base.round, changed_indexes, old_batches.difference(view.batches)),
    )


def apply_view_delta(base: SweepView, view: SweepView) -> SweepView:
    """Return `view` with all its shards. A store deletes whatever the result lacks, so a wrong `base` is fatal."""
    if view.delta is None:
        return view
    if (base.leader_term, base.round) != (view.leader_term, view.delta.base_round):
        raise InvariantError(f"{base.leader_term=}, {base.round=}, but {view.leader_term=}, {view.delta.base_round=}")
    unchanged = [shard for shard in base.shards if shard.shard_index not in view.delta.changed_indexes]
    batches = [batch for batch in base.batches if batch not in view.delta.dropped_batches] + view.batches
    return replace(view, shards=unchanged + view.shards, batches=batches, nodes=view.nodes or base.nodes, delta=None)


def find_changed_voters(base: VoterPage, page: VoterPage) -> dict[int, ObjectReference]:
    """Return the voters of `page` that `base` lacks."""
    is_changed = map(operator.ne, page.voters.values(), map(base.voters.get, page.voters))
    return dict(itertools.compress(page.voters.items(), is_changed))


def create_page_deltas(base: Pages, pages: Pages) -> dict[int, PageDelta]:
    deltas = {}
    for page_index, page in pages.items():
        if page is not (old_page := base.get(page_index, _EMPTY_PAGE)):
            voters = find_changed_voters(old_page, page)
            checksums = {index: page.checksums[index] for index in voters if index in page.checksums}
            deltas[page_index] = PageDelta(
                VoterPage(voters, checksums), frozenset(old_page.voters.keys() - page.voters)
            )
    return deltas


def apply_page_deltas(base: Pages, update: VersionUpdate) -> dict[int, VoterPage]:
    """Return the changed pages of `update` in full. `base` holds the pages of its poll's `known_version`."""
    return update.pages | {index: apply_page_delta(base, index, delta) for index, delta in update.page_deltas.items()}


def apply_page_delta(base: Pages, page_index: int, delta: PageDelta) -> VoterPage:
    old_page, stale_indexes = base.get(page_index, _EMPTY_PAGE), delta.dropped_indexes | delta.changed.voters.keys()
    voters = {index: model for index, model in old_page.voters.items() if index not in stale_indexes}
    checksums = {index: checksum for index, checksum in old_page.checksums.items() if index not in stale_indexes}
    return VoterPage(voters | delta.changed.voters, checksums | delta.changed.checksums)
