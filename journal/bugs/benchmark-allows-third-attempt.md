# The benchmark passed its check of predictions only with a third attempt

**Found by** the independent, model-run reading of the changes to the project's checks.

**How it showed.** Five runs of `large` had predictions over 1 s. The load generator then got a third concurrent attempt, as the SDK has, and the next run passed. The manual said that it "passed every check".

**Cause.** Failed attempts had never been counted at all: a request could be repeated without limit within its second.

**Fix.** The generator runs two attempts at once again, and `check_latency` also fails a request whose answer came from a third. A refused hedge counts; my first version numbered the hedge after it as the second again.
A first attempt now holds its request's record until it has ended itself, so the result has its true latency and status (`first_attempt_*`), and not the hedge's. A retry went to the predictor that answered last,
until [the rotation of 0.7.0 was restored](benchmark-clients-avoid-slow-servers.md).

`neural_wave.py` predicts through the SDK, which does not report its attempts, so it still checks the time alone.

**Cost.** A run fails if a prediction needs a third attempt, which the SDK would make.

**Tests.** `test_request_whose_two_attempts_are_held_gets_no_third` replaces the test that required a third attempt, and fails without the fix. Beside it in `tests/benchmarks/test_load_generator.py` are
`test_hedge_after_a_refused_hedge_is_the_third_attempt` and `test_first_attempt_is_timed_after_its_hedge_has_answered`.
