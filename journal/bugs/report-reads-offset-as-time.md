# `report --until DAY+02:00` reads the offset as a time

The period ended at 02:00 UTC of its last day.

Status: fixed.

## Found by

The independent, model-run test of clients and connectors.

## How it showed

The report had 0 of 1 erasures, with exit status 0.

## Cause

`datetime.fromisoformat` takes any character as the separator of day and time.

## Fix

`--since`, `--until` and `--requested-at` use the strict parser of records, which refuses a day with an offset.

## Cost

None.

## Tests

- `tests/cli/test_times.py::test_offset_of_a_day_is_not_read_as_a_time`
