"""`expunge audit`."""

import dataclasses
from collections.abc import Sequence
from pathlib import Path

from expunge.api import AuditResult
from expunge.cli.auditing import audit_in_cluster, compare_shard, train_locally
from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_ensemble_client
from expunge.cli.file_options import FileOptions
from expunge.cli.output import create_progress, format_table, print_result, track_rows
from expunge.cli.record_fields import fetch_declared_fields
from expunge.client.sync_client import Client
from expunge.config import TrainingSpecification
from expunge.errors import InvalidInputError

MAX_TABLE_ROWS = 32


def audit_file(
    client: Client,
    specification: TrainingSpecification,
    shard_indexes: Sequence[int],
    path: Path,
    file_options: FileOptions | None,
    settle_timeout_seconds: float,
) -> list[AuditResult]:
    from expunge.files.readers import read_records

    with create_progress() as progress:
        # An export holds the ids as they are stored, and the comparison of weights shows any other spelling.
        mapping = dataclasses.replace(file_options or FileOptions(), verbatim_ids=True)
        tables = track_rows(
            progress, read_records(path, fetch_declared_fields(client, specification.ensemble), mapping), "Reading"
        )
        trainings = train_locally(tables, specification, shard_indexes)
        trained_shards = list(progress.track(trainings, len(shard_indexes), description="Training"))
    try:
        status = client.wait_until_settled(settle_timeout_seconds)
    except TimeoutError:  # Under live traffic, the shards that it does not touch can still be compared.
        status = client.get_status()
    return [compare_shard(trained, status.shards[trained.shard_index]) for trained in trained_shards]


def format_results(results: Sequence[AuditResult]) -> str:
    """List every shard of a small audit, and only the mismatches of a large one."""
    rows = [
        (
            result.index,
            "match" if result.is_match else "MISMATCH",
            f"{result.record_count:,}",
            (result.served_digest or "-")[:16],
            (result.computed_digest or "-")[:16],
            result.note,
        )
        for result in results
        if len(results) <= MAX_TABLE_ROWS or not result.is_match
    ]
    match_count = sum(result.is_match for result in results)
    verdict = "Audit passed" if match_count == len(results) else "Audit FAILED"
    summary = f"{verdict}: {match_count:,} of {len(results):,} shards equal a training run from nothing, bit for bit."
    header = ("SHARD", "RESULT", "RECORDS", "SERVED", "RETRAINED", "")
    return f"{format_table([header, *rows])}\n{summary}" if rows else summary


def run_audit(
    *,
    shard: Sequence[int] = (),
    records: Path | None = None,
    file_options: FileOptions | None = None,
    ensemble: str | None = None,
    connection: ConnectionOptions = DEFAULT_CONNECTION,
    json: bool = False,
) -> int:
    """Retrain from nothing and compare with the served weights. The exit status is 1 on a mismatch.

    Parameters
    ----------
    shard
        Audit only this shard. May be repeated.
    records
        Train on this machine, on exactly this file. An uncompressed copy is kept in TMPDIR while the audit runs.
    ensemble
        Audit this ensemble instead of the promoted one.
    json
        Print the result as JSON.
    """
    with open_ensemble_client(connection, ensemble) as client:
        specification = client.get_specification(needs_all_fields=records is not None)
        shard_count = specification.ensemble.shard_count
        shard_indexes = sorted(set(shard)) or list(range(shard_count))
        if shard_indexes[0] < 0 or shard_indexes[-1] >= shard_count:
            raise InvalidInputError(f"--shard must be from 0 to {shard_count - 1}")
        if records is not None:
            results = audit_file(
                client, specification, shard_indexes, records, file_options, connection.timeout_seconds
            )
        else:
            with create_progress() as progress:
                audits = audit_in_cluster(client, shard_indexes)
                results = list(progress.track(audits, len(shard_indexes), description="Auditing"))
    is_match = all(result.is_match for result in results)
    print_result({"is_match": is_match, "shards": results}, format_results(results), json)
    return 0 if is_match else 1
