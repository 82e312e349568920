"""Reads a pretrained encoder of the BERT family from a directory in Hugging Face's layout."""

import functools
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np

from expunge.errors import InvalidInputError
from expunge.models.base import Array
from expunge.models.bases import read_base_files
from expunge.models.transformer.arena import Arena
from expunge.models.transformer.kernels import folding

MATRICES_PER_LAYER = 4
_FILE_NAMES = ("config.json", "model.safetensors", "tokenizer.json")
_WIDTH_MULTIPLE = 64
_HEAD_SIZES = (16, 32, 64, 128)
_FLOAT_TYPES = {"F32": "<f4", "F16": "<f2", "BF16": "<u2"}
# The prefix of a layer's tensors, and the names of its query, key, value, output, expansion and contraction matrices,
# and of its two norms.
_BERT_NAMES = (
    "encoder.layer",
    *(f"attention.self.{name}" for name in ("query", "key", "value")),
    *("attention.output.dense", "intermediate.dense", "output.dense", "attention.output.LayerNorm", "output.LayerNorm"),
)
_DISTILBERT_NAMES = (
    "transformer.layer",
    *(f"attention.{name}_lin" for name in ("q", "k", "v", "out")),
    *("ffn.lin1", "ffn.lin2", "sa_layer_norm", "output_layer_norm"),
)
_DISTILBERT_KEYS = {
    "dim": "hidden_size",
    "hidden_dim": "intermediate_size",
    "n_layers": "num_hidden_layers",
    "n_heads": "num_attention_heads",
    "activation": "hidden_act",
}
# In these, positions start after the index of the padding token.
_ROBERTA_TYPES = ("roberta", "xlm-roberta", "camembert")
MODEL_TYPES = ("bert", "distilbert", *_ROBERTA_TYPES)

_Size = Annotated[int, msgspec.Meta(gt=0)]


class EncoderConfig(msgspec.Struct, frozen=True):
    """The keys of `config.json` that decide the computation."""

    model_type: str
    hidden_size: _Size
    intermediate_size: _Size
    num_hidden_layers: _Size
    num_attention_heads: _Size
    max_position_embeddings: _Size
    vocab_size: _Size
    hidden_act: str = "gelu"
    layer_norm_eps: float = 1e-12
    pad_token_id: Annotated[int, msgspec.Meta(ge=0)] | None = 1
    position_embedding_type: str = "absolute"
    is_decoder: bool = False

    @property
    def head_size(self) -> int:
        return self.hidden_size // self.num_attention_heads

    @property
    def first_position(self) -> int:
        return (self.pad_token_id or 0) + 1 if self.model_type in _ROBERTA_TYPES else 0

    def list_matrix_shapes(self) -> list[tuple[int, int]]:
        """Return the depth and width of each layer's four matrices: queries with keys and values, output, and MLP."""
        hidden, intermediate = self.hidden_size, self.intermediate_size
        shapes = [(hidden, 3 * hidden), (hidden, hidden), (hidden, intermediate), (intermediate, hidden)]
        return shapes * self.num_hidden_layers


class _TensorEntry(msgspec.Struct):
    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]


class Dense(NamedTuple):
    """Computes `inputs @ matrix + biases`."""

    matrix: Array
    biases: Array


def _create_error(problem: str) -> InvalidInputError:
    return InvalidInputError(f'model "transformer" cannot use model.options.base: {problem}')


def _decode_config(data: bytes) -> EncoderConfig:
    """Raise InvalidInputError unless the model can compute this encoder."""
    try:
        keys = msgspec.json.decode(data, type=dict[str, Any])
        if keys.get("model_type") not in MODEL_TYPES:
            raise _create_error(f"model_type is {keys.get('model_type')!r}, not one of {', '.join(MODEL_TYPES)}")
        config = msgspec.convert({_DISTILBERT_KEYS.get(key, key): value for key, value in keys.items()}, EncoderConfig)
    except msgspec.DecodeError as error:
        raise _create_error(f"config.json: {error}") from error
    for key, expected in {"hidden_act": "gelu", "position_embedding_type": "absolute", "is_decoder": False}.items():
        if getattr(config, key) != expected:
            raise _create_error(f"{key} is {getattr(config, key)!r}, not {expected!r}")
    for key in ("hidden_size", "intermediate_size"):
        if getattr(config, key) % _WIDTH_MULTIPLE:
            raise _create_error(f"{key} is {getattr(config, key)}, which is not a multiple of {_WIDTH_MULTIPLE}")
    if (head_size := config.hidden_size / config.num_attention_heads) not in _HEAD_SIZES:
        raise _create_error(f"an attention head has {head_size:g} dimensions, not one of {_HEAD_SIZES}")
    return config


def convert_floats(values: Array) -> Array:
    """Return `values` as float32. Integers are the bits of bfloat16, which NumPy lacks."""
    return (values.astype(np.uint32) << 16).view(np.float32) if values.dtype.kind == "u" else np.asarray(values, "f4")


