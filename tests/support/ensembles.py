"""Expected results for the ensembles of a real cluster."""

from expunge import Client
from expunge.config import TrainingSpecification
from expunge.models.base import pack_texts
from expunge.models.ensemble import create_ensemble
from expunge.models.weights import compute_weights_digest
from expunge.training.audit import train_records
from tests.support.in_memory_shard import Record, create_table
from tests.support.waiting import WAIT_SECONDS

TEXTS = ["word1 word2 word3", "word4"]
# It differs from the default ensemble in the shard count, the placement hash, the slices and the aggregation.
SECOND_CONFIG = {
    "ensemble": {"shard_count": 7, "seed": 5, "slice_days": 45, "aggregation": "mean_logit"},
    "model": {"name": "logistic"},
}


def build_ensemble(client: Client, name: str, config=SECOND_CONFIG) -> None:
    client.create_ensemble(name, config)
    client.wait_until_built(name, 5 * WAIT_SECONDS)


def train_voters(records: list[Record], specification: TrainingSpecification):
    return train_records(create_table(records, specification.ensemble), specification)


def check_ensembles(client: Client, records: list[Record], expected_names: list[str]) -> None:
    """Check that each ensemble serves exactly what a new cluster would train from `records`."""
    assert sorted(ensemble.name for ensemble in client.list_ensembles()) == sorted(expected_names)
    for name in expected_names:
        specification = client.wait_until_built(name, 5 * WAIT_SECONDS).specification
        voters, status = train_voters(records, specification), client.wait_until_settled(WAIT_SECONDS, ensemble=name)
        digests = {shard.index: shard.model_digest for shard in status.shards if shard.model_digest}
        assert digests == {index: compute_weights_digest(weights).hex() for index, weights in voters.items()}, name
        prediction = client.predict(TEXTS, ensemble=name)
        expected_scores = create_ensemble(specification).replace_voters(voters).compute_scores(pack_texts(TEXTS))
        assert (prediction.ensemble, prediction.scores) == (name, expected_scores.tolist())
