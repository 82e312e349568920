"""POST /v1/predict."""

import re
from collections.abc import Callable, Iterator
from functools import lru_cache, partial
from typing import Annotated, Any

import msgspec
import numpy as np
from msgspec import Meta, Struct

from expunge.api import MAX_PREDICT_INPUTS, MAX_TEXT_BYTES, LabelOutput, Prediction
from expunge.data.records.json_limits import check_value_count, find_item_separator
from expunge.data.records.json_strings import decode_replacing_surrogates
from expunge.errors import InvalidInputError
from expunge.services.predictor.batcher import PredictionBatcher
from expunge.services.predictor.connections import Body, Handler, HttpConnection
from expunge.services.predictor.inputs import (
    add_features,
    check_input_count,
    check_text_sizes,
    check_vector_sizes,
    convert_features,
    get_max_values_per_text,
    require_extra_feature_count,
)
from expunge.services.predictor.request_groups import ServedVersion

INPUT_COUNT_LIMITS = Meta(min_length=1, max_length=MAX_PREDICT_INPUTS)
# Above the size of one read, so that bodies are decoded at least as fast as they are received.
DECODE_STEP_BYTES = 256 * 1024
SCALAR_FIELD = rb'(?:"ensemble"\s*:\s*(?:"[^"\\]{0,255}"|null)|"features"\s*:\s*null)\s*'
LIST_OPENING_PATTERN = re.compile(rb'\s*\{\s*(?:%b,\s*){0,2}"\w+"\s*:\s*\[' % SCALAR_FIELD)
LIST_CLOSING_PATTERN = re.compile(rb"\]\s*(?:,\s*%b){0,2}\}\s*" % SCALAR_FIELD)
RESPONSE_HEAD_TEMPLATE = (
    b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\nExpunge-Version: %d\r\n\r\n"
)


class TextBody(Struct, forbid_unknown_fields=True, gc=False):
    texts: Annotated[list[str], INPUT_COUNT_LIMITS]
    ensemble: str | None = None
    # With `extra_feature_count`: a vector, or null, for each text.
    features: list[list[float] | None] | None = None


class FeatureBody(Struct, forbid_unknown_fields=True, gc=False):
    features: Annotated[list[list[float]], INPUT_COUNT_LIMITS]
    ensemble: str | None = None


# The validated inputs, and the name of the ensemble.
DecodedBody = tuple[list[Any], str | None]

decode_text_body = msgspec.json.Decoder(TextBody).decode
decode_feature_body = msgspec.json.Decoder(FeatureBody).decode
encode_json = msgspec.json.Encoder().encode


@lru_cache(maxsize=256)
def encode_response_parts(served: ServedVersion, list_bytes: int) -> list[bytes]:
    """Return a response's bytes before, between and after its scores and labels, which have `list_bytes` in total.

    Short requests have few distinct sizes, so nearly every call is a cache hit. An ensemble's name has no brackets.
    """
    prediction = Prediction(served.version, [], [], served.voting_shards, served.total_shards, served.ensemble_name)
    parts = encode_json(prediction).replace(b',"outputs":{}', b"").split(b"[]")
    parts[0] = RESPONSE_HEAD_TEMPLATE % (sum(map(len, parts)) + list_bytes, served.version) + parts[0]
    return parts


def encode_prediction(served: ServedVersion, scores: list[float], labels: list[int]) -> bytes:
    if served.config.label_names:
        return encode_named_prediction(served, scores, labels)
    score_list, label_list = encode_json(scores), encode_json(labels)
    prefix, separator, suffix = encode_response_parts(served, len(score_list) + len(label_list))
    return b"".join((prefix, score_list, separator, label_list, suffix))


def create_named_prediction(served: ServedVersion, scores: list[Any], labels: list[int]) -> Prediction:
    names = served.output_names
    outputs = {
        name: LabelOutput(scores[index :: len(names)], labels[index :: len(names)]) for index, name in enumerate(names)
    }
    default = outputs.get(served.config.default_label_name or "") or LabelOutput([], [])
    counts = served.voting_shards, served.total_shards
    return Prediction(served.version, default.scores, default.labels, *counts, served.ensemble_name, outputs)


@lru_cache(maxsize=1024)
def encode_one_input_template(served: ServedVersion, labels: bytes) -> bytes:
    """Return the body for one input with `labels`, with `%b` in place of each score. No name has a percent sign."""
    return encode_json(create_named_prediction(served, [msgspec.Raw(b"%b")] * len(labels), list(labels)))


def encode_named_prediction(served: ServedVersion, scores: list[float], labels: list[int]) -> bytes:
    """Most requests have one input, and few combinations of labels occur. A template takes a third of the time."""
    if len(scores) > len(served.output_names):
        body = encode_json(create_named_prediction(served, scores, labels))
    else:
        if (name := served.config.default_label_name) is not None:
            scores = [scores[served.output_names.index(name)], *scores]
        body = encode_one_input_template(served, bytes(labels)) % tuple(encode_json(scores)[1:-1].split(b","))
    return RESPONSE_HEAD_TEMPLATE % (len(body), served.version) + body


