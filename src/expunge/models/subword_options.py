"""The options of both versions of `subword`."""

from typing import Annotated

from msgspec import Meta

from expunge.config import Section, TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.models.base import parse_options


class SubwordOptions(Section, frozen=True):
    # The default depends on the version and the shard count.
    learning_rate: Annotated[float, Meta(gt=0, le=1000)] | None = None


def check_text_input(specification: TrainingSpecification) -> None:
    if feature_count := specification.ensemble.feature_count:
        raise InvalidInputError(
            f'model "subword" takes texts, but ensemble.feature_count is {feature_count}. Use model "logistic"'
        )


def parse_learning_rate(specification: TrainingSpecification) -> float | None:
    """Return the configured rate, or raise InvalidInputError if `specification` is not valid for `subword`."""
    check_text_input(specification)
    return parse_options(specification, SubwordOptions).learning_rate
