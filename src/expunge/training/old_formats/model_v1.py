"""The models of release 0.1.0, which are dense and have no checksum. A sum that contains one cannot be verified."""

from msgspec.structs import replace

from expunge.catalog import MAX_SHARD_COUNT
from expunge.formats import ModelReference
from expunge.models.checksums import compute_voter_checksum
from expunge.models.ensemble import create_fusion
from expunge.models.registry import describe_environment
from expunge.models.weights import decode_weights, encode_sparse_weights
from expunge.training.context import JobContext
from expunge.training.durable_writes import DurableWrites
from expunge.training.objects import Data


def is_model_v1(context: JobContext, model: ModelReference) -> bool:
    if context.job.snapshot.shard_index >= MAX_SHARD_COUNT:  # That format predates further ensembles.
        return False
    return model.checksum is None and create_fusion(context.specification, context.model) is not None


def migrate_model_v1(context: JobContext, writes: DurableWrites, model: ModelReference, data: Data) -> ModelReference:
    """Write the weights in `data` as a new object, because predictors identify a voter by its object's reference."""
    weights = decode_weights(data)
    return replace(
        model,
        reference=writes.add_object("model", encode_sparse_weights(weights, describe_environment(context.model))),
        checksum=compute_voter_checksum(context.specification, context.model, weights),
    )
