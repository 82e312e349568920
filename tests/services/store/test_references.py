"""A store that applies views one after another references exactly what the last one states."""

import random

from expunge.formats import ObjectReference
from expunge.protocol import ShardReferences, SweepView
from expunge.services.store.references import References


def test_views_that_share_shards_give_the_references_of_the_last_view():
    generator, references, shards = random.Random(0), References(), []

    def draw_reference(group, name):
        return generator.choice([None, *(ObjectReference(f"{group}/{number}-{name}", 1, b"") for number in range(2))])

    for round_number in range(1, 500):
        # A pinned shard appears twice, perhaps with the same references.
        shards = [shard for shard in shards if generator.random() < 0.7]
        for index in generator.choices(range(4), k=generator.randrange(3)):
            group = f"shard-{index}"
            shards.append(ShardReferences(index, draw_reference(group, "manifest"), draw_reference(group, "model")))
        batches = list(filter(None, [draw_reference("batches", "batch")]))
        references.apply_view(SweepView(1, round_number, 0, [], shards, batches, []))
        expected = {*batches, *(item for shard in shards for item in (shard.manifest, shard.model) if item)}
        assert {item for group in references.groups.values() for item in group.by_key.values()} == expected
        assert references.groups.keys() == {item.key.partition("/")[0] for item in expected}
