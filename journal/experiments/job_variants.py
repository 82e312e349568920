"""Variants of a job's data path, as replacements for attributes of `expunge`. `job_cost.py wave:NAME` times one."""

from expunge.training import objects, slice_training
from expunge.training.checkpoints import CheckpointChain
from expunge.training.state_delta import DeltaEncoder


def append_every_ninth(chain, state, *, is_durable, append_checkpoint=CheckpointChain.append_checkpoint):
    """The lower bound for any scheme that recomputes the other boundaries, such as a log of each record's gradient."""
    if (len(chain._keys) - 2 - chain.position) % 9:
        chain.position += 1
    else:
        chain._encode_delta = lambda *arguments: None
        append_checkpoint(chain, state, is_durable=is_durable)


def train_copies(model, state, parts, changed_rows):
    (buffer,) = slice_training._join_parts(parts)
    parts = slice_training.split_slices(*buffer.get_records(), [0], [0], slice_training.np.empty(0, "i8"))
    return slice_training.train_parts(model, state, parts, changed_rows)


VARIANTS = {
    "": {},
    "compare": {"training.checkpoints.CheckpointChain._create_encoder": lambda chain, state: DeltaEncoder(state)},
    "copy_rows": {"training.jobs.train_parts": train_copies},
    "file_each": {"training.checkpoint_packs._MAX_PACK_BYTES": 0},
    "large_blocks": {"training.checkpoint_packs.MIN_BLOCK_BYTES": 4 * 1024**2},
    "read_singly": {
        "training.shard_records.read_objects": lambda access, references: (
            read.result() for read in objects.read_ahead(map(access.start_get, references))
        )
    },
    "no_patch": {"services.trainer.segment_patches.MIN_PATCHED_BYTES": 2**40},
    "every_ninth": {"training.checkpoints.CheckpointChain.append_checkpoint": append_every_ninth},
}
