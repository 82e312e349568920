# Another socket takes a worker's port

`expunge worker --predictors` could exit at its start, or when it restarted a predictor, with "Address already in use".

Status: fixed.

## Cause

The command bound a socket to find a free port, closed it, and passed the number on. The predictor bound it seconds later, after the
enrollment and the kernels. The port is in the ephemeral range, so any outgoing connection of the machine could get it meanwhile.

## Fix

The worker keeps a bound socket that does not listen, and its predictors share the port through `SO_REUSEPORT`.

Passing the predictors a listening socket was rejected: while no predictor runs, connections would queue instead of being refused, and
clients would fail over late. Linux lets a second socket with `SO_REUSEADDR` bind beside the reservation, and refuses only its `listen`.
So a worker with `--port` listens once before it reserves, or two workers could share one port.

## Tests

tests/system/test_workers.py::test_worker_keeps_its_port_while_no_predictor_listens
