"""Refuses the values that Cyclopts would change: `36.5` to the `int` 36, and `null` to the None of an absent flag."""

from contextlib import suppress
from types import NoneType
from typing import get_args

from cyclopts import App, ArgumentCollection, ValidationError, convert


def check_null_arguments(_app: App, _commands: tuple[str, ...], arguments: ArgumentCollection) -> None:
    """Refuse what a script prints for a failed lookup. A text, a path or a listed choice keeps that spelling."""
    for argument in arguments:
        hints = get_args(argument.hint)
        if NoneType not in hints:
            continue
        for token in argument.tokens:
            if token.value.lower() in ("none", "null") and convert(argument.hint, [token.value]) is None:
                raise ValidationError(argument=argument, value=token.value, exception_message="must not be null")


def check_integer_arguments(_app: App, _commands: tuple[str, ...], arguments: ArgumentCollection) -> None:
    """Cyclopts calls this before it converts `arguments`. An integer such as `1.5e6` is valid."""
    for argument in arguments:
        if int not in (argument.hint, *get_args(argument.hint)):
            continue
        for token in argument.tokens:
            with suppress(ValueError):  # The conversion reports a value that is no number.
                if not float(token.value).is_integer():
                    raise ValidationError(argument=argument, value=token.value, exception_message="must be an integer")
