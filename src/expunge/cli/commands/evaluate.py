"""`expunge evaluate`."""

import functools
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec
import pyarrow as pa
from rich.progress import Progress

from expunge.cli.commands.export import DOWNLOAD_THREAD_COUNT, download_shard
from expunge.cli.comparisons import DRAW_COUNT, DropoutReport, UnshardedResult, measure_dropout, tune_unsharded_model
from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_ensemble_client
from expunge.cli.file_options import FileOptions
from expunge.cli.local_training import create_unsharded_specification, train_voters
from expunge.cli.output import create_progress, format_table, print_result, track_rows
from expunge.cli.record_fields import fetch_declared_fields
from expunge.cli.scoring import ScoredRecords, score_outputs
from expunge.client.sync_client import Client
from expunge.config import EnsembleConfig
from expunge.data.kernels.parallel import map_in_threads
from expunge.data.objects.revisions import collect_markers, remove_superseded_records
from expunge.errors import ForbiddenError, InvalidInputError, UnavailableError
from expunge.files.readers import read_records
from expunge.models.metrics import DecisionMetrics, Metrics, compute_decision_metrics, compute_metrics
from expunge.models.registry import load_model

# Below about this many records in a shard, sharding cost 5% of the accuracy or more (docs/guides/evaluate.md).
MIN_SHARD_RECORD_COUNTS = {"count_weighted": 500, "confidence_weighted": 700}
DEFAULT_MIN_SHARD_RECORD_COUNT = 12_000


def download_records(client: Client, shard_count: int) -> Iterator[pa.Table]:
    download = functools.partial(download_shard, client, Path(tempfile.gettempdir()))
    for shard_file in map_in_threads(download, range(shard_count), DOWNLOAD_THREAD_COUNT):
        with shard_file:
            yield from map(pa.table, pa.ipc.open_stream(shard_file))


def fetch_records_per_shard(client: Client) -> int | None:
    """Return None if the token may not read the status, or there is no leader. Scoring needs neither."""
    try:
        status = client.get_status()
    except (ForbiddenError, UnavailableError):
        return None
    return status.record_count // status.total_shards


def describe_small_shards(ensemble: EnsembleConfig, records_per_shard: int | None) -> str | None:
    aggregation = ensemble.get_aggregation()
    min_record_count = MIN_SHARD_RECORD_COUNTS.get(aggregation, DEFAULT_MIN_SHARD_RECORD_COUNT)
    if ensemble.shard_count == 1 or records_per_shard is None or records_per_shard >= min_record_count:
        return None
    return (
        f"The shards are too small: they average {records_per_shard:,} records, and {aggregation} loses accuracy below "
        f"about {min_record_count:,}. --unsharded measures the loss. Add records, or use a lower shard_count."
    )


def list_measurable_names(outputs: dict[str, ScoredRecords]) -> list[str]:
    """Return the names that have both labels. If none has, return all, so that `compute_metrics` reports it."""
    return [name for name, scored in outputs.items() if 0 < scored.labels.sum() < len(scored.labels)] or list(outputs)


def format_served(scored: ScoredRecords, metrics: Metrics, decisions: DecisionMetrics, shard_count: int) -> str:
    versions = " to ".join(map(str, sorted({scored.first_version, scored.last_version})))
    recall = f"{metrics.recall_at_1_percent_fpr:.4f} (threshold {metrics.threshold_at_1_percent_fpr:.4f})"
    rows = [
        ("Records", f"{len(scored.labels):,} ({scored.labels.sum():,} with label 1)"),
        ("Version", f"{versions} ({scored.min_voting_shards} of {shard_count} shards voting)"),
        ("AUC", f"{metrics.auc:.4f}"),
        ("Average precision", f"{metrics.average_precision:.4f}"),
        ("Recall at 1% false positives", recall),
        ("Precision at the served threshold", f"{decisions.precision:.4f}"),
        ("Recall at the served threshold", f"{decisions.recall:.4f}"),
        ("F1 at the served threshold", f"{decisions.f1:.4f}"),
    ]
    return format_table(rows)


