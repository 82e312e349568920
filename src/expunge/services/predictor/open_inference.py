"""The bodies of the Open Inference Protocol (REST), with Triton's binary tensor extension."""

import math
import struct
from collections.abc import Iterable
from functools import lru_cache, partial
from importlib.metadata import version as get_package_version
from typing import Annotated, Any

import msgspec
import numpy as np
from msgspec import Meta, Struct

from expunge.api import MAX_PREDICT_INPUTS
from expunge.catalog import PROMOTED_MODEL_NAME
from expunge.config import MAX_LABEL_COUNT, EnsembleConfig
from expunge.data.records.json_limits import check_value_count
from expunge.data.records.json_strings import decode_replacing_surrogates
from expunge.errors import InvalidInputError, NotFoundError
from expunge.services.predictor.batcher import PredictionBatcher
from expunge.services.predictor.connections import Body, Handler, HttpConnection
from expunge.services.predictor.inputs import (
    add_features,
    check_input_count,
    check_text_sizes,
    convert_features,
    get_max_values_per_text,
    parse_version,
    require_extra_feature_count,
)
from expunge.services.predictor.predict_route import create_body_error
from expunge.services.predictor.request_groups import ServedVersion
from expunge.services.predictor.responses import JSON_CONTENT_TYPE, encode_response

# The protocol's data type and the `struct` format of each output.
OUTPUT_TYPES = {"score": ("FP64", "d"), "label": ("INT32", "i")}
FEATURE_TYPES = {"FP32": "<f4", "FP64": "<f8"}
MAX_INPUT_TENSOR_COUNT = 2
Size = Annotated[int, Meta(ge=0, le=2**32)]


class Parameters(Struct, frozen=True):
    """The parameters of a request or a tensor. Others are ignored, as the protocol allows."""

    min_version: int | str | None = None
    binary_data_output: bool = False
    binary_data: bool | None = None
    binary_data_size: Size | None = None


class InputTensor(Struct):
    name: str
    shape: Annotated[list[Size], Meta(max_length=2)]
    datatype: str
    parameters: Parameters | None = None
    # A factory, because a JSON schema cannot state a Raw default.
    data: msgspec.Raw = msgspec.field(default_factory=lambda: msgspec.Raw(b"null"))


class RequestedOutput(Struct):
    name: str
    parameters: Parameters | None = None


class InferenceRequest(Struct):
    inputs: Annotated[list[InputTensor], Meta(min_length=1, max_length=MAX_INPUT_TENSOR_COUNT)]
    id: str | None = None
    parameters: Parameters | None = None
    outputs: Annotated[list[RequestedOutput], Meta(max_length=len(OUTPUT_TYPES) * (MAX_LABEL_COUNT + 1))] | None = None


decode_request = msgspec.json.Decoder(InferenceRequest).decode
decode_texts = msgspec.json.Decoder(list[str | list[str]]).decode
decode_numbers = msgspec.json.Decoder(list[float | list[float]]).decode


def describe_server() -> dict[str, Any]:
    return {"name": "expunge", "version": get_package_version("expunge")}


@lru_cache(maxsize=16)
def list_outputs(label_names: tuple[str, ...], default_label_name: str | None) -> dict[str, tuple[str, int]]:
    """Return each tensor's key of OUTPUT_TYPES and its label's index, by a name such as "score" or "spam.score"."""
    prefixes = {f"{name}.": index for index, name in enumerate(label_names)}
    if default_label_name is not None or not label_names:
        prefixes = {"": prefixes.get(f"{default_label_name}.", 0)} | prefixes
    return {prefix + kind: (kind, index) for prefix, index in prefixes.items() for kind in OUTPUT_TYPES}


def describe_model(ensemble_name: str | None, config: EnsembleConfig, version: int) -> dict[str, Any]:
    inputs = [] if config.feature_count else [{"name": "text", "datatype": "BYTES", "shape": [-1]}]
    if feature_count := config.feature_count or config.extra_feature_count:
        inputs.append({"name": "features", "datatype": "FP32", "shape": [-1, feature_count]})
    outputs = list_outputs(config.label_names, config.default_label_name)
    return {
        "name": ensemble_name or PROMOTED_MODEL_NAME,
        "versions": [str(version)] if version >= 0 else [],
        "platform": "expunge_sisa",
        "inputs": inputs,
        "outputs": [
            {"name": name, "datatype": OUTPUT_TYPES[kind][0], "shape": [-1]} for name, (kind, _) in outputs.items()
        ],
    }


