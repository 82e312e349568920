"""`expunge predict`."""

from collections.abc import Sequence

from expunge.api import LabelOutput
from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.output import print_result
from expunge.errors import InvalidInputError

MAX_EXCERPT_LENGTH = 60


def format_excerpt(text: str) -> str:
    return repr(text if len(text) <= MAX_EXCERPT_LENGTH else text[:MAX_EXCERPT_LENGTH] + "...")


def parse_vectors(arguments: Sequence[str]) -> list[list[float]]:
    try:
        return [[float(value) for value in argument.strip("[] ").split(",")] for argument in arguments]
    except ValueError:
        raise InvalidInputError("with --features, each argument must be numbers separated by commas") from None


def run_predict(
    *texts: str,
    features: bool = False,
    ensemble: str | None = None,
    connection: ConnectionOptions = DEFAULT_CONNECTION,
    json: bool = False,
) -> None:
    """Print the scores of texts and the ensemble version.

    Parameters
    ----------
    texts
        Up to 1,024 messages. Put `--` before one that starts with a hyphen.
    features
        Read each argument as a vector, such as 0.1,0.2,0.3. An ensemble with feature_count needs this.
    ensemble
        Score with this ensemble instead of the promoted one.
    json
        Print the result as JSON.
    """
    if not texts:
        raise InvalidInputError("pass at least one TEXT")
    with open_client(connection, ensemble) as client:
        prediction = client.predict(features=parse_vectors(texts)) if features else client.predict(texts)
    outputs = {f"{name} score": item for name, item in prediction.outputs.items()}
    outputs = outputs or {"score": LabelOutput(prediction.scores, prediction.labels)}
    lines = [
        "".join(f"{title} {item.scores[index]:.6f}  label {item.labels[index]}  " for title, item in outputs.items())
        + format_excerpt(text)
        for index, text in enumerate(texts)
    ]
    lines.append(f"version {prediction.version}, {prediction.voting_shards} of {prediction.total_shards} shards voting")
    print_result(prediction, "\n".join(lines), json)
