"""`expunge erase`."""

import contextlib
import functools
import sys
from collections.abc import Sequence
from datetime import datetime
from pathlib import Path
from typing import Annotated, Literal

from cyclopts import Parameter

from expunge.api import ErasureInfo, normalize_reference
from expunge.cli.confirmation import confirm_on_terminal
from expunge.cli.connection import (
    DEFAULT_CONNECTION,
    ConnectionOptions,
    describe_target,
    is_local_cluster_overridden,
    open_client,
)
from expunge.cli.list_checks import (
    COUNT_ADVICE,
    check_embedded_ids,
    find_joined_argument,
    find_skipped_user,
    has_known_record,
    has_known_user,
    normalize_chunks,
)
from expunge.cli.output import create_progress, print_result
from expunge.cli.private_file import create_private_file
from expunge.cli.times import parse_time
from expunge.cli.user_lists import DEFAULT_USER_FILE_OPTIONS, UserChunk, UserFileOptions, read_user_list
from expunge.cli.user_results import (
    MAX_LISTED_IDS,
    UserResult,
    format_preview,
    list_results,
    list_uncounted_results,
    remove_repeated_users,
    summarize_preview,
    write_results,
)
from expunge.client.bodies import Record
from expunge.client.sync_client import Client, Erasure
from expunge.errors import DamagedIdError, InvalidInputError
from expunge.formats import ERASURE_STATES, ErasureState
from expunge.privacy.bodies import DamagedId

NO_MATCH_ADVICE = "An id without a match was erased before, has no records, or is spelled differently in the records."
NO_MATCH_WARNING = (
    "NO MATCH: no id matches a record or an earlier erasure. The erasure is recorded, and suppresses later records."
    " Check the spelling of the ids, and the cluster."
)
NO_MATCH_EXIT_STATUS = 3


def submit_erasures(
    client: Client,
    chunks: Sequence[UserChunk],
    records: Sequence[Record],
    requested_at: datetime | None = None,
    reference: str | None = None,
) -> list[Erasure]:
    """Make every chunk durable before any is awaited, so that their deadlines run together and retraining is shared."""
    erase = functools.partial(client.erase, wait="queued", requested_at=requested_at, reference=reference)
    if records:
        try:
            return [erase(records=records, verbatim_ids=chunks[0].verbatim_ids)]
        except DamagedIdError:  # The ids are valid, and `run_erase` lists the spellings.
            return [erase(records=records, verbatim_ids=True)]
    erasures: list[Erasure] = []
    for chunk in chunks:
        with chunk.locate_errors(f"{len(erasures)} earlier part(s) of the list are being erased" if erasures else ""):
            # `normalize_chunks` has checked the spellings, and `run_erase` searches for stored ones without a timeout.
            erasures.append(erase(chunk.user_ids, verbatim_ids=True))
    return erasures


def wait_for_erasures(erasures: Sequence[Erasure], final_state: ErasureState) -> None:
    states = ERASURE_STATES[1 : ERASURE_STATES.index(final_state) + 1]
    with create_progress() as progress:
        task_id = progress.add_task("", total=len(states) * len(erasures))
        for state in states:
            progress.update(task_id, description=f"Waiting until {state}")
            for erasure in erasures:
                erasure.wait_until(state)
                progress.advance(task_id)


def preview_chunks(client: Client, chunks: Sequence[UserChunk]) -> list[UserResult]:
    results = []
    with create_progress() as progress:
        task_id = progress.add_task("Counting records", total=None)
        for chunk in chunks:
            with chunk.locate_errors():
                matches = client.preview_erasure(chunk.user_ids, verbatim_ids=chunk.verbatim_ids)
            results += list_results(chunk, matches, None)
        progress.update(task_id, total=1, completed=1)
    return results


def merge_erasures(erasures: Sequence[ErasureInfo]) -> dict[str, object]:
    """Return the fields of one erasure that stands for all of `erasures`. With several, `id` is None."""
    result: dict[str, object] = {
        "id": erasures[0].id if len(erasures) == 1 else None,
        "state": min((erasure.state for erasure in erasures), key=ERASURE_STATES.index),
        "received_at": min(erasure.received_at for erasure in erasures),
        "requested_at": erasures[0].requested_at,
        "requested_by": erasures[0].requested_by,
        "reference": erasures[0].reference,
    }
    for name in ("acknowledged_at", "retrained_at", "purged_at", "first_clean_version"):
        values = [getattr(erasure, name) for erasure in erasures]
        result[name] = None if None in values else max(values)
    for name in ("matched_records", "unmatched_count"):
        values = [getattr(erasure, name) for erasure in erasures]
        result[name] = None if None in values else sum(values)
    return result | {"erasures": erasures}