def check_served_version(requested_version: int | None, version: int) -> None:
    if requested_version not in (None, version):
        raise NotFoundError(f"version {requested_version} is not served; the current version is {version}")


def flatten_data(data: list[Any], row_size: int) -> list[Any]:
    """`data` holds either the elements, or rows of `row_size` elements."""
    if not any(isinstance(item, list) for item in data):
        return data
    if not all(isinstance(item, list) and len(item) == row_size for item in data):
        raise InvalidInputError(f"each row of nested data must have {row_size} element(s), as the shape says")
    return [value for row in data for value in row]


def split_binary_texts(data: bytes, text_count: int) -> list[str]:
    """Each element is a little-endian uint32 size, then that many bytes."""
    texts = []
    end = 0
    for _ in range(text_count):
        start = end + 4
        end = start + int.from_bytes(data[end:start], "little")
        texts.append(data[start:end].decode())
    if end != len(data):
        raise InvalidInputError(f"the binary data of input 'text' does not hold exactly {text_count} elements")
    return texts


def read_texts(tensor: InputTensor, binary_data: bytes | None) -> list[str]:
    if (tensor.name, tensor.datatype) != ("text", "BYTES") or tensor.shape[1:] not in ([], [1]):
        raise InvalidInputError("the input must be named 'text', with datatype BYTES and shape [n] or [n, 1]")
    text_count = math.prod(tensor.shape)
    check_input_count(text_count)
    if binary_data is None:
        texts = flatten_data(decode_texts(tensor.data), 1)
    else:
        texts = split_binary_texts(binary_data, text_count)
    if len(texts) != text_count:
        raise InvalidInputError(f"input 'text' has {len(texts)} elements, but its shape is {tensor.shape}")
    check_text_sizes(texts)
    return texts


def read_features(tensor: InputTensor, binary_data: bytes | None, feature_count: int) -> list[Any]:
    if tensor.name != "features" or tensor.datatype not in FEATURE_TYPES or tensor.shape[1:] != [feature_count]:
        raise InvalidInputError(f"the input must be 'features', of FP32 or FP64, with shape [n, {feature_count}]")
    check_input_count(tensor.shape[0])
    if binary_data is None:
        values = np.array(flatten_data(decode_numbers(tensor.data), feature_count))
    else:
        values = np.frombuffer(binary_data, FEATURE_TYPES[tensor.datatype])
    if len(values) != math.prod(tensor.shape):
        raise InvalidInputError(f"input 'features' has {len(values)} elements, but its shape is {tensor.shape}")
    return convert_features(values, feature_count)


def read_inputs(
    tensors: list[InputTensor], trailing_data: bytes, feature_count: int, extra_count: int | None
) -> list[Any]:
    """`trailing_data` is the part of the body after the JSON object. `extra_count` is None if it is unknown."""
    parts, binary_size = [], 0
    for tensor in tensors:
        size = (tensor.parameters or Parameters()).binary_data_size
        parts.append((tensor, None if size is None else trailing_data[binary_size : binary_size + size]))
        binary_size += size or 0
    if len(trailing_data) != binary_size:
        raise InvalidInputError(f"{len(trailing_data)} bytes follow the JSON, but binary_data_size is {binary_size}")
    return read_tensors(parts, feature_count, extra_count)


def read_tensors(
    parts: list[tuple[InputTensor, bytes | None]], feature_count: int, extra_count: int | None
) -> list[Any]:
    """Each of the one or two `parts` has its binary data, or None if the tensor's `data` holds the elements."""
    if len(parts) == 1:
        return read_features(*parts[0], feature_count) if feature_count else read_texts(*parts[0])
    if feature_count or extra_count == 0:
        raise InvalidInputError("a request has one input, unless an ensemble has extra_feature_count")
    extra_count = require_extra_feature_count(extra_count)
    text_part, feature_part = sorted(parts, key=lambda part: part[0].name != "text")
    return add_features(read_texts(*text_part), read_features(*feature_part, extra_count), extra_count)


