"""The request and the response of `ModelInfer`. The tensors have the rules of those over HTTP."""

import struct
from functools import lru_cache
from typing import Any

from expunge.catalog import PROMOTED_MODEL_NAME
from expunge.errors import InvalidInputError
from expunge.services.predictor.grpc_messages import MESSAGE_CLASSES
from expunge.services.predictor.inputs import check_input_count, parse_version
from expunge.services.predictor.open_inference import (
    MAX_INPUT_TENSOR_COUNT,
    OUTPUT_TYPES,
    InputTensor,
    check_served_version,
    read_tensors,
    select_output_values,
)
from expunge.services.predictor.predict_route import create_body_error
from expunge.services.predictor.request_groups import ServedVersion

InferResponse = MESSAGE_CLASSES["InferResponse"]
# The field of a tensor's `contents` for each data type of a number, and its `struct` format.
_NUMBER_FIELDS = {"FP32": ("fp32_contents", "f"), "FP64": ("fp64_contents", "d"), "INT32": ("int_contents", "i")}


def parse_model_name(name: str, version: str) -> tuple[str | None, int | None]:
    """Return the ensemble's name, which is None for the promoted one, and the version if one is requested."""
    return None if name == PROMOTED_MODEL_NAME else name, parse_version(
        version, "the model version"
    ) if version else None


def read_inputs(request: Any, feature_count: int, extra_count: int | None) -> list[Any]:
    tensors, raw_contents = request.inputs, request.raw_input_contents
    if not 1 <= len(tensors) <= MAX_INPUT_TENSOR_COUNT:
        raise InvalidInputError(f"a request must have 1 to {MAX_INPUT_TENSOR_COUNT} inputs, not {len(tensors)}")
    parts: list[tuple[InputTensor, bytes | None]] = []
    for index, tensor in enumerate(tensors):
        if len(tensor.shape) > 2:
            raise InvalidInputError(f"a shape must have at most 2 dimensions, not {len(tensor.shape)}")
        if raw_contents and (len(raw_contents) != len(tensors) or tensor.contents.ByteSize()):
            raise InvalidInputError("raw_input_contents must have one item for each input, and no input `contents`")
        data = raw_contents[index] if raw_contents else _encode_raw_contents(tensor)
        parts.append((InputTensor(tensor.name, tensor.shape[:], tensor.datatype), data))
    try:
        return read_tensors(parts, feature_count, extra_count)
    except ValueError as error:
        raise create_body_error(error) from None


def _encode_raw_contents(tensor: Any) -> bytes:
    if tensor.datatype in _NUMBER_FIELDS:
        field, format_character = _NUMBER_FIELDS[tensor.datatype]
        values = getattr(tensor.contents, field)
        return struct.pack(f"<{len(values)}{format_character}", *values)
    check_input_count(len(texts := tensor.contents.bytes_contents))
    return b"".join(len(text).to_bytes(4, "little") + text for text in texts)


def read_min_version(request: Any, metadata_value: str | None) -> int | None:
    """Return the higher of the version tokens in the parameters and in the metadata."""
    versions = [] if metadata_value is None else [parse_version(metadata_value, "expunge-min-version")]
    for parameter in request.parameters:
        if parameter.key == "min_version":
            field = parameter.value.WhichOneof("choice")
            versions.append(parse_version(field and getattr(parameter.value, field), "min_version"))
    return max(versions, default=None)


@lru_cache(maxsize=16)
def _encode_version_fields(served: ServedVersion, ensemble_name: str | None) -> bytes:
    """Concatenated messages merge, so this is the start of every response of `served`."""
    parameters = [
        {"key": "voting_shards", "value": {"int64_param": served.voting_shards}},
        {"key": "total_shards", "value": {"int64_param": served.total_shards}},
        {"key": "ensemble", "value": {"string_param": served.ensemble_name}},
    ]
    name = ensemble_name or PROMOTED_MODEL_NAME
    return bytes(
        InferResponse(model_name=name, model_version=str(served.version), parameters=parameters).SerializeToString()
    )


def encode_inference(
    request: Any,
    ensemble_name: str | None,
    requested_version: int | None,
    served: ServedVersion,
    scores: list[float],
    labels: list[int],
) -> bytes:
    """The outputs are raw if the inputs were."""
    check_served_version(requested_version, served.version)
    response = InferResponse(id=request.id)
    names = (output.name for output in request.outputs)
    for name, (kind, values) in select_output_values(names, served, scores, labels).items():
        datatype, format_character = OUTPUT_TYPES[kind]
        tensor = response.outputs.add(name=name, datatype=datatype, shape=(len(values),))
        if request.raw_input_contents:
            response.raw_output_contents.append(struct.pack(f"<{len(values)}{format_character}", *values))
        else:
            getattr(tensor.contents, _NUMBER_FIELDS[datatype][0]).extend(values)
    return _encode_version_fields(served, ensemble_name) + bytes(response.SerializeToString())