def create_body_error(error: ValueError | msgspec.DecodeError) -> InvalidInputError:
    """The message of a UnicodeDecodeError quotes the input, so it is replaced."""
    return InvalidInputError(f"invalid request body: {'not UTF-8' if isinstance(error, UnicodeError) else error}")


def decode_texts(body: Body, extra_feature_count: int | None = 0) -> DecodedBody:
    is_large = len(body) > MAX_TEXT_BYTES
    if is_large:
        check_value_count(body, MAX_PREDICT_INPUTS * get_max_values_per_text(extra_feature_count))
    try:
        request = decode_replacing_surrogates(decode_text_body, body)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise create_body_error(error) from None
    if is_large:
        check_text_sizes(request.texts)
    if request.features is not None:
        extra_count = require_extra_feature_count(extra_feature_count)
        return add_features(request.texts, request.features, extra_count), request.ensemble
    return request.texts, request.ensemble


def decode_features(feature_count: int, body: Body) -> DecodedBody:
    check_value_count(body, MAX_PREDICT_INPUTS * feature_count)
    try:
        request = decode_replacing_surrogates(decode_feature_body, body)
    except (msgspec.DecodeError, UnicodeError) as error:
        expected = f"this ensemble takes `features`, vectors of {feature_count} numbers"
        raise InvalidInputError(f"{create_body_error(error)}; {expected}") from None
    check_vector_sizes(request.features, feature_count)
    return convert_features(request.features, feature_count), request.ensemble


def split_body(body: Body) -> Iterator[Body]:
    """Yield bodies of about DECODE_STEP_BYTES that hold the inputs of `body`, and are all valid only if it is.

    The decoder holds the GIL, so a thread would not keep a large body from stalling the event loop.
    """
    opening = LIST_OPENING_PATTERN.match(body)
    if opening is None:
        yield body
        return
    data, start = np.frombuffer(body, np.uint8), opening.end()
    while body[(end := find_item_separator(data, start, DECODE_STEP_BYTES)) : end + 1] == b",":
        yield b"".join((opening[0], body[start:end], b"]}"))
        start = end + 1
    if not LIST_CLOSING_PATTERN.fullmatch(body, end):
        raise InvalidInputError("invalid request body: expected a JSON object with one list, and optionally `ensemble`")
    yield opening[0] + body[start:]


def decode_next_part(
    connection: HttpConnection,
    index: int,
    parts: Iterator[DecodedBody],
    inputs: list[Any],
    submit_request: Callable[[str | None], None],
    ensemble_name: str | None = None,
) -> None:
    """Append one of `parts` to `inputs`, and queue the next step. As a recursive closure, this would leave a reference
    cycle for each request, whose collection stalls the event loop.
    """
    try:
        # The last part has the name, whether that precedes the list or follows it.
        part, ensemble_name = next(parts, ([], ensemble_name))
        inputs += part
        check_input_count(len(inputs))
    except InvalidInputError as error:
        detail = (
            f" (indexes and offsets count from input {len(inputs)})" if 0 < len(inputs) <= MAX_PREDICT_INPUTS else ""
        )
        connection.send_error(index, InvalidInputError(f"{error}{detail}"))
        return
    if part:
        connection.steps.add_step(
            partial(decode_next_part, connection, index, parts, inputs, submit_request, ensemble_name)
        )
    else:
        submit_request(ensemble_name)


def create_predict_handler(batcher: PredictionBatcher, feature_count: int, min_version: int | None) -> Handler:
    def decode_inputs(body: Body) -> DecodedBody:
        if feature_count:
            return decode_features(feature_count, body)
        return decode_texts(body, batcher.get_extra_feature_count())

    def handle_request(connection: HttpConnection, index: int, body: Body) -> None:
        body_size = len(body)
        # A body with two lists cannot be split.
        if body_size < 2 * DECODE_STEP_BYTES or (batcher.get_extra_feature_count() != 0 and b'"features"' in body):
            inputs, name = decode_inputs(body)
            batcher.submit_request(connection, index, inputs, body_size, min_version, encode_prediction, name)
        else:
            inputs = []
            submit = partial(
                batcher.submit_request, connection, index, inputs, body_size, min_version, encode_prediction
            )
            decode_next_part(connection, index, map(decode_inputs, split_body(body)), inputs, submit)

    def handle_text_request(connection: HttpConnection, index: int, body: Body) -> None:
        """A body of at most MAX_TEXT_BYTES that decodes needs no further check, which saves two calls."""
        body_size = len(body)
        try:
            request = decode_text_body(body) if body_size <= MAX_TEXT_BYTES else None
        except (msgspec.DecodeError, UnicodeError):
            request = None
        if request is None or request.features is not None:
            handle_request(connection, index, body)
        else:
            batcher.submit_request(
                connection, index, request.texts, body_size, min_version, encode_prediction, request.ensemble
            )

    return handle_request if feature_count else handle_text_request