def format_comparison(results: Sequence[dict[str, Any]]) -> str:
    rows = [
        ("", "ensemble", ""),
        *([("Label", "label", "")] if any(result["label"] != "label" for result in results) else []),
        ("Records", "record_count", ","),
        ("Records with label 1", "positive_count", ","),
        ("Voting shards", "min_voting_shards", ","),
        ("AUC", "auc", ".4f"),
        ("Average precision", "average_precision", ".4f"),
        ("Recall at 1% false positives", "recall_at_1_percent_fpr", ".4f"),
        ("Threshold at 1% false positives", "threshold_at_1_percent_fpr", ".4f"),
        ("Precision at the served threshold", "precision", ".4f"),
        ("Recall at the served threshold", "recall", ".4f"),
        ("F1 at the served threshold", "f1", ".4f"),
    ]
    table = format_table([(title, *(format(result[key], spec) for result in results)) for title, key, spec in rows])
    warnings = [f"{result['ensemble']}: {warning}" for result in results if (warning := result["small_shards_warning"])]
    return "\n\n".join([table, *dict.fromkeys(warnings)])


def format_share(value: float, reference: float) -> str:
    return f"{value:.4f} ({value / reference:.1%})" if reference else f"{value:.4f}"


def format_unsharded(result: UnshardedResult, served: Metrics) -> str:
    options = "the cluster's options" if result.learning_rate is None else f"learning rate {result.learning_rate:g}"
    rows = [("", "UNSHARDED", "SERVED")] + [
        (
            title,
            f"{getattr(result.metrics, name):.4f}",
            format_share(getattr(served, name), getattr(result.metrics, name)),
        )
        for title, name in [
            ("AUC", "auc"),
            ("Average precision", "average_precision"),
            ("Recall at 1% false positives", "recall_at_1_percent_fpr"),
        ]
    ]
    return f"One unsharded model, with {options}:\n{format_table(rows)}"


def format_dropout(report: DropoutReport) -> str:
    settled = report.results[0]
    rows = [("VOTERS", "RECALL AT 1% FALSE POSITIVES", "RECALL AT THRESHOLD", "FALSE POSITIVES AT THRESHOLD")] + [
        (
            f"{result.voter_count} of {settled.voter_count}",
            format_share(result.recall_at_1_percent_fpr, settled.recall_at_1_percent_fpr),
            format_share(result.recall_at_threshold, settled.recall_at_threshold),
            f"{result.false_positive_rate_at_threshold:.2%}",
        )
        for result in report.results
    ]
    title = f"Threshold {report.threshold:.4f} as shards drop out, worst of {DRAW_COUNT} random draws"
    return f"{title}:\n{format_table(rows)}"