def format_erasures(erasures: Sequence[ErasureInfo], id_count: int) -> str:
    total = merge_erasures(erasures)
    lines = [f"Erasure {erasure.id} is {erasure.state}." for erasure in erasures]
    lines.append(f"No version from {total['first_clean_version']} on was trained on the erased data.")
    if total["matched_records"] is not None:
        lines.append(
            f"Records removed: {total['matched_records']:,}. "
            f"Ids that matched nothing: {total['unmatched_count']:,} of {id_count:,}."
        )
    if total["unmatched_count"]:
        lines.append(NO_MATCH_ADVICE)
    lines.append("`expunge receipt ERASURE_ID` or `expunge receipt --user-id USER_ID` issues a signed receipt.")
    return "\n".join(lines)


def search_damaged_ids(client: Client, chunks: Sequence[UserChunk], records: Sequence[Record]) -> list[DamagedId]:
    if records:
        return client.find_damaged_ids(records=records)
    return [item for chunk in chunks for item in client.find_damaged_ids(chunk.user_ids)]


def format_damaged_ids(damaged_ids: Sequence[DamagedId]) -> str:
    spellings = ", ".join(ascii(item.user_id) for item in damaged_ids[:MAX_LISTED_IDS])
    return (
        f"NOT COVERED: {sum(item.record_count for item in damaged_ids):,} records are stored under"
        f" {len(damaged_ids):,} damaged spelling(s) of these ids, such as {spellings}. If they are the same users,"
        " erase those spellings with --verbatim-ids. --json lists all of them."
    )


def confirm_erasure(question: str, ambiguity: str | None, *, has_consumed_stdin: bool, is_forced: bool) -> None:
    """Ask on a terminal, unless `is_forced`. A list with `ambiguity` is refused if nobody was asked."""
    question = f"{ambiguity}. {question}" if ambiguity else question
    is_confirmed = not is_forced and confirm_on_terminal(question, has_consumed_stdin=has_consumed_stdin)
    if ambiguity and not is_confirmed:
        raise InvalidInputError(f"{ambiguity}, so nothing was erased. {COUNT_ADVICE}")


def list_user_results(client: Client, chunks: Sequence[UserChunk], infos: Sequence[ErasureInfo]) -> list[UserResult]:
    results = []
    for chunk, info in zip(chunks, infos, strict=True):
        if info.matched_records is None:
            results += list_uncounted_results(chunk, info)
        else:
            matches = client.get_erasure_results(info.id, chunk.user_ids, verbatim_ids=chunk.verbatim_ids)
            results += list_results(chunk, matches, info)
    return results


def find_any_match(client: Client, chunks: Sequence[UserChunk], infos: Sequence[ErasureInfo]) -> bool | None:
    """Return whether the retrained `infos` matched a record or an earlier erasure, or None if counts were lost."""
    if any(info.matched_records for info in infos):
        return True
    if any(info.matched_records is None for info in infos):
        return None
    return any(item.result != "no_match" for item in list_user_results(client, chunks, infos))


