"""Refuses a fraction for an integer argument. Cyclopts would convert `36.5` to the `int` 36."""

from contextlib import suppress
from typing import get_args

from cyclopts import App, ArgumentCollection, ValidationError


def check_integer_arguments(_app: App, _commands: tuple[str, ...], arguments: ArgumentCollection) -> None:
    """Cyclopts calls this before it converts `arguments`. An integer such as `1.5e6` is valid."""
    for argument in arguments:
        if int not in (argument.hint, *get_args(argument.hint)):
            continue
        for token in argument.tokens:
            with suppress(ValueError):  # The conversion reports a value that is no number.
                if not float(token.value).is_integer():
                    raise ValidationError(argument=argument, value=token.value, exception_message="must be an integer")
