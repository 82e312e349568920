"""An integer argument that is never rounded. Cyclopts converts `36.5` to the `int` 36."""

from collections.abc import Sequence

from cyclopts import Parameter, Token


def _parse_integer(_: type, tokens: Sequence[Token]) -> int:
    try:
        return int(tokens[0].value)
    except ValueError:
        raise ValueError("must be an integer") from None


EXACT_INTEGER = Parameter(converter=_parse_integer)
