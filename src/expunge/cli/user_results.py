"""The result of each id of an erasure or of its preview: as text, as JSON and as a CSV file."""

import csv
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Literal

from msgspec import Struct, structs

from expunge.api import ErasureInfo
from expunge.cli.output import format_table
from expunge.cli.user_lists import UserChunk
from expunge.data.records.spreadsheet_cells import escape_cell
from expunge.privacy.bodies import UserMatches

MAX_LISTED_IDS = 20


class UserResult(Struct, frozen=True, omit_defaults=True):
    user_id: str
    result: Literal["would_erase", "erased", "already_erased", "no_match"]
    # None if a recovery has lost the counts of the erasure.
    matched_records: int | None
    erasure_id: str | None
    file: str
    line: int
    # Those of the erasure, which a repeated request does not change.
    requested_by: str | None = None
    reference: str | None = None


def list_results(chunk: UserChunk, matches: UserMatches, erasure: ErasureInfo | None) -> list[UserResult]:
    """`erasure` is None for a preview."""
    match_result: Literal["erased", "would_erase"] = "erased" if erasure else "would_erase"
    return [
        UserResult(
            user_id,
            match_result if count else "already_erased" if is_erased else "no_match",
            count,
            erasure.id if erasure else None,
            source.file_name,
            source.line_number,
            erasure.requested_by if erasure else None,
            erasure.reference if erasure else None,
        )
        for user_id, source, count, is_erased in zip(
            chunk.user_ids, chunk.sources, matches.matched_records, matches.is_already_erased, strict=True
        )
    ]


def remove_repeated_users(results: Iterable[UserResult], canonical_ids: Mapping[str, str]) -> list[UserResult]:
    """Keep the first of the `results` that name one user, as `ann@x.com` and `Ann@X.com` do."""
    first_results: dict[str, UserResult] = {}
    for result in results:
        first_results.setdefault(canonical_ids[result.user_id], result)
    return list(first_results.values())


def list_uncounted_results(chunk: UserChunk, erasure: ErasureInfo) -> list[UserResult]:
    return [
        UserResult(
            user_id,
            "erased",
            None,
            erasure.id,
            source.file_name,
            source.line_number,
            erasure.requested_by,
            erasure.reference,
        )
        for user_id, source in zip(chunk.user_ids, chunk.sources, strict=True)
    ]


def summarize_preview(results: Sequence[UserResult], record_count: int) -> dict[str, object]:
    unmatched_count = sum(item.matched_records == 0 for item in results)
    return {"dry_run": True, "matched_records": record_count, "unmatched_count": unmatched_count, "results": results}


def format_preview(results: Sequence[UserResult], record_count: int) -> str:
    listed = results
    if len(results) > MAX_LISTED_IDS:
        # The ids that need attention come first.
        listed = sorted(results, key=lambda item: (item.result != "no_match", -(item.matched_records or 0)))
        listed = listed[:MAX_LISTED_IDS]
    rows = [(item.line, repr(item.user_id), f"{item.matched_records:,}", item.result) for item in listed]
    lines = [format_table([("LINE", "USER ID", "RECORDS", "RESULT"), *rows])]
    if len(listed) < len(results):
        lines.append(f"... and {len(results) - len(listed):,} more. --results FILE lists every id.")
    counts = Counter(item.result for item in results)
    lines.append(
        f"\nOf {len(results):,} ids, {counts['would_erase']:,} match {record_count:,} records,"
        f" {counts['already_erased']:,} are already erased, and {counts['no_match']:,} match nothing."
    )
    return "\n".join([*lines, "Nothing was erased."])


def write_results(path: Path, results: Sequence[UserResult]) -> None:
    write_csv(path, UserResult.__struct_fields__, map(structs.astuple, results))


def write_csv(path: Path, header: Sequence[str], rows: Iterable[Iterable[object]]) -> None:
    """Write a file for a spreadsheet."""
    # Without the byte order mark, Excel reads the file in a legacy encoding.
    with path.open("w", encoding="utf-8-sig", errors="backslashreplace", newline="") as output:
        writer = csv.writer(output, quoting=csv.QUOTE_ALL)
        writer.writerow(header)
        writer.writerows((escape_cell(cell) if isinstance(cell, str) else cell for cell in row) for row in rows)
