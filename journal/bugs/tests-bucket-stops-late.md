# A test erased a user before its bucket had stopped

Status: fixed.

## Found by

One of five full CI runs.

## How it showed

`test_erasures_are_acknowledged_and_predictions_continue_while_the_bucket_is_down` got four voters after the acknowledgment, where it expects three.

## Cause

Inferred, not reproduced. The log shows the shard's fence in version 4, and the reply had version 5. A node held a model of that shard from a later attempt, and the old one was gone. So the shard had been retrained, which needs the bucket.
SIGSTOP takes effect only when the thread that receives it is scheduled, and Garage's other threads serve until then.

## Fix

The test waits until the whole process has stopped. Its assertions are unchanged. If it fails this way again, compare the scores with the old model's, since that would break P2.

## Cost

None for the product.

## Tests

- `tests/system/test_s3.py::test_erasures_are_acknowledged_and_predictions_continue_while_the_bucket_is_down`