def run_evaluate(
    file: Path,
    /,
    *,
    unsharded: bool = False,
    learning_rate: Sequence[float] = (),
    shard_dropout: bool = False,
    threshold: float | None = None,
    records: Path | None = None,
    file_options: FileOptions | None = None,
    ensemble: Sequence[str] = (),
    label: str | None = None,
    connection: ConnectionOptions = DEFAULT_CONNECTION,
    json: bool = False,
) -> None:
    """Measure the served ensemble on labelled records: its ranking, and its decisions at the served threshold.

    --unsharded and --shard-dropout train on this machine, and keep an uncompressed copy of the records in TMPDIR.

    Parameters
    ----------
    file
        Records that the cluster was not trained on, in any format that `expunge import` reads.
    unsharded
        Also train one unsharded model, to show the price of sharding.
    learning_rate
        A learning rate to try for the unsharded model. May be repeated. By default, built-in models try several,
        and a plug-in keeps its options.
    shard_dropout
        Also train the shards, to show how a threshold holds with 75, 50 and 20% of them voting.
    threshold
        The threshold for --shard-dropout. The default gives 1% false positives with all shards voting.
    records
        Train on this file instead of the cluster's export. The file options apply to both files.
    ensemble
        Measure this ensemble instead of the promoted one. Repeat it to compare several side by side.
    label
        Measure only this one of an ensemble's label_names. By default each that the file has with 0 and 1 is a column.
    json
        Print the result as JSON.
    """
    if learning_rate and not unsharded:
        raise InvalidInputError("--learning-rate needs --unsharded")
    if threshold is not None and not (shard_dropout and 0 <= threshold <= 1):
        raise InvalidInputError("--threshold needs --shard-dropout, and must be from 0 to 1")
    if records is not None and not (unsharded or shard_dropout):
        raise InvalidInputError("--records needs --unsharded or --shard-dropout")

    if len(ensemble) > 1 and (unsharded or shard_dropout):
        raise InvalidInputError("--unsharded and --shard-dropout take at most one --ensemble")

    def evaluate_ensemble(client: Client, progress: Progress) -> Iterator[tuple[dict[str, Any], str]]:
        specification = client.get_specification(needs_all_fields=unsharded or shard_dropout)
        layout, records_per_shard = specification.ensemble, fetch_records_per_shard(client)
        fields = layout if records_per_shard is None else fetch_declared_fields(client, layout)
        if label is not None and label not in layout.label_names and (layout.label_names or len(ensemble) <= 1):
            raise InvalidInputError(f"--label {label} is not in the label_names of ensemble {client.ensemble}")
        if (unsharded or shard_dropout) and label is None and len(layout.label_names) > 1:
            raise InvalidInputError(
                f"--unsharded and --shard-dropout need --label, one of {', '.join(layout.label_names)}"
            )

        def read_held_out() -> Iterator[pa.Table]:
            markers = collect_markers(read_records(file, fields, file_options))
            tables = read_records(file, fields, file_options)
            return filter(len, (remove_superseded_records(table, markers) for table in tables))

        def read_training_records(description: str) -> Iterator[pa.Table]:
            if records is None:
                return track_rows(progress, download_records(client, layout.shard_count), description)
            return track_rows(progress, read_records(records, fields, file_options), description)

        if unsharded or shard_dropout:
            # A plug-in that is not installed here, or an invalid rate, fails before any record is read.
            for rate in [None, *learning_rate]:
                load_model(create_unsharded_specification(specification, rate))
        outputs = score_outputs(client, track_rows(progress, read_held_out(), "Scoring"), layout)
        selected_names = [label] if label in layout.label_names else list_measurable_names(outputs)
        for label_index, (name, scored) in enumerate(outputs.items()):
            if name not in selected_names:
                continue
            metrics = compute_metrics(scored.labels, scored.scores)
            decisions = compute_decision_metrics(scored.labels, scored.predicted_labels)
            warning = describe_small_shards(layout, records_per_shard)
            result: dict[str, Any] = {
                "ensemble": client.ensemble,
                "label": name,
                **msgspec.structs.asdict(metrics),
                **msgspec.structs.asdict(decisions),
                "records_per_shard": records_per_shard,
                "small_shards_warning": warning,
                "record_count": len(scored.labels),
                "positive_count": int(scored.labels.sum()),
                "first_version": scored.first_version,
                "last_version": scored.last_version,
                "min_voting_shards": scored.min_voting_shards,
            }
            title = f"Label {name}\n" if layout.label_names else ""
            sections = [title + format_served(scored, metrics, decisions, layout.shard_count)]
            if warning:
                sections.append(warning)
            if unsharded:
                tables = read_training_records("Training one unsharded model")
                result["unsharded"] = tune_unsharded_model(
                    tables, read_held_out(), specification, learning_rate, label_index
                )
                sections.append(format_unsharded(result["unsharded"], metrics))
            if shard_dropout:
                voters = train_voters(read_training_records("Training the shards"), specification)
                result["shard_dropout"] = measure_dropout(
                    voters, read_held_out(), specification, threshold, label_index=label_index
                )
                sections.append(format_dropout(result["shard_dropout"]))
            yield result, "\n\n".join(sections)

    reports: list[tuple[dict[str, Any], str]] = []
    for name in ensemble or (None,):
        with open_ensemble_client(connection, name) as client, create_progress() as progress:
            reports += evaluate_ensemble(client, progress)
    results = [result for result, _ in reports]
    if len(results) == 1:
        print_result(*reports[0], json)
    else:
        print_result({"ensembles": results}, format_comparison(results), json)
