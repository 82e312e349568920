# Backups that a restore accepts

## The problem

The gateway copies the ledger in key order, 1,000 items a page: entries, then finished erasures, then the commit watermark.
With a long ledger under erasures, the watermark names an entry that the earlier pages lack. `backup` succeeded, and the
restore that needed this copy, after a lost ledger, refused it.

Reproduced with release 0.1.0: 6,000 individual erasures, then three backups while more arrived. That release refused all
three ("the ledger has a gap", at sequences 6,032, 6,090 and 6,139).

## Options

| Option | Result |
|---|---|
| Ignore the watermark | Rejected. The copy can also hold a `purged` erasure without its entry, so repeating that erasure would answer `purged` and remove nothing. |
| Have the gateway copy the entries last | Not built. It repairs no existing backup, and none that an old gateway serves during an upgrade. |
| Select a consistent prefix on reading | Chosen. The ledger only grows, so the copy holds every entry from before the backup started. The same three backups restore, through sequences 6,031, 6,089 and 6,138. |

The prefix must reach the ledger head of every shard in the backup, so a real gap is still refused. The first version
demanded one linear chain. That would have called every backup damaged after a restore had merged a fork, because the
abandoned branch stays in the ledger.

`backup` now opens its output with the class that a restore uses, before it writes `backup.json`. The download no longer
verifies the parts itself, so the shards' objects are still read back once.

## Interruptions

- A download that outlasted its 60 s pin lost the model without an error, because the model was copied last and counts as
  recomputable. Renewing the pin would let one slow client delay every purge without a bound. The model is now read first. A
  missing segment still fails the archive, and a missing checkpoint only lengthens the next retrain.
- A directory that holds only archives and no `backup.json` is an interrupted backup, and is reused. A lock on the directory
  distinguishes it from a running one.
- No handler runs on SIGKILL, so an export is written to an `O_TMPFILE` and linked when it is complete. Without that flag
  (macOS, NFS), the temporary file has a visible name.
