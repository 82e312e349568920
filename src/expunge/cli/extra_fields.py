"""Refuses a list whose lines hold more than the user id, such as `2811 duplicate` or `2811:gdpr`.

No pattern tells such a line from the id `auth0|2811` or `Ann Lee`, but the stored records do.
"""

import re
from collections.abc import Sequence

from expunge.cli.list_checks import find_known_users
from expunge.cli.user_lists import UserChunk
from expunge.client.sync_client import Client
from expunge.errors import InvalidInputError
from expunge.files.lists.id_forms import STRUCTURED_TEXT, compute_form, sample_by_form

# Any run of characters that an address lacks; only spaces; and any but those of `auth0|7` or `@ann:example.org`.
_SEPARATORS = [re.compile(pattern) for pattern in (r"[^\w.@+-]+", r"\s+", r"\s*[^\w\s.@:|+-]+\s*")]
_LIST_SEPARATOR = re.compile(r"[\s,;]+")
# The international notation of E.123.
_PHONE_NUMBER = re.compile(r"\+\d{1,3} \d(?: ?\d){5,13}")


def list_fields(line: str) -> set[str]:
    """Return the fields of `line` under each separator."""
    return {field for separator in _SEPARATORS for field in separator.split(line)} - {"", line}


def _has_id_field(line: str, id_forms: set[str]) -> bool:
    """Return whether a field of `line` with a digit or an @ has one of `id_forms`, or the form of all other fields."""
    fields = [line] if _PHONE_NUMBER.fullmatch(line) else _LIST_SEPARATOR.split(line)
    is_uniform = len(set(map(compute_form, fields))) == 1
    return len(fields) > 1 and any(
        STRUCTURED_TEXT.search(field) and (is_uniform or compute_form(field) in id_forms) for field in fields
    )


def check_no_extra_fields(client: Client, chunks: Sequence[UserChunk]) -> None:
    """Raise InvalidInputError if, among the ids of one form, more name a user by a field than as a whole."""
    sources = {
        user_id: source
        for chunk in chunks
        if not chunk.verbatim_ids
        for user_id, source in zip(chunk.user_ids, chunk.sources, strict=True)
    }
    if not (samples := sample_by_form(filter(_SEPARATORS[0].search, sources))):
        return
    id_forms = set(map(compute_form, sources))
    fields = {line: [field for field in list_fields(line) if field not in sources] for item in samples for line in item}
    record_counts = find_known_users(client, set(fields).union(*fields.values()))
    for sample in samples:
        unknown_ids = [line for line in sample if line not in record_counts]
        missed_ids = [
            line for line in unknown_ids if any(map(record_counts.get, fields[line])) or _has_id_field(line, id_forms)
        ]
        if len(missed_ids) > len(sample) - len(unknown_ids):
            raise InvalidInputError(
                f"{sources[missed_ids[0]].format_location()} has several fields: it matches no record, but one of its"
                " fields does, or has the form of an id. Give one id on each line or in each argument; --delimiter,"
                " --user-id-column and, if the first line is a request, --no-header for a table; or --verbatim-ids if"
                " the whole text is an id"
            )
