"""An operator who creates, promotes and deletes ensembles, and the placement of simulated users."""

from expunge import protocol
from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.control.state.entities import encode_shard_indexes

# The seeds from this one on change the catalog. The lower ones draw no random number for that.
FIRST_ENSEMBLE_SEED = 1_000_000


def get_local_index(ensemble, user):
    """The seed stands for another placement."""
    layout = ensemble.specification.ensemble
    return user // (layout.seed + 1) % layout.shard_count


def get_shard_index(ensemble, user):
    return ensemble.shard_indexes[get_local_index(ensemble, user)]


def create_routes(ensembles, users):
    return {item.id: encode_shard_indexes([get_local_index(item, user) for user in users]) for item in ensembles}


def choose_change(cluster, random):
    """Return a request that changes the catalog, unless the leader refuses it."""
    catalog = cluster.checker.ensembles
    unpromoted = [ensemble for ensemble in catalog.ensembles if ensemble.id != catalog.promoted_id]
    if not unpromoted or random.random() < 0.15:
        layout = EnsembleConfig(shard_count=random.randint(1, 5), seed=random.randint(0, 2))
        return protocol.CreateEnsemble(f"ensemble-{random.randrange(3)}", TrainingSpecification(layout), "1")
    ensemble = random.choice(unpromoted)
    return protocol.PromoteEnsemble(ensemble.name) if random.random() < 0.75 else protocol.DeleteEnsemble(ensemble.id)
