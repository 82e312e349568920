# Three tests depended on the order of events on busy CPUs

Status: fixed.

## Found by

A full CI run at a load average of up to 270, and the model-run review of the admitted limits.

## The load generator hedged to a dead predictor

`test_hedge_avoids_a_second_unresponsive_predictor` had a failed request. While the only healthy predictor stalled, all its connections were busy, so the hedge went to the next best target, which was dead.
That was the generator's bug. A hedge now waits for a connection to the target that answered last. The test has a second case with a stall of 0.4 s, which failed before.

## A fault no longer hit

`test_unreadable_models.py` refuses reads of one shard's models from the bucket. Since [nodes keep copies](serving-fence-needs-bucket.md), the model was readable anyway,
and the test passed only while the erasure's own shard was still retraining. It now turns the copies off, as a disk at its reserve does, and waits for a refused read. Its assertions are unchanged.

A further assertion, that the erasure becomes `retrained` meanwhile, failed in one of four runs and was dropped: the manual says that a version which cannot be loaded delays erasures.

## Queued calls started after the first

`test_replies_of_another_route_do_not_defer_the_timeout_of_queued_calls` once saw four requests. A stall between the starts of its ten calls gives the later ones a later timeout, so one more is rightly sent.
The test now lets all ten enter the queue first. Its limit is unchanged, and it fails if every route counts as progress.

## Cost

None for the product.

## Tests

- `tests/benchmarks/test_load_generator.py::test_hedge_avoids_a_second_unresponsive_predictor`
- `tests/system/test_unreadable_models.py`
- `tests/client/test_concurrent_calls.py::test_replies_of_another_route_do_not_defer_the_timeout_of_queued_calls`
