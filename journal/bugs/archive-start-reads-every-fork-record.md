# The archives of past rehearsals slow every start

The time of a start from rest grows with the square of the number of rehearsals whose archives remain: 155 s for 100, at 20 ms for each request.

Status: fixed.

## Found by

The independent test of copies and their storage.

## How it showed

Two rehearsals ran, and the archives of 98 more were copied from one. An ordinary restart then made 6,512 requests before it had a leader. Release 0.5.0
made 333, in 10 s.

## Cause

Each rehearsal records every earlier one as a fork. `check_replacements` reads all of these records, one at a time, although it needs only those of its own archive.

## Fix

A start lists the fork records of each other archive, and reads only those of its own.

## Cost

A start still makes about seven requests for each other archive.

## Tests

- tests/services/store/test_start_with_many_forks.py::test_ordinary_restart_reads_at_most_one_fork_record_of_each_archive
