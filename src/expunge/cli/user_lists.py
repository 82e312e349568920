"""The users that `expunge erase` names, each with the file and line that it came from."""

import contextlib
import gc
import os
import re
import sys
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from cyclopts import Parameter
from msgspec import Struct

from expunge.api import MAX_ERASURE_IDS
from expunge.data.records.ids import trim_id
from expunge.errors import InvalidInputError
from expunge.files.lists.ambiguity import IdForm, find_embedded_ids
from expunge.files.lists.listed_ids import check_listed_ids
from expunge.files.lists.user_id_mapping import UserIdMapping


@Parameter(name="*", group="File options")
@dataclass(frozen=True, kw_only=True)
class UserFileOptions(UserIdMapping):
    """The flags that describe the files of `--file`."""

    count: int | None = None
    """The number of requests that the list's source states. A list with a line of two readings needs it."""


DEFAULT_USER_FILE_OPTIONS = UserFileOptions()
_LIST_FILE_NAME = re.compile(r"-|.*\.(?:csv|tsv|txt|jsonl?|xlsx?|parquet)(?:\.gz)?", re.IGNORECASE)


class Source(Struct, frozen=True, order=True, gc=False):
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


class UserList(NamedTuple):
    chunks: list[UserChunk]
    # The first line that has a second reading, and that reading.
    ambiguity: str | None
    # The texts above the requests of each file that could be ids.
    skipped_texts: dict[str, Source]
    # See `find_embedded_ids`.
    embedded_ids: dict[str, set[str]]

    def locate_id(self, user_id: str) -> Source:
        chunk = next(chunk for chunk in self.chunks if user_id in chunk.user_ids)
        return chunk.sources[chunk.user_ids.index(user_id)]

    @property
    def id_count(self) -> int:
        return sum(len(chunk.user_ids) for chunk in self.chunks)


def _read_arguments(arguments: Sequence[str], mapping: UserIdMapping) -> list[str]:
    """Return the ids of `arguments`, after the checks of a file's ids."""
    user_ids = list(map(trim_id, arguments) if mapping.trim_ids else arguments)
    if mapping.verbatim_ids:
        return user_ids
    for position, user_id in enumerate(user_ids, start=1):
        # A file that is named after a number or an address is more likely about that user, such as a saved receipt.
        is_existing_list = not user_id.isdecimal() and "@" not in user_id and os.path.isfile(user_id)
        if is_existing_list or _LIST_FILE_NAME.fullmatch(user_id):
            raise InvalidInputError(
                f"user id {position} is the name of a file; give --file to erase the users in it,"
                " or --verbatim-ids if it is an id"
            )
    check_listed_ids(user_ids, range(1, len(user_ids) + 1), "user id", starts_with_id=len(user_ids) == 1)
    return user_ids


def read_user_list(arguments: Sequence[str], paths: Sequence[Path], options: UserFileOptions) -> UserList:
    """Read every file before anything is sent, and say on standard error how each was read."""
    if arguments and paths:
        raise InvalidInputError(
            "give either user ids or --file, not both; a flag such as --yes takes no value, and each file needs a"
            " --file of its own"
        )
    sources: dict[str, Source] = {}
    skipped_texts: dict[str, Source] = {}
    ambiguity, request_count = None, len(arguments)
    for position, user_id in enumerate(_read_arguments(arguments, options), start=1):
        sources.setdefault(user_id, Source("", position))
    embedded_ids = find_embedded_ids(list(sources), IdForm(lambda text: True, [])) if sources else {}
    for path in paths:
        # The readers load Arrow, which an erasure of arguments does not need.
        from expunge.files.lists.user_ids import read_user_ids

        gc.disable()  # The rows form no cycle, and collections would take a third of the time.
        try:
            file = read_user_ids(path, options)
        finally:
            gc.enable()
        previous_count, file_name = len(sources), str(path)
        for user_id, line_number in zip(file.user_ids, file.line_numbers, strict=True):
            sources.setdefault(user_id, Source(file_name, line_number))
        skipped_texts |= {text: Source(file_name, line_number) for text, line_number in file.skipped_texts.items()}
        ambiguity = ambiguity or (file.ambiguity and f"{path}: {file.ambiguity}")
        embedded_ids |= file.embedded_ids
        request_count += len(file.user_ids)
        counts = f"{len(file.user_ids):,} ids ({len(file.user_ids) - len(sources) + previous_count:,} repeated)"
        lines = f"lines {file.line_numbers[0]} to {file.line_numbers[-1]}"
        print(f"{path}: {counts} in {lines}; {file.description}", file=sys.stderr)
    if not sources:
        raise InvalidInputError("no user ids: pass USER_ID, or --file with one id on each line")
    if options.count not in (None, request_count):
        raise InvalidInputError(
            f"--count is {options.count:,}, but the list has {request_count:,} requests, of which"
            f" {request_count - len(sources):,} repeat an id, so nothing was done."
            f" {ambiguity + '. ' if ambiguity else ''}Delete the lines that are no requests, and separate joined ones"
        )
    user_ids, source_list = list(sources), list(sources.values())
    chunks = [
        UserChunk(
            user_ids[start : start + MAX_ERASURE_IDS],
            source_list[start : start + MAX_ERASURE_IDS],
            options.verbatim_ids,
        )
        for start in range(0, len(user_ids), MAX_ERASURE_IDS)
    ]
    skipped_texts = {text: source for text, source in skipped_texts.items() if text not in sources}
    embedded_ids = (
        {} if options.verbatim_ids else {key: texts.difference(sources) for key, texts in embedded_ids.items()}
    )
    return UserList(chunks, ambiguity, skipped_texts, embedded_ids)
