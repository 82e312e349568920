"""The built-in model that fine-tunes a pretrained encoder with low-rank adapters, under a head on the mean token."""

import functools
import importlib.metadata
import math
import threading
from collections.abc import Callable
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta

from expunge.config import Section, TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.models.base import (
    Array,
    Inputs,
    Labels,
    State,
    Weights,
    count_inputs,
    get_logit_shape,
    parse_options,
    select_inputs,
)
from expunge.models.context import ModelContext
from expunge.models.transformer.adapters import AdapterLayout
from expunge.models.transformer.batches import Batch, convert_labels, create_batch, get_feature_width, list_steps
from expunge.models.transformer.cpu_encoder import CHUNK_TOKEN_COUNT, ChunkProcessor, FoldedEncoder
from expunge.models.transformer.cpu_training import CpuTrainer
from expunge.models.transformer.pretrained import load_encoder
from expunge.models.transformer.subword_branch import SubwordBranch

# A slice is tokenized in blocks of this many texts, which bounds the tokenizer's memory.
_BLOCK_TEXT_COUNT = 4096
# A slice with fewer texts gets twice the passes, in steps of half the size, since it would give too few steps.
_SMALL_SLICE_TEXT_COUNT = 512
_WARM_UP_STEP_COUNT = 8
_DECAY_STEP_COUNT = 200


class TransformerOptions(Section, frozen=True):
    # A hub name or a directory. The model reads the copy that its context names.
    base: str = ""
    rank: Literal[16, 32, 64, 128] = 64
    learning_rate: Annotated[float, Meta(gt=0, le=1)] = 0.002
    # The tokens of one step of the optimizer.
    step_token_count: Annotated[int, Meta(ge=64, le=2**14)] = 1024
    # The passes over each slice.
    pass_count: Annotated[int, Meta(ge=1, le=100)] = 1
    # Later tokens of a text are ignored.
    max_token_count: Annotated[int, Meta(ge=8, le=512)] = 128
    # A logit is this share of that of a `subword` classifier, plus the rest of the encoder's.
    subword_share: Annotated[float, Meta(ge=0, lt=1)] = 0.5


