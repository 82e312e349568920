"""The users that `expunge erase` names, each with the file and line that it came from."""

import contextlib
import os
import re
import sys
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from cyclopts import Parameter

from expunge.api import MAX_ERASURE_IDS
from expunge.data.records.id_lists import UserIdEntry, check_listed_ids
from expunge.data.records.ids import trim_id
from expunge.errors import InvalidInputError
from expunge.files.lists.list_ambiguities import Ambiguity
from expunge.files.lists.user_id_mapping import UserIdMapping


@Parameter(name="*", group="File options")
@dataclass(frozen=True, kw_only=True)
class UserFileOptions(UserIdMapping):
    """The flags that describe the files of `--file`."""


DEFAULT_USER_FILE_OPTIONS = UserFileOptions()
# Word processors replace the hyphens of a flag with these.
_TYPOGRAPHIC_DASHES = "\u2010-\u2015\u2212\ufe58\ufe63\uff0d"
_TYPOGRAPHIC_FLAG = re.compile(f"[{_TYPOGRAPHIC_DASHES}][-{_TYPOGRAPHIC_DASHES}]*(?:[A-Za-z]|$)")
_LIST_FILE_NAME = re.compile(r"-|.*\.(?:csv|tsv|txt|jsonl?|xlsx?|parquet)(?:\.gz)?", re.IGNORECASE)


class Source(NamedTuple):
    """`file_name` is empty for an argument of the command, and `line_number` is then its position."""

    file_name: str
    line_number: int

    def format_location(self) -> str:
        return f"{self.file_name}: line {self.line_number}" if self.file_name else f"user id {self.line_number}"


class UserChunk(NamedTuple):
    """The distinct ids of one request."""

    user_ids: list[str]
    sources: list[Source]
    verbatim_ids: bool = False
    # The first chunk has those of all files.
    ambiguities: Sequence[Ambiguity] = ()

    @contextlib.contextmanager
    def locate_errors(self, note: str = "") -> Iterator[None]:
        """Replace the index in the gateway's error with the file and line."""
        try:
            yield
        except InvalidInputError as error:
            message = re.sub(
                r"^user_ids\[(\d+)\]", lambda match: self.sources[int(match[1])].format_location(), str(error)
            )
            raise InvalidInputError(f"{message} ({note})" if note else message) from None


def _read_arguments(arguments: Sequence[str], mapping: UserIdMapping) -> list[UserIdEntry]:
    """Return the ids of `arguments`, after the checks of a file's ids."""
    user_ids = map(trim_id, arguments) if mapping.trim_ids else arguments
    entries = [UserIdEntry(user_id, position) for position, user_id in enumerate(user_ids, start=1)]
    for user_id, position in entries:
        if _TYPOGRAPHIC_FLAG.match(user_id):
            raise InvalidInputError(
                f"user id {position} looks like a flag, but starts with a typographic dash; type two hyphens instead,"
                " or list it in a --file if it is an id"
            )
        if user_id.startswith("--") and not arguments[position - 1].startswith("--"):
            raise InvalidInputError(f"user id {position} looks like a flag; delete the invisible character before it")
    if mapping.verbatim_ids:
        return entries
    for user_id, position in entries:
        # A file that is named after a number or an address is more likely about that user, such as a saved receipt.
        is_existing_list = not user_id.isdecimal() and "@" not in user_id and os.path.isfile(user_id)
        if is_existing_list or _LIST_FILE_NAME.fullmatch(user_id):
            raise InvalidInputError(
                f"user id {position} is the name of a file; give --file to erase the users in it,"
                " or --verbatim-ids if it is an id"
            )
    check_listed_ids(entries, "user id", starts_with_id=len(entries) == 1)
    return entries


def read_user_chunks(arguments: Sequence[str], paths: Sequence[Path], mapping: UserIdMapping) -> list[UserChunk]:
    """Read every file before anything is sent, and say on standard error how each was read."""
    sources: dict[str, Source] = {}
    ambiguities: list[Ambiguity] = []
    for user_id, position in _read_arguments(arguments, mapping):
        sources.setdefault(user_id, Source("", position))
    for path in paths:
        # The readers load Arrow, which an erasure of arguments does not need.
        from expunge.files.lists.user_ids import read_user_ids

        entries, description, file_ambiguities = read_user_ids(path, mapping)
        ambiguities += [item._replace(message=f"{path}: {item.message}") for item in file_ambiguities]
        previous_count, file_name = len(sources), str(path)
        for user_id, line_number in entries:
            sources.setdefault(user_id, Source(file_name, line_number))
        repeat_count = len(entries) - (len(sources) - previous_count)
        lines = f"lines {entries[0].line_number} to {entries[-1].line_number}"
        print(f"{path}: {len(entries):,} ids ({repeat_count:,} repeated) in {lines}; {description}", file=sys.stderr)
    if not sources:
        raise InvalidInputError("no user ids: pass USER_ID, or --file with one id on each line")
    user_ids, source_list = list(sources), list(sources.values())
    return [
        UserChunk(
            user_ids[start : start + MAX_ERASURE_IDS],
            source_list[start : start + MAX_ERASURE_IDS],
            mapping.verbatim_ids,
            () if start else ambiguities,
        )
        for start in range(0, len(user_ids), MAX_ERASURE_IDS)
    ]
