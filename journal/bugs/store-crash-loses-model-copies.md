# A store's crash before an outage of the bucket delays erasures until their deadline

Status: open. It is the remainder of [an earlier bug](serving-fence-needs-bucket.md).

## Found by

The independent, model-run check of recorded histories.

## How it showed

Three nodes had 16 shards and a deadline of 80 s. One store was killed just after the training, and the bucket was then frozen.
Three of four erasures took 60 to 64 s to be acknowledged. At the first of them the vote fell from 15 shards to 11, below the floor. Predictions continued, and no deadline was missed.

Each erasure took 1 s without the crash, and also with a crash 30 s after the training.

## Cause

For its first 20 s, a model's only copy on the nodes can be in the memory of the store that uploaded it. A sum that needs such a model cannot be computed,
so the leader waits until the deadline is near, and then drops the shards of the unreadable models too.

## Failed attempts

With the uploader's copy written to a file at once, each erasure took 1 s. That was not kept. Every model's upload would wait for a local `fsync`, which the buffer exists to avoid,
and that cost was not measured at scale. The loss of the uploader's machine would also still have this effect. A whole fix needs a second node's copy before the model's commit.

## Tests

- `tests/services/test_sums_in_bucket_outage.py::test_copy_of_a_new_model_survives_a_crash_of_its_uploader`, an expected failure.
