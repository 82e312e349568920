"""The checks of a list of users that need the cluster: which ids it accepts, and which users it knows."""

from collections.abc import Collection, Sequence

from expunge.api import MAX_ERASURE_IDS
from expunge.cli.user_lists import UserChunk, UserList
from expunge.client.bodies import Record
from expunge.client.sync_client import Client
from expunge.errors import InvalidInputError, NotFoundError, UnavailableError

COUNT_ADVICE = (
    "Check the list. Then give --count with the number of requests that the list's source states, or confirm at a"
    " terminal without --yes. --user-id-column names a header, and --delimiter separates fields"
)


def normalize_chunks(client: Client, chunks: Sequence[UserChunk]) -> dict[str, str]:
    """Return the canonical spelling of each id. An invalid one is refused here, before any chunk is erased."""
    canonical_ids = {}
    for chunk in chunks:
        spellings = client.normalize_user_ids(chunk.user_ids, verbatim_ids=chunk.verbatim_ids)
        for user_id, source, spelling in zip(chunk.user_ids, chunk.sources, spellings, strict=True):
            if spelling is None:
                with UserChunk([user_id], [source]).locate_errors():  # A preview is refused with the reason.
                    client.preview_erasure([user_id], verbatim_ids=chunk.verbatim_ids)
            canonical_ids[user_id] = spelling or user_id
    return canonical_ids


def find_known_users(client: Client, texts: Collection[str]) -> set[str]:
    """Return those of `texts` that name a stored or erased user. A text need not be a valid id."""
    known_ids: set[str] = set()
    for start in range(0, len(all_texts := list(texts)), MAX_ERASURE_IDS):
        chunk = all_texts[start : start + MAX_ERASURE_IDS]
        spellings = client.normalize_user_ids(chunk, verbatim_ids=True)
        if user_ids := [text for text, spelling in zip(chunk, spellings, strict=True) if spelling]:
            matches = client.preview_erasure(user_ids, verbatim_ids=True)
            results = zip(user_ids, matches.matched_records, matches.is_already_erased, strict=True)
            known_ids.update(user_id for user_id, count, is_erased in results if count or is_erased)
    return known_ids


def check_embedded_ids(client: Client, users: UserList) -> None:
    """Refuse an irregular id that names no user although a part of it does. No count shows that it would be missed."""
    try:
        known_ids = find_known_users(client, set(users.embedded_ids).union(*users.embedded_ids.values()))
    except UnavailableError:
        return  # An erasure needs no readable record. Its counts show an id without a match.
    for user_id, texts in users.embedded_ids.items():
        if user_id not in known_ids and not known_ids.isdisjoint(texts):
            raise InvalidInputError(
                f"{users.locate_id(user_id).format_location()} has several fields or a stray character: it matches no"
                " record, but a part of it does. Correct it, give --delimiter and --user-id-column for a table, or"
                " --verbatim-ids if the whole text is an id"
            )


def find_skipped_user(client: Client, users: UserList) -> str | None:
    """Describe a line above the requests that names a stored or erased user."""
    sources = users.skipped_texts
    try:
        known_ids, reason = find_known_users(client, sources), "names a user"
    except UnavailableError:
        known_ids, reason = set(sources), "could name a user, and no record can be read to rule that out"
    return (
        f"{min(map(sources.__getitem__, known_ids)).format_location()} was skipped, but {reason}" if known_ids else None
    )


def find_joined_argument(client: Client, users: UserList) -> str | None:
    """Describe an argument that has a space, as a quoted shell variable of several ids does, and names no user."""
    sources = {
        user_id: source
        for chunk in users.chunks
        for user_id, source in zip(chunk.user_ids, chunk.sources, strict=True)
        if " " in user_id and not source.file_name and not chunk.verbatim_ids
    }
    try:
        unknown_ids = sources.keys() - find_known_users(client, sources)
    except UnavailableError:
        unknown_ids = set(sources)
    location = min(map(sources.__getitem__, unknown_ids)).format_location() if unknown_ids else None
    return location and f"{location} could have several fields"


def has_known_record(client: Client, records: Sequence[Record], verbatim_ids: bool) -> bool | None:
    """Return whether one of `records` is stored or erased, or None if they cannot be read."""
    try:
        matches = client.preview_records(records, verbatim_ids=verbatim_ids)
    except (UnavailableError, NotFoundError):  # A gateway of 0.8.0 lacks the route.
        return None
    return bool(matches.total_matched_records) or any(matches.is_already_erased)


def has_known_user(client: Client, chunks: Sequence[UserChunk]) -> bool | None:
    """Return whether an id of `chunks` names a stored or erased user, or None if the records cannot be read."""
    # Most lists are decided by their first id, whose preview reads one shard.
    first_id = UserChunk(chunks[0].user_ids[:1], chunks[0].sources, chunks[0].verbatim_ids)
    for chunk in (first_id, *chunks):
        try:
            with chunk.locate_errors():
                matches = client.preview_erasure(chunk.user_ids, verbatim_ids=chunk.verbatim_ids)
        except UnavailableError:
            return None
        if matches.total_matched_records or any(matches.is_already_erased):
            return True
    return False
