# A command can abort at its exit after a request to a bucket

On a busy machine, a command that has used a bucket can end with SIGABRT in place of its exit status.

Status: fixed.

## Found by

A system test of the restore, which failed once on a busy machine.

## How it showed

`restore` printed its refusal, and exited with signal 6.

## Cause

obstore delivers a result from a Rust thread. If that thread takes the GIL while the interpreter finalizes, Python ends it with
`pthread_exit`, which aborts the process. A program that keeps the thread in that call aborts in the same way, without any message.

## Fix

After the exit handlers, a command that has imported obstore flushes its output and calls `os._exit`. obstore cannot stop its threads.

## Cost

None.

## Tests

- `tests/cli/test_exit_status.py`
