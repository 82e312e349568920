# A correction states its date

## Problem

A correction replaces its record whole. Without retention, one that omitted `created_at` was stored undated, and a later `max_age_days`
[never expired it](../bugs/retention-earlier-undated-correction.md): 50 records of 900 days stayed under a limit of 365. Under retention, the gateway
[read the stored record's date](retention.md). That lookup needed a route for `import`, up to two more passes over its files, a flag, a marker column
in text exports and two streams of requests. It also told the holder of `ingest_token` which records exist.

## Options

They were compared by reasoning and against the existing tests. Only the chosen one was built.

| Option | Why not |
|---|---|
| Inherit the date in every cluster | It keeps all that code, and makes every cluster read segments at ingest. An earlier attempt showed that the weights then depend on the order of arrival. |
| Inherit it in the train job | The order no longer matters, but markers, batches and exports need a new format. An expired record of revision 0 leaves no trace, so its correction would return undated. |
| Require the key, and let an explicit null mean no date | Go and Java write null for an unset field, and an empty CSV cell is what a forgotten date looks like. Those clients would lose dates even under retention, where 0.7.0 kept them. |
| Require a real date, with no exception | The least code. But an undated record could be corrected only by inventing a date, and an export with an undated correction would not import. |
| Require a date, or the word `undated` (chosen) | It breaks every program that sends a correction without a date, with an error that names the fix. |

No serializer writes `undated` by accident. A typed Arrow or Parquet column cannot hold the word, so the existing schema metadata `keep_undated` says the
same of its nulls. Parquet exports of every release have that metadata, and import unchanged.

A date before 1970-01-02 is how programs write an unset date. It never expires, so a correction with one is refused too. For revision 0 it is still refused
only under retention, because no date is lost, and refusing it everywhere would break more programs.

The check applies only where records are stored. `audit --records` and `evaluate` still read the undated corrections that earlier releases accepted.

## What remains

Corrections that an earlier release stored undated have no date to recover. `status` counts them among the undated records, and a higher revision with a date repairs each.