def select_output_values(
    names: Iterable[str], served: ServedVersion, scores: list[float], labels: list[int]
) -> dict[str, tuple[str, list[float] | list[int]]]:
    """Return the key of OUTPUT_TYPES and the elements of each output of `names`, or of all if there is none."""
    outputs = list_outputs(served.config.label_names, served.config.default_label_name)
    values: dict[str, tuple[str, list[float] | list[int]]] = {}
    for name in dict.fromkeys(names) or outputs:
        if name not in outputs:
            raise InvalidInputError(f"an output must be one of {list(outputs)}")
        kind, label_index = outputs[name]
        values[name] = kind, (scores if kind == "score" else labels)[label_index :: len(served.output_names)]
    return values


def encode_inference(
    request: InferenceRequest,
    ensemble_name: str | None,
    requested_version: int | None,
    served: ServedVersion,
    scores: list[float],
    labels: list[int],
) -> bytes:
    """The outputs are checked only here, because they are those of the ensemble that has answered."""
    check_served_version(requested_version, served.version)
    is_binary_default = request.parameters is not None and request.parameters.binary_data_output
    binary_flags = {
        item.name: item.parameters.binary_data if item.parameters else None for item in request.outputs or ()
    }
    tensors = []
    binary_data = b""
    for name, (kind, values) in select_output_values(binary_flags, served, scores, labels).items():
        datatype, format_character = OUTPUT_TYPES[kind]
        tensor: dict[str, Any] = {"name": name, "datatype": datatype, "shape": [len(values)]}
        if is_binary_default if (is_binary := binary_flags.get(name)) is None else is_binary:
            data = struct.pack(f"<{len(values)}{format_character}", *values)
            tensor["parameters"] = {"binary_data_size": len(data)}
            binary_data += data
        else:
            tensor["data"] = values
        tensors.append(tensor)
    response = {
        "model_name": ensemble_name or PROMOTED_MODEL_NAME,
        "model_version": str(served.version),
        "id": request.id or "",
        "parameters": {
            "voting_shards": served.voting_shards,
            "total_shards": served.total_shards,
            "ensemble": served.ensemble_name,
        },
        "outputs": tensors,
    }
    json_body = msgspec.json.encode(response)
    headers = b"Expunge-Version: %d\r\n" % served.version
    if binary_data:
        headers += b"Inference-Header-Content-Length: %d\r\n" % len(json_body)
    content_type = b"application/octet-stream" if binary_data else JSON_CONTENT_TYPE
    return encode_response(200, json_body + binary_data, content_type, headers)


def create_infer_handler(
    batcher: PredictionBatcher,
    feature_count: int,
    header_min_version: int | None,
    ensemble_name: str | None,
    requested_version: int | None,
    json_size_header: bytes | None,
) -> Handler:
    """`requested_version` comes from the path. It is no token, and only the current version is served."""
    if json_size_header is not None and not (json_size_header.isdigit() and len(json_size_header) < 16):
        raise InvalidInputError("Inference-Header-Content-Length must be a non-negative integer")

    def handle_inference(connection: HttpConnection, index: int, body: Body) -> None:
        json_size = len(body) if json_size_header is None else int(json_size_header)
        if json_size > len(body):
            raise InvalidInputError(f"Inference-Header-Content-Length exceeds the body's {len(body)} bytes")
        json_body = body[:json_size]
        extra_count = batcher.get_extra_feature_count()
        check_value_count(json_body, MAX_PREDICT_INPUTS * max(feature_count, get_max_values_per_text(extra_count)))
        try:
            request = decode_replacing_surrogates(decode_request, json_body)
            inputs = read_inputs(request.inputs, bytes(body[json_size:]), feature_count, extra_count)
        except (msgspec.DecodeError, ValueError) as error:
            raise create_body_error(error) from None
        except RecursionError:
            raise InvalidInputError("invalid request body: the JSON is nested too deeply") from None
        min_version = header_min_version
        if request.parameters is not None and request.parameters.min_version is not None:
            min_version = max(parse_version(request.parameters.min_version, "min_version"), min_version or 0)
        request.inputs = []  # Their raw data refers to the body.
        encoder = partial(encode_inference, request, ensemble_name, requested_version)
        batcher.submit_request(connection, index, inputs, len(body), min_version, encoder, ensemble_name)

    return handle_inference
