# After a move to another endpoint, an older backup misses the erasures of a replacement

If the archive has moved to the same bucket name at another endpoint, and the old one still answers, a restore of a backup from before the move
does not ask about the erasures of a replacement. Those users return (P2).

Status: fixed.

## Found by

The independent test of copies and their storage.

## How it showed

With two Garage servers, a replacement purged a user and was lost. The next restore exited with 0, and had the records of that user. With a backup from
after the move, it required `--include-archive`, as release 0.5.0 does for both.

## Cause

`list_other_archives` keeps one record for each `location`, which lacks the endpoint. The last one is that of the old bucket, so the new one is not listed.
`check_replacements` calls it too.

## Fix

`list_other_archives` lists each endpoint.

## Cost

With two aliases of one bucket, a refusal can name an archive twice.

## Tests

- tests/services/store/test_archives_at_two_endpoints.py::test_backup_from_before_the_move_asks_about_a_replacement_at_the_new_endpoint