class TransformerModel:
    """`parameters` and `means` have the layout of AdapterLayout, and `means` is not exported.

    The other arrays, but for `head_squares` and `step_count`, belong to SubwordBranch.
    """

    version = "1"
    takes_context = True
    supports_label_names = True

    def __init__(self, specification: TrainingSpecification, context: ModelContext) -> None:
        self._ensemble, self._context = specification.ensemble, context
        self._options = options = parse_options(specification, TransformerOptions)
        if feature_count := self._ensemble.feature_count:
            raise InvalidInputError(f'model "transformer" takes texts, but ensemble.feature_count is {feature_count}')
        if context.base_directory is None:
            raise InvalidInputError('model "transformer" needs model.options.base, a hub name or a directory')
        self._encoder = load_encoder(context.base_directory, specification.model.base_digest)
        config = self._encoder.config
        if config.hidden_size % options.rank or config.intermediate_size % options.rank:
            raise InvalidInputError(
                f"model.options.rank is {options.rank}, but must divide the base's hidden_size ({config.hidden_size}) "
                f"and intermediate_size ({config.intermediate_size})"
            )
        if options.max_token_count > (position_count := len(self._encoder.positions)):
            raise InvalidInputError(
                f"model.options.max_token_count is {options.max_token_count}, but the base has "
                f"{position_count} positions"
            )
        self._tokenizer = self._encoder.load_tokenizer(options.max_token_count)
        label_count = len(self._ensemble.label_names) or 1
        feature_width = get_feature_width(self._ensemble.extra_feature_count)
        self._layout = AdapterLayout(config, options.rank, label_count, feature_width, self._ensemble.seed)
        self._subword = SubwordBranch(self._ensemble)
        self._thread_buffers = threading.local()

    def describe_environment(self) -> str:
        """Return what may change the weights. Neither the CPU's model nor the thread count does."""
        return f"tokenizers {importlib.metadata.version('tokenizers')}"

    def create_state(self) -> State:
        return self._subword.create_state() | {
            "parameters": np.zeros(self._layout.parameter_count, np.float32),
            "means": np.zeros(self._layout.parameter_count, np.float32),
            "head_squares": np.zeros_like(self._layout.initial_head),
            "step_count": np.zeros(1, np.int64),
        }

    def train_slice(self, state: State, inputs: Inputs, labels: Labels) -> None:
        if len(labels) != count_inputs(inputs):
            raise InvalidInputError(f"got {len(labels)} labels for {count_inputs(inputs)} inputs")
        bounds = [(start, start + _BLOCK_TEXT_COUNT) for start in range(0, len(labels), _BLOCK_TEXT_COUNT)]
        blocks = (self._create_batch(select_inputs(inputs, start, end), labels[start:end]) for start, end in bounds)
        options, factor = self._options, 2 if len(labels) < _SMALL_SLICE_TEXT_COUNT else 1
        steps = list_steps(blocks, options.step_token_count // factor, options.pass_count * factor, self._ensemble.seed)
        self._trainer.train_steps(state, ((step, self._advance_schedule(state)) for step in steps))
        self._subword.train_slice(state, inputs, convert_labels(labels))

    def export_weights(self, state: State) -> Weights:
        return self._subword.export_weights(state) | {"parameters": state["parameters"].copy()}

    def compute_logits(self, weights: Weights, inputs: Inputs) -> Array:
        return self.fold_weights(weights)(inputs)

    def fold_weights(self, weights: Weights) -> Callable[[Inputs], Array]:
        """Return the function that computes logits with `weights`. Several threads may call it at once."""
        parameters = np.asarray(weights["parameters"], np.float32).reshape(self._layout.parameter_count)
        folded = FoldedEncoder(self._encoder, self._layout, trains=False)
        for index, adapter in enumerate(self._layout.split_parameters(parameters)):
            folded.fold_parameters(index, adapter)
        return functools.partial(self._compute_folded_logits, folded, self._subword.fold_weights(weights))

    @functools.cached_property
    def _trainer(self) -> CpuTrainer:
        return CpuTrainer(self._encoder, self._layout, self._options.max_token_count, self._context.thread_count)

    def _advance_schedule(self, state: State) -> float:
        """Count one step, and return its step size. It ignores the shard's size, which later slices change."""
        state["step_count"] += 1
        step_count = int(state["step_count"][0])
        factor = min(step_count / _WARM_UP_STEP_COUNT, 1) / math.sqrt(1 + step_count / _DECAY_STEP_COUNT)
        return self._options.learning_rate * factor

    def _create_batch(self, inputs: Inputs, labels: Labels | None = None) -> Batch:
        """Raise InvalidInputError for shapes that would make a kernel read out of bounds."""
        if isinstance(inputs, np.ndarray):
            raise InvalidInputError("the model takes texts")
        batch = create_batch(self._tokenizer, inputs, labels)
        label_count, head_width = self._layout.initial_head.shape
        if batch.features.shape[1] != head_width - self._encoder.config.hidden_size:
            raise InvalidInputError(f"the model takes {self._ensemble.extra_feature_count} features beside a text")
        if labels is not None and batch.targets.shape[1] != label_count:
            raise InvalidInputError(f"the model has {label_count} labels, not {batch.targets.shape[1]}")
        return batch

    def _compute_folded_logits(
        self, folded: FoldedEncoder, compute_subword_logits: Callable[[Inputs], Array], inputs: Inputs
    ) -> Array:
        buffers, batch = self._thread_buffers, self._create_batch(inputs)
        if not hasattr(buffers, "processor"):
            buffers.processor = ChunkProcessor(self._encoder, self._layout, self._options.max_token_count, trains=False)
        parts = [
            buffers.processor.compute_logits(folded, chunk).ravel() for chunk in batch.split_texts(CHUNK_TOKEN_COUNT)
        ]
        encoder_logits, share = np.concatenate([np.zeros(0), *parts]), self._options.subword_share
        logits = (1 - share) * encoder_logits + share * compute_subword_logits(inputs).ravel()
        return logits.reshape(get_logit_shape(self._ensemble, len(batch.features)))
