# Paused retention raises no alert

`retention_unconfirmed` is a notice, and no rule covered it. Records outlived `max_age_days` on a `healthy` cluster.

Status: fixed.

## Found by

The upgrade check, in a review of the manual's caveats.

## How it showed

In a case for `promtool`, the problem lasted 70 minutes without an alert.

## Cause

The general rules cover only the levels `down` and `degraded`.

## Fix

`ExpungeRetentionPaused` fires after an hour. A `degraded` health would block the rolling restart that introduces the setting.

## Cost

Operators must load the new rules.

## Tests

- tests/deploy/alert_cases.yml: "retention that stays paused for longer than a rolling restart"
