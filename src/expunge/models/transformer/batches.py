"""Tokenized texts, packed without padding, and their division into training steps."""

from collections.abc import Iterable, Iterator
from itertools import chain, tee
from typing import Any, NamedTuple

import numpy as np

from expunge.models.base import UNKNOWN_LABEL, Array, Labels, Targets, Texts, TextsWithFeatures, clamp_features
from expunge.models.transformer.adapters import FEATURE_SCALE, derive_random_bytes

# A text is cut to this many bytes for each token before it is tokenized, which bounds the tokenizer's time.
MAX_BYTES_PER_TOKEN = 32
_FEATURE_WIDTH_MULTIPLE = 16


class Batch(NamedTuple):
    """Text `i` has the tokens from `offsets[i]` up to `offsets[i + 1]`, at least one, and row `i` of the matrices."""

    token_ids: Array
    offsets: Array
    # The inputs of the head beside the mean token.
    features: Array
    # These two have one column for each label in training, and none otherwise. An unknown label has the weight 0.
    targets: Array
    loss_weights: Array

    def list_positions(self) -> Array:
        return np.asarray(np.arange(len(self.token_ids)) - self.offsets[:-1].repeat(np.diff(self.offsets)))

    def select_texts(self, start: int, end: int) -> "Batch":
        offsets = self.offsets[start : end + 1]
        token_ids = self.token_ids[offsets[0] : offsets[-1]]
        return Batch(token_ids, offsets - offsets[0], *(matrix[start:end] for matrix in self[2:]))

    def reorder_texts(self, order: Array) -> "Batch":
        lengths = np.diff(self.offsets)[order]
        offsets = np.concatenate([[0], np.cumsum(lengths)])
        indexes = np.arange(offsets[-1]) + np.repeat(self.offsets[order] - offsets[:-1], lengths)
        return Batch(self.token_ids[indexes], offsets, *(matrix[order] for matrix in self[2:]))

    def split_texts(self, max_token_count: int) -> Iterator["Batch"]:
        """Yield the longest runs of texts with at most `max_token_count` tokens, or with one text."""
        start = 0
        while start < len(self.features):
            limit = self.offsets[start] + max_token_count
            end = max(int(np.searchsorted(self.offsets, limit, "right")) - 1, start + 1)
            yield self.select_texts(start, end)
            start = end


def get_feature_width(extra_feature_count: int) -> int:
    """The features are a constant for the bias, whether the record has features, their values, and padding."""
    return -(-(extra_feature_count + 2) // _FEATURE_WIDTH_MULTIPLE) * _FEATURE_WIDTH_MULTIPLE


def _compress_features(features: Array) -> Array:
    """Return about `sign(x) * log2(1 + |x|)`, without libm, so that a count needs no scaling by the user."""
    mantissas, exponents = np.frexp(1 + np.abs(clamp_features(features)))
    return np.asarray(np.sign(features) * (exponents + 2 * mantissas - 2))


def convert_labels(labels: Labels) -> Targets:
    """Return the labels of an ensemble without `label_names` as one column."""
    if isinstance(labels, Targets):
        return labels
    columns = np.ascontiguousarray(labels if labels.ndim == 2 else labels[:, np.newaxis], np.int8)
    return Targets(columns, np.ones(len(labels), np.float32))


def create_batch(tokenizer: Any, inputs: Texts | TextsWithFeatures, labels: Labels | None) -> Batch:
    texts = inputs if isinstance(inputs, Texts) else inputs.texts
    view, starts = texts.data.data, texts.offsets[:-1]
    ends = np.minimum(texts.offsets[1:], starts + MAX_BYTES_PER_TOKEN * tokenizer.truncation["max_length"])
    strings = [
        str(view[start:end], "utf-8", "replace") for start, end in zip(starts.tolist(), ends.tolist(), strict=True)
    ]
    token_lists = [tokenizer.encode(string).ids for string in strings]
    offsets = np.cumsum([0, *map(len, token_lists)])
    feature_count = 0 if isinstance(inputs, Texts) else inputs.features.shape[1]
    features = np.zeros((len(starts), get_feature_width(feature_count)), np.float32)
    features[:, 0] = 1
    if isinstance(inputs, TextsWithFeatures):
        features[:, 1] = inputs.has_features
        features[:, 2 : 2 + feature_count] = _compress_features(inputs.features)
    labels = convert_labels(np.zeros((len(starts), 0), np.int8) if labels is None else labels)
    loss_weights = (labels.labels != UNKNOWN_LABEL) * labels.record_weights[:, np.newaxis]
    token_ids = np.fromiter(chain.from_iterable(token_lists), np.int32, offsets[-1])
    targets = np.ascontiguousarray(labels.labels, np.float32)
    return Batch(token_ids, offsets, FEATURE_SCALE * features, targets, np.ascontiguousarray(loss_weights, np.float32))


def list_steps(blocks: Iterable[Batch], step_token_count: int, pass_count: int, seed: int) -> Iterator[Batch]:
    """Yield a slice's steps. Those of a block are about equal, and exceed `step_token_count` by less than one text."""
    for pass_index, pass_blocks in enumerate(tee(blocks, pass_count)):
        for block in pass_blocks:
            if pass_index:
                keys = np.frombuffer(derive_random_bytes(seed, f"pass {pass_index}", 8 * len(block.features)), "<u8")
                block = block.reorder_texts(np.argsort(keys, kind="stable"))
            token_count = len(block.token_ids)
            step_count = -(-token_count // step_token_count)
            bounds = np.unique(np.searchsorted(block.offsets, np.arange(step_count + 1) * token_count // step_count))
            yield from map(block.select_texts, bounds[:-1].tolist(), bounds[1:].tolist())
