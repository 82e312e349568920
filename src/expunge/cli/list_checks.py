"""The checks of a list of users that need the cluster: its type of id, and which users it knows."""

from collections.abc import Collection, Sequence

from expunge.api import MAX_ERASURE_IDS
from expunge.cli.user_lists import UserChunk
from expunge.client.sync_client import Client
from expunge.config import IdType
from expunge.data.records.ids import normalize_id
from expunge.errors import InvalidInputError, RequestTooLargeError, UnavailableError
from expunge.privacy.bodies import UserMatches

# Every id of type `auto` is also one of type `string`.
_ID_TYPES: tuple[IdType, ...] = ("auto", "integer", "uuid")


def _is_valid_id(text: str, id_type: IdType, is_verbatim: bool = True) -> bool:
    try:
        normalize_id(text, id_type, is_verbatim=is_verbatim)
    except InvalidInputError:
        return False
    return True


def find_known_users(client: Client, texts: Collection[str]) -> dict[str, int]:
    """Return the record count of each of `texts` that names a stored or erased user. A text need not be a valid id."""
    # The erase token cannot read `user_id_type`, but the gateway refuses the ids of any other type.
    for id_type in _ID_TYPES:
        user_ids = [text for text in texts if _is_valid_id(text, id_type)]
        record_counts = {}
        try:
            for start in range(0, len(user_ids), MAX_ERASURE_IDS):
                chunk_ids = user_ids[start : start + MAX_ERASURE_IDS]
                matches = client.preview_erasure(chunk_ids, verbatim_ids=True)
                results = zip(chunk_ids, matches.matched_records, matches.is_already_erased, strict=True)
                record_counts.update({user_id: count for user_id, count, is_erased in results if count or is_erased})
        except RequestTooLargeError:
            raise
        except InvalidInputError:
            continue
        if user_ids:
            return record_counts
    return {}


def find_repeated_spellings(user_ids: Sequence[str], matches: UserMatches) -> set[str]:
    """Return those of `user_ids` that match the records of an earlier one, such as `Ann@X.com` after `ann@x.com`."""
    counts = {user_id: count for user_id, count in zip(user_ids, matches.matched_records, strict=True) if count}
    # The total counts each user once, which shows the cluster's id type.
    for id_type in _ID_TYPES if sum(counts.values()) != matches.total_matched_records else ():
        if all(_is_valid_id(user_id, id_type) for user_id in counts):
            first_ids = {normalize_id(user_id, id_type, is_verbatim=True): user_id for user_id in reversed(counts)}
            if sum(counts[user_id] for user_id in first_ids.values()) == matches.total_matched_records:
                return counts.keys() - first_ids.values()
    return set()


def check_ambiguities(client: Client, chunks: Sequence[UserChunk]) -> None:
    """Raise InvalidInputError if the cluster's users do not rule out another reading of a file.

    UnavailableError means that every id of `chunks` is listed, but that a skipped line may name another user.
    """
    ambiguities = [ambiguity for chunk in chunks for ambiguity in chunk.ambiguities]
    texts = {
        text
        for item in ambiguities
        for text in (*(item.other_ids or ()), *item.confirming_ids, *item.competing_ids, *item.dependent_ids)
    }
    try:
        record_counts = find_known_users(client, texts)
    except UnavailableError as error:
        if message := next((item.message for item in ambiguities if item.confirming_ids), None):
            raise InvalidInputError(f"{message} (the records could not be read to decide this: {error})") from None
        raise
    known_ids = record_counts.keys()
    unlisted_ids = known_ids - {user_id for chunk in chunks for user_id in chunk.user_ids}
    for message, other_ids, confirming_ids, competing_ids, dependent_ids in ambiguities:
        min_record_count = int(any(record_counts.get(user_id) != 0 for user_id in dependent_ids))
        if all(record_counts.get(user_id, -1) < min_record_count for user_id in confirming_ids) and (
            other_ids is None or len(unlisted_ids.intersection(other_ids)) > len(known_ids & competing_ids)
        ):
            raise InvalidInputError(message)


def check_id_types(client: Client, chunks: Sequence[UserChunk]) -> None:
    """Raise the InvalidInputError with which the gateway would refuse a chunk after it has erased the first one."""
    for id_type in _ID_TYPES if len(chunks) > 1 else ():
        if _find_invalid_id(chunks[0], id_type) is not None:
            continue  # A cluster of this type refuses the first chunk.
        for chunk in chunks[1:]:
            if (index := _find_invalid_id(chunk, id_type)) is not None:
                with UserChunk([chunk.user_ids[index]], [chunk.sources[index]]).locate_errors():
                    client.preview_erasure([chunk.user_ids[index]], verbatim_ids=chunk.verbatim_ids)
                break


def _find_invalid_id(chunk: UserChunk, id_type: IdType) -> int | None:
    ids = enumerate(chunk.user_ids)
    return next((index for index, user_id in ids if not _is_valid_id(user_id, id_type, chunk.verbatim_ids)), None)
