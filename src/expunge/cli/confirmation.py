"""The question before a permanent action."""

import os
import sys

from expunge.errors import InvalidInputError


def confirm_on_terminal(question: str, *, has_consumed_stdin: bool = False) -> bool:
    """Raise InvalidInputError unless the person at the terminal answers yes. Without a terminal, return False.

    With `has_consumed_stdin`, standard input held the command's data, so the terminal is that of standard error.
    """
    stream = sys.stderr if has_consumed_stdin else sys.stdin
    if stream is None or not stream.isatty():
        return False
    print(f"{question} [y/N] ", end="", file=sys.stderr, flush=True)
    with open(os.dup(stream.fileno()), "rb", buffering=0) as terminal:
        if terminal.readline().strip().lower() not in (b"y", b"yes"):
            raise InvalidInputError("not confirmed, so nothing was changed")
    return True
