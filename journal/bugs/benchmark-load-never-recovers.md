# The load generator did not recover from a lost zone

**Found by** the independent, model-run test of faults on 45 machines.

**How it showed.** From the first loss of a zone on, nearly every request of `prediction_load.py` timed out, for a quarter of an hour, while another client's predictions succeeded.

**Cause.** The generator sends its oldest waiting request first, and closed a connection when its request's timeout ended, which counts from the schedule. Once a backlog was as old as the timeout, each request was sent with
almost no time left, so its connection was closed. The next one then needed a TLS handshake, which is slower than the arrivals, so the backlog stayed. In a test, 4 connections became 746.

**Wrong guess:** that hedges double a backlog. A test of that passed without a fix, because new requests take nearly every free connection before the next scan.

**Fix.** A request still fails at its timeout, but its connection is closed only when that attempt has itself been silent for as long.

**Cost.** A silent connection stays open for up to one more timeout.

**Test.** `tests/benchmarks/test_load_generator.py::test_backlog_older_than_the_timeout_closes_no_answering_connection`, which fails without the fix.
