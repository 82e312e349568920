# A consumer with a session timeout of 60 s does not start after the upgrade

Status: fixed. No release had it.

## Found by

The independent, model-run test of the clients and connectors.

## How it showed

With `session.timeout.ms=60000` in `--kafka-config`, `consume` exited with 1, so the topic's erasures stopped. Release 0.8.0 accepted that file.

## Cause

The default of `max.poll.interval.ms` had fallen from 60 s to 45 s, and librdkafka refuses one below the session timeout.

## Fix

The default is the larger of the two. The same test found two intended changes that the changelog lacked: `check.crcs=false` is refused, and `--ignore-columns` also ignores an optional field's column.

## Cost

None with the defaults. With a longer session timeout, a member that the cluster does not answer keeps its partitions as much longer.

## Tests

- `tests/consumer/test_consumer_settings.py::test_default_poll_interval_is_at_least_the_session_timeout`