class PretrainedEncoder:
    """Holds a verified copy of the base in memory. A mapping would follow any later damage to the file."""

    def __init__(self, directory: Path, digest: str) -> None:
        files = read_base_files(directory, digest, _FILE_NAMES)
        if missing_names := [name for name in _FILE_NAMES if name not in files]:
            raise _create_error(f"it has no {' and no '.join(missing_names)}. `save_pretrained` writes these files")
        self.config = config = _decode_config(files["config.json"])
        self._tokenizer_data, content = files["tokenizer.json"], memoryview(files["model.safetensors"])
        try:
            data_offset = 8 + int.from_bytes(content[:8], "little")
            header = msgspec.json.decode(content[8:data_offset], type=dict[str, dict[str, Any]])
        except (ValueError, msgspec.DecodeError) as error:
            raise _create_error(f"model.safetensors has no valid header: {error}") from error
        self._data = content[data_offset:]
        # A model with a task head has the encoder under a prefix, and old ones name a norm's tensors gamma and beta.
        prefix = f"{'roberta' if config.model_type in _ROBERTA_TYPES else config.model_type}."
        self._entries = {
            name.removeprefix(prefix).replace(".gamma", ".weight").replace(".beta", ".bias"): entry
            for name, entry in header.items()
        }
        self._layer_prefix, *self._names = _DISTILBERT_NAMES if config.model_type == "distilbert" else _BERT_NAMES
        self.words = self._map_tensor("embeddings.word_embeddings.weight", config.vocab_size, config.hidden_size).copy()
        self.positions, self.norms = self._read_positions(), self._read_norms()
        # The matrices of `list_matrix_shapes`, each in the layout of `folding.arrange_strips`.
        self.strips = list(self._iterate_strips())
        del self._data

    def _map_tensor(self, name: str, *shape: int) -> Array:
        """The first number of `shape` may be -1, for any."""
        try:
            entry = msgspec.convert(self._entries[name], _TensorEntry)
            values = np.frombuffer(self._data[slice(*entry.data_offsets)], _FLOAT_TYPES[entry.dtype]).reshape(shape)
            if values.shape == entry.shape:
                return values
        except (KeyError, ValueError, msgspec.ValidationError):
            pass
        raise _create_error(f"model.safetensors has no tensor {name!r} of floats with the shape {shape}")

    def _read_tensors(self, names: Sequence[str], *shape: int) -> Array:
        return np.concatenate([convert_floats(self._map_tensor(name, *shape)) for name in names])

    def _get_layer_name(self, layer_index: int, name_index: int) -> str:
        return f"{self._layer_prefix}.{layer_index}.{self._names[name_index]}"

    def _read_dense(self, matrix_index: int) -> Dense:
        layer_index, kind = divmod(matrix_index, MATRICES_PER_LAYER)
        names = [self._get_layer_name(layer_index, index) for index in ([kind + 2] if kind else range(3))]
        depth, width = self.config.list_matrix_shapes()[matrix_index]
        shapes = {"weight": (width // len(names), depth), "bias": (width // len(names),)}
        matrix, biases = (
            self._read_tensors([f"{name}.{suffix}" for name in names], *shape) for suffix, shape in shapes.items()
        )
        return Dense(matrix.T, biases)

    def _iterate_strips(self) -> Iterator[Dense]:
        allocate_array = Arena().allocate_array
        for matrix, biases in map(self._read_dense, range(len(self.config.list_matrix_shapes()))):
            strips = folding.arrange_strips(matrix)
            dense = Dense(allocate_array(*strips.shape), biases)
            dense.matrix[:] = strips
            yield dense

    def _read_norms(self) -> list[Array]:
        """Return the gains and biases of the embeddings' norm, and then of two norms for each layer."""
        layer_indexes = range(self.config.num_hidden_layers)
        names = ["embeddings.LayerNorm", *(self._get_layer_name(layer, i) for layer in layer_indexes for i in (6, 7))]
        size = self.config.hidden_size
        return [self._read_tensors([f"{name}.weight", f"{name}.bias"], size).reshape(2, size) for name in names]

    def _read_positions(self) -> Array:
        """Return what is added to the word embedding of a text's token at each index."""
        config = self.config
        name, size = "embeddings.position_embeddings.weight", config.hidden_size
        positions = self._read_tensors([name], config.max_position_embeddings, size)[config.first_position :]
        if config.model_type != "distilbert":
            positions += self._read_tensors(["embeddings.token_type_embeddings.weight"], -1, size)[0]
        return positions

    @functools.lru_cache(maxsize=4)  # noqa: B019
    def load_tokenizer(self, max_token_count: int) -> Any:
        from tokenizers import Tokenizer

        try:
            tokenizer = Tokenizer.from_buffer(self._tokenizer_data)
        except Exception as error:  # The library raises no more specific type.
            raise _create_error(f"tokenizer.json: {error}") from error
        if (largest_id := max(tokenizer.get_vocab().values())) >= self.config.vocab_size:
            raise _create_error(f"tokenizer.json has the id {largest_id}, but vocab_size is {self.config.vocab_size}")
        tokenizer.no_padding()
        tokenizer.enable_truncation(max_token_count)
        # A text such as "[SEP]" is text.
        tokenizer.encode_special_tokens = True
        if not tokenizer.encode("").ids:
            raise _create_error("tokenizer.json adds no special token, so an empty text would have no token")
        return tokenizer


@functools.lru_cache(maxsize=4)
def load_encoder(directory: Path, digest: str) -> PretrainedEncoder:
    return PretrainedEncoder(directory, digest)
