# Ingests during a large wave hold the ledger's event loop

Status: fixed.

## Found by

The model-run review of the design of 0.8.0.

## How it showed

By measurement of the scan alone, not on a cluster. For about 20 s after a wave, each small ingest makes a ledger node scan the wave's entries, in 2 to 4 ms for each 500,000 ids.
All scans of all waiting ingests ran in one turn of the event loop, so a write of an acknowledgment waited for their sum.

## Cause

The selection awaited nothing between cached entries.

## Fix

The scans of entries with 50,000 tombstones or more take turns, and the event loop runs between any two. A sorted index of each entry was rejected: building it took 36 to 44 ms, ten times a scan, and would hold the loop in every wave.

## Cost

The scans take the same CPU time, so in a wave of millions it is the ingests that wait.

## Tests

`tests/services/test_ledger_selections.py`
