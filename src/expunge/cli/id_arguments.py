"""Refuses an argument of `expunge erase` that may be a mistyped flag or the value of a flag, and not a user."""

import re
from collections.abc import Sequence

from cyclopts import App, ArgumentCollection

from expunge.errors import InvalidInputError

# Word processors replace the hyphens of a flag with these.
_TYPOGRAPHIC_DASHES = "\u2010-\u2015\u2212\ufe58\ufe63\uff0d"
_TYPOGRAPHIC_FLAG = re.compile(rf"\W*[{_TYPOGRAPHIC_DASHES}]\W*(?:[A-Za-z]|$)|[^\w-]+--")
_PUNCTUATION = re.compile(r"[\W_]")
_ADVICE = "If it is an id, list it in a --file"


def _remove_punctuation(flag: str) -> str:
    return _PUNCTUATION.sub("", flag.partition("=")[0]).lower()


def check_id_arguments(
    command_line: Sequence[str], _app: App, commands: tuple[str, ...], arguments: ArgumentCollection
) -> None:
    """Cyclopts calls this before it converts `arguments`, which it has parsed from `command_line`."""
    if commands != ("erase",):
        return
    values = {argument.field_info.name: [token.value for token in argument.tokens] for argument in arguments}
    user_ids = values["user_ids"]
    flag_names = {_remove_punctuation(name) for argument in arguments for name in argument.names if name[:2] == "--"}
    for position, user_id in enumerate(user_ids, start=1):
        # Alone and without a hyphen, a word such as `count` modifies nothing, so it is an id.
        may_be_flag = (len(user_ids) > 1 or "-" in user_id) and not values["verbatim_ids"]
        spellings = map(_remove_punctuation, (user_id, "".join(user_ids[position - 1 : position + 1])))
        if _TYPOGRAPHIC_FLAG.match(user_id) or (may_be_flag and not flag_names.isdisjoint(spellings)):
            raise InvalidInputError(
                f"user id {position} looks like a flag; type a flag with two hyphens, before any `--`. {_ADVICE}"
            )
    words = [word for word in command_line[1:] if word != "--"]
    starts = (index for index, word in enumerate(words) if word in user_ids[:1])
    if user_ids and not any(words[start : start + len(user_ids)] == user_ids for start in starts):
        raise InvalidInputError(
            "a flag stands between the user ids, so one of them may be meant as its value; a flag such as --yes takes"
            " none. Give all ids in a row"
        )
