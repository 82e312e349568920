# A node that waits for its bucket can abort at SIGTERM

Status: fixed.

## Found by

The full test suite, in which such a node once exited with another status than 0 and without a message. 24 repeats passed, and the status was not recorded.

## Cause

By reading, and shown with a thread that is held in its callback: the handler of SIGTERM raises `SystemExit`, which bypassed [the exit without finalization](cli-aborts-after-a-bucket-request.md).

## Fix

A `SystemExit` with a numeric status takes that exit too.

## Cost

That exit skips the interpreter's finalization.

## Tests

- `tests/cli/test_exit_status.py::test_command_keeps_its_exit_status_while_a_thread_of_obstore_runs`