def run_erase(
    *user_ids: str,
    file: Annotated[Sequence[Path], Parameter(allow_leading_hyphen=True)] = (),
    record_id: Annotated[Sequence[str], Parameter(json_list=False)] = (),
    dry_run: Annotated[bool, Parameter(alias="--preview")] = False,
    results: Path | None = None,
    wait: Literal["acknowledged", "retrained", "purged"] = "retrained",
    requested_at: str | None = None,
    reference: str | None = None,
    yes: bool = False,
    file_options: UserFileOptions = DEFAULT_USER_FILE_OPTIONS,
    connection: ConnectionOptions = DEFAULT_CONNECTION,
    json: bool = False,
) -> int:
    """Erase users or records. An erasure is permanent, and interrupting this command does not cancel it.

    Exit with 3 if no id matches a record or an earlier erasure. The erasure is recorded all the same.

    Parameters
    ----------
    user_ids
        The users to erase. Put `--` before an id that looks like a flag.
    file
        A text file with one user id on each line, a CSV or TSV file with a user_id column, or - for standard input.
    record_id
        Erase only this record of the one given user. May be repeated.
    dry_run
        Erase nothing, and count the records that each id matches.
    results
        Write the result of each id to this CSV file.
    wait
        Return when the erasure has reached this state.
    requested_at
        When the users asked, such as 2026-03-31T18:00+02:00, for `expunge report`. UTC unless it has an offset.
    reference
        Your label for receipts and reports, such as a ticket number. It is kept for ever, so it must hold no user id.
    yes
        Do not ask before erasing several users or a file. It does not replace --count.
    json
        Print the result as JSON.
    """
    request_time = parse_time(requested_at, "--requested-at", is_end=False)
    reference = normalize_reference(reference)
    users = read_user_list(user_ids, file, file_options)
    chunks, id_count = users.chunks, users.id_count
    if record_id and (id_count > 1 or dry_run or results):
        raise InvalidInputError("--record-id needs exactly one user id, and takes neither --dry-run nor --results")
    records = [{"user_id": chunks[0].user_ids[0], "record_id": item} for item in record_id]
    if results and wait == "acknowledged" and not dry_run:
        raise InvalidInputError("--results needs --wait retrained or purged, because retraining counts the records")
    if results and any(results.resolve() == path.resolve() for path in file):
        raise InvalidInputError(f"{results}: --results would replace the input file")
    # The results file is created first, so that a path that cannot be written erases nothing.
    results_context = create_private_file(results) if results else contextlib.nullcontext()
    with results_context as results_path, open_client(connection) as client:
        target = describe_target(connection)
        canonical_ids = normalize_chunks(client, chunks)
        check_embedded_ids(client, users)
        ambiguity, has_match = None, None
        if file_options.count is None:
            ambiguity = find_skipped_user(client, users) or users.ambiguity or find_joined_argument(client, users)
        if dry_run:
            user_results = remove_repeated_users(preview_chunks(client, chunks), canonical_ids)
            record_count = sum(item.matched_records or 0 for item in user_results)
            summary = summarize_preview(user_results, record_count) | {"ambiguity": ambiguity}
            text = format_preview(user_results, record_count) + (f"\n{ambiguity}. {COUNT_ADVICE}." if ambiguity else "")
        else:
            # The output names the cluster too, but only after a wait that may be interrupted.
            action = f"{len(set(record_id)):,} record(s)" if record_id else f"{id_count:,} user(s)"
            if ambiguity or file or id_count > 1 or is_local_cluster_overridden(connection):
                question = f"Permanently erase {action} from {target}?"
                confirm_erasure(question, ambiguity, has_consumed_stdin=Path("-") in file, is_forced=yes)
            if records:
                # After the erasure, its own tombstones would pass for those of an earlier one.
                has_match = has_known_record(client, records, file_options.verbatim_ids)
            elif wait == "acknowledged":  # Only the retrain counts the records.
                has_match = has_known_user(client, chunks)
            print(f"Erasing {action} from {target}.", file=sys.stderr)
            erasures = submit_erasures(client, chunks, records, request_time, reference)
            wait_for_erasures(erasures, wait)
            infos = [erasure.info for erasure in erasures]
            if records:
                has_match = bool(infos[0].matched_records) or has_match
                if has_match is None and infos[0].matched_records == 0:  # The records had no preview.
                    has_match = client.preview_erasure(chunks[0].user_ids, verbatim_ids=True).is_already_erased[0]
            elif wait != "acknowledged":
                has_match = find_any_match(client, chunks, infos)
            summary = merge_erasures(infos) | {"has_match": has_match}
            text = format_erasures(infos, len(set(record_id)) or id_count)
            text += f"\n{NO_MATCH_WARNING}" if has_match is False else ""
            user_results = list_user_results(client, chunks, infos) if results else []
        if results_path:
            write_results(results_path, remove_repeated_users(user_results, canonical_ids))
            text += f"\nWrote the result of each id to {results}."
        damaged_ids = [] if file_options.verbatim_ids else search_damaged_ids(client, chunks, records)
    lines = [text, f"Cluster: {target}", *([format_damaged_ids(damaged_ids)] if damaged_ids else [])]
    print_result(summary | {"cluster": target, "damaged_ids": damaged_ids}, "\n".join(lines), json)
    if damaged_ids and not dry_run:
        return 1
    return NO_MATCH_EXIT_STATUS if has_match is False else 0
