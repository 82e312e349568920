# The consumer's alerts miss a dead letter and waiting erasures

A dead letter before the first scrape raised no alert, and the lag stayed near 0 behind a message with a future time.

Status: fixed.

## Found by

The independent, model-run tests of the connectors and of the guards.

## How it showed

The counter's first sample was 1, so `increase` was 0. With frozen gateways, 21 erasures had waited 45 s at a lag of 4 s.

## Cause

The alert needed a sample of 0. The lag trusted the producer's clock.

## Fix

A gauge has the time of the last dead letter, and the alert also fires on its age. The lag is at least the time since the probe first saw the uncommitted offset.

## Cost

A restart of the consumer forgets when it saw an offset, so the lag behind a future time then starts at 0.

## Tests

- `tests/deploy/alert_cases.yml`
- `tests/consumer/test_pipeline.py::test_lag_grows_behind_a_message_with_a_future_time`
