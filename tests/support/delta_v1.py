"""The checkpoint delta encoder of release 0.1.0, which gives inputs to the readers of that format."""

import numpy as np

from expunge.models.base import State
from expunge.models.weights import encode_weights
from expunge.training.objects import Data
from expunge.training.state_delta import DeltaEncoder, create_masks, find_changes, gather_rows, get_words


class DeltaEncoderV1(DeltaEncoder):
    """It compares every array, so construct it without sparse arrays."""

    def encode_delta(self, state: State) -> Data:
        delta = {}
        for name, array in state.items():
            words = get_words(array)
            masks, values = create_masks(words), np.empty_like(words)
            find_changes(words, self._base_words[name], masks)
            is_changed = masks != 0
            delta[f"{name}/blocks"] = np.packbits(is_changed)
            delta[f"{name}/masks"] = masks[is_changed]
            delta[f"{name}/values"] = values[: gather_rows(words, 1, masks, values)]
        return encode_weights(delta)
