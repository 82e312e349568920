import random

import pytest

from expunge.control.state import deltas
from expunge.errors import InvariantError
from expunge.formats import ObjectReference, VersionHeader, VoterPage
from expunge.protocol import ShardReferences, SweepView, VersionUpdate


def create_reference(attempt_id):
    return ObjectReference(f"shard-0/{attempt_id}-model", 1, b"")


def create_view(generator, round_number):
    """A shard appears not at all, as in a deleted ensemble, or once, or twice, as when it is pinned."""
    shards = [
        ShardReferences(index, None, create_reference(attempt_id))
        for index in range(8)
        for attempt_id in generator.sample(range(3), generator.randint(0, 2))
    ]
    return SweepView(1, round_number, 0, [], shards, [], [])


def create_page(generator):
    attempt_ids = {index: generator.randrange(3) for index in range(6) if generator.random() < 0.7}
    checksums = {index: attempt_id for index, attempt_id in attempt_ids.items() if attempt_id}
    return VoterPage({index: create_reference(attempt_id) for index, attempt_id in attempt_ids.items()}, checksums)


def test_view_delta_restores_every_reference_and_no_other():
    generator = random.Random(1)
    for _ in range(200):
        base, view = create_view(generator, 1), create_view(generator, 2)
        assert set(deltas.apply_view_delta(base, deltas.create_view_delta(base, view)).shards) == set(view.shards)
        assert deltas.create_view_delta(view, view).shards == []


def test_view_delta_is_refused_for_another_base():
    first, second, third = (create_view(random.Random(number), number) for number in (1, 2, 3))
    with pytest.raises(InvariantError):
        deltas.apply_view_delta(first, deltas.create_view_delta(second, third))


def test_page_deltas_restore_the_voters_and_their_checksums():
    generator = random.Random(2)
    for _ in range(200):
        base, pages = {0: create_page(generator)}, {0: create_page(generator), 1: create_page(generator)}
        update = VersionUpdate(VersionHeader(2, []), {}, 0, [], [], page_deltas=deltas.create_page_deltas(base, pages))
        assert deltas.apply_page_deltas(base, update) == pages


def test_log_has_no_delta_from_a_value_that_it_has_dropped():
    log = deltas.DeltaLog(lambda base, value: value - base)
    for number in range(deltas.MAX_BASE_COUNT + 1):
        log.append_value(number, 10 * number)
        assert log.find_delta(1) == (10 * number - 10 if number else None)
    assert log.find_delta(0) is None
