"""Refuses a list whose lines hold more than the user id, such as `2811 duplicate` or `2811:gdpr`.

No pattern tells such a line from the id `auth0|2811` or `Ann Lee`, but the stored records do.
"""

import re
from collections.abc import Sequence
from itertools import compress

from expunge.cli.user_lists import UserChunk
from expunge.client.sync_client import Client
from expunge.errors import InvalidInputError

# Any run of characters that an address lacks; only spaces; and any but those of `auth0|7` or `@ann:example.org`.
_SEPARATORS = [re.compile(pattern) for pattern in (r"[^\w.@+-]+", r"\s+", r"\s*[^\w\s.@:|+-]+\s*")]
MAX_SAMPLED_LINES = 200


def list_fields(line: str) -> set[str]:
    """Return the first two fields of `line` and its last one, under each separator."""
    splits = [[field for field in separator.split(line) if field] for separator in _SEPARATORS]
    return {field for fields in splits for field in fields[:2] + fields[-1:]} - {line}


def check_no_extra_fields(client: Client, chunks: Sequence[UserChunk]) -> None:
    """Raise InvalidInputError if more lines of a file match a user by one of their fields than as a whole."""
    lines = [
        (user_id, source)
        for chunk in chunks
        for user_id, source in zip(chunk.user_ids, chunk.sources, strict=True)
        if source.file_name and not chunk.verbatim_ids and _SEPARATORS[0].search(user_id)
    ]
    sample = dict(lines[:: len(lines) // MAX_SAMPLED_LINES + 1])
    if not sample:
        return
    listed_ids = {user_id for chunk in chunks for user_id in chunk.user_ids}
    fields = {user_id: list_fields(user_id) - listed_ids for user_id in sample}
    candidates = list(set(sample).union(*fields.values()))
    try:
        matches = client.preview_erasure(candidates, verbatim_ids=True)
    except InvalidInputError:
        return  # The user_id_type is integer or uuid, so the erasure itself refuses a line with another field.
    stored_ids = set(compress(candidates, matches.matched_records))
    whole_ids = stored_ids.union(compress(candidates, matches.is_already_erased)).intersection(sample)
    missed_ids = [user_id for user_id in sample if user_id not in whole_ids and fields[user_id] & stored_ids]
    if len(missed_ids) > len(whole_ids):
        file_name, line_number = sample[missed_ids[0]]
        raise InvalidInputError(
            f"{file_name}: line {line_number} has several fields: it matches no record, but one of its fields does."
            " Give one id on each line, --delimiter and --user-id-column for a table, or --verbatim-ids if each whole"
            " line is an id"
        )
