# A slow upload or stalled downloads block a gateway's ingests or backups

One chunked upload that sent a byte every 5 s made every large ingest get 429. Eight backup downloads that nobody read blocked every later
backup.

Status: fixed.

## Found by

The independent review of the code, and the independent test of suspected bugs.

## How it showed

9 of 9 ingests of 2 MiB got 429 in 45 s. `expunge backup` had no result after 130 s.

## Cause

A body of unknown length reserved the whole ingest budget, and the read timeout applied to each chunk. Writes had no timeout, so a download
kept its pin and its thread.

## Fix

- An upload keeps its reservation for 10 s. It then holds only the bytes that have arrived, and reserves its real size once it is complete.
  Large uploads leave 128 MiB of the body buffer to other requests.
- A body must deliver 32 KiB in 30 s. A minimum rate alone was rejected: any rate that a slow link meets would let 256 MiB hold the budget
  for an hour.
- `TCP_USER_TIMEOUT` closes a connection whose client accepts no byte for 60 s. A timer on the transport's write buffer was rejected,
  because that buffer may not show progress under TLS.

A download that is read slowly, without a stall of 60 s, keeps its slot until it ends.

## Cost

A slow upload can get 429 after it has sent its body. Slow uploads can hold 384 MiB of bodies, also on a node with a smaller ingest budget.
A client that is paused for over 60 s repeats its download.

## Tests

- tests/services/test_gateway_slow_clients.py::test_slow_upload_releases_the_budget_and_reserves_it_again_when_complete
- tests/services/test_gateway_slow_clients.py::test_body_below_the_minimum_rate_is_refused
- tests/services/test_gateway_slow_clients.py::test_download_ends_when_its_client_stops_reading

All failed without the fix. Both original scripts pass. The backup took 51 s, most of it until the stalled downloads were closed.
