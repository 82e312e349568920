"""POST /v1/predict."""

from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from expunge.api import MAX_PREDICT_INPUTS, MAX_TEXT_BYTES, Prediction
from expunge.data.json_limits import check_value_count
from expunge.errors import InvalidInputError
from expunge.services.predictor.batcher import PredictionBatcher, ServedVersion
from expunge.services.predictor.connections import Handler, HttpConnection
from expunge.services.predictor.inputs import check_text_sizes, convert_features

INPUT_COUNT_LIMITS = Meta(min_length=1, max_length=MAX_PREDICT_INPUTS)
RESPONSE_TEMPLATE = (
    b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\nExpunge-Version: %d\r\n\r\n%b"
)


class TextBody(Struct, forbid_unknown_fields=True, gc=False):
    texts: Annotated[list[str], INPUT_COUNT_LIMITS]


class FeatureBody(Struct, forbid_unknown_fields=True, gc=False):
    features: Annotated[list[list[float]], INPUT_COUNT_LIMITS]


decode_text_body = msgspec.json.Decoder(TextBody).decode
decode_feature_body = msgspec.json.Decoder(FeatureBody).decode
encode_json = msgspec.json.Encoder().encode


def encode_prediction(served: ServedVersion, scores: list[float], labels: list[int]) -> bytes:
    version, voting_shards, total_shards, _ = served
    body = encode_json(Prediction(version, scores, labels, voting_shards, total_shards))
    return RESPONSE_TEMPLATE % (len(body), version, body)


def create_body_error(error: ValueError | msgspec.DecodeError) -> InvalidInputError:
    """The message of a UnicodeDecodeError quotes the input, so it is replaced."""
    return InvalidInputError(f"invalid request body: {'not UTF-8' if isinstance(error, UnicodeError) else error}")


def create_predict_handler(batcher: PredictionBatcher, feature_count: int, min_version: int | None) -> Handler:
    def predict_texts(connection: HttpConnection, index: int, body: bytes) -> None:
        body_size = len(body)
        if body_size > MAX_TEXT_BYTES:
            check_value_count(body, MAX_PREDICT_INPUTS)
        try:
            texts = decode_text_body(body).texts
        except (msgspec.DecodeError, UnicodeError) as error:
            raise create_body_error(error) from None
        if body_size > MAX_TEXT_BYTES:
            check_text_sizes(texts)
        batcher.submit_request(connection, index, texts, body_size, min_version, encode_prediction)

    def predict_features(connection: HttpConnection, index: int, body: bytes) -> None:
        check_value_count(body, MAX_PREDICT_INPUTS * feature_count)
        try:
            rows = decode_feature_body(body).features
        except (msgspec.DecodeError, UnicodeError) as error:
            expected = f"this ensemble takes `features`, vectors of {feature_count} numbers"
            raise InvalidInputError(f"{create_body_error(error)}; {expected}") from None
        for row_index, row in enumerate(rows):
            if len(row) != feature_count:
                raise InvalidInputError(f"feature vector {row_index} has {len(row)} values, not {feature_count}")
        vectors = convert_features(rows, feature_count)
        batcher.submit_request(connection, index, vectors, len(body), min_version, encode_prediction)

    return predict_features if feature_count else predict_texts
