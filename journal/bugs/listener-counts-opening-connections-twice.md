# A burst of connections is refused at half of the limit

Status: fixed.

## Found by

CI, which refused a commit for it. `tests/system/test_gateway_connection_limits.py` had passed in every earlier run.

## How it showed

The test opens 256 connections to a gateway that takes 192, of which 128 may wait for an erasure. It then expects 429, which never came:
fewer than 128 connections had been accepted. 0.8.0 has the bug too, in gateways and predictors.

## Cause

`Listener` added the connections that it was still opening to those that the server held. A protocol enters the server's set two iterations of the
event loop before its opening task ends, so it counted twice meanwhile. If a batch of 96 to 127 was followed by the rest in those iterations, the rest was closed.

The first guesses were wrong: the suspended trainer was not replaced, and a paused controller changed nothing. The lead was that a passing run accepted 170, not 192.
On a real gateway, 100 connections, a pause 4 to 6 ms into their batch, and 156 more reproduced the failure in 3 of 3 attempts, and in 0 of 3 with the fix.

## Fix

The listener gets the server's set and its limit, and counts an opening connection only while its protocol is not in that set. The system test is unchanged.

## Tests

- `tests/transport/test_listener.py` sends the second batch after each number of iterations. Two of its eight cases fail with the old count.

## Cost

One pass over the opening connections for each batch of accepts.
