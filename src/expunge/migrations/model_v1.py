"""The models of release 0.1.0, which are dense and have no checksum. A sum that contains one cannot be verified."""

from msgspec.structs import replace

from expunge.catalog import MAX_SHARD_COUNT, is_plug_in
from expunge.formats import ModelReference
from expunge.models.checksums import compute_voter_checksum
from expunge.models.ensemble import create_fusion
from expunge.models.registry import load_model
from expunge.models.weights import decode_weights, encode_sparse_weights
from expunge.training.context import JobContext
from expunge.training.durable_writes import DurableWrites
from expunge.training.objects import Data


def is_model_v1(context: JobContext, model: ModelReference) -> bool:
    specification = context.specification
    # That release had no further ensembles, and fused no plug-in.
    if model.checksum is not None or context.job.snapshot.shard_index >= MAX_SHARD_COUNT or is_plug_in(specification):
        return False
    return create_fusion(specification, load_model(specification)) is not None


def migrate_model_v1(context: JobContext, writes: DurableWrites, model: ModelReference, data: Data) -> ModelReference:
    """Write the weights in `data` as a new object, because predictors identify a voter by its object's reference."""
    weights = decode_weights(data)
    return replace(
        model,
        reference=writes.add_object("model", encode_sparse_weights(weights)),
        checksum=compute_voter_checksum(context.specification, load_model(context.specification), weights),
    )
