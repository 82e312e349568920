"""The checkpoint deltas of manifest format 1.

A delta is a safetensors file. For each array it has a bitmap of the changed blocks of 64 words, a mask of the changed
words for each of those blocks, and the values of those words.
"""

import numpy as np

from expunge.errors import InvariantError
from expunge.models.base import State
from expunge.models.weights import decode_weights
from expunge.training.objects import Data
from expunge.training.state_delta import get_words, scatter_rows


def apply_delta_v1(state: State, data: Data) -> None:
    delta = decode_weights(data)
    for name, array in state.items():
        is_changed = np.unpackbits(delta[f"{name}/blocks"]).view(np.bool_)
        masks = np.zeros(len(is_changed), np.uint64)
        masks[is_changed] = delta[f"{name}/masks"]
        if not scatter_rows(get_words(array), 1, masks, delta[f"{name}/values"]):
            raise InvariantError(f"a checkpoint delta does not fit the array {name!r} of shape {array.shape}")
