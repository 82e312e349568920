# Damaged, removed and full disks, and the soak

The tests are in `tests/cluster/test_disk_failures.py`, on real processes.

## Bugs found

1. **A model that was corrupted after it was mapped gave wrong scores for ever.** The predictor verified a file once, and
   later subtracted the changed bytes from its sums: 2.3e-16 in place of 0.0153, with correct digests in `status` and a
   passing audit. Only comparing scores with an independent training run showed it. The fault harness found it at the same
   time, and the predictor now verifies models again after each swap.
2. **A removed node's store exited and was restarted every second** (found by reading the code), and five failures at
   start-up make `expunge up` give up. It now stays up, refuses every call, and exits once its directory has been emptied.
3. **The first fix moved the crash loop to the predictor.** A store without handlers answers "invalid request", which a
   predictor treats as fatal. The test passed at first because it counted only the store's restarts; it failed later, when
   `up` happened to wait long enough. The store now answers "unavailable", and the test compares every pid.

A full disk seemed to need no fix, but hid [a deadlock](managed-etcd-rejoin.md#two-members-that-waited-for-each-other). On a 1 GB tmpfs with a sixteenth free, ingest gets `disk_full` and an erasure is still purged.
After ten seconds with no free byte, both metadata stores recover without a restart of the cluster.

## Soak

`benchmarks/soak.py`: three nodes, etcd, 16 shards and a constant 6,000 records; 10,003 swaps and 6,826 single erasures in
580 s. Medians of each third of the run; memory and files are summed over a role's three processes.

| | First | Middle | Last |
|---|---|---|---|
| Objects, MB | 35.8 | 34.2 | 34.4 |
| etcd's database, MB | 3.62 | 3.97 | 3.97 |
| etcd's directory, MB | 131.6 | 132.0 | 132.0 |
| Ledger on one node, MB | 1.27 | 3.84 | 6.22 |
| Private memory, MB: gateway | 285 | 277 | 282 |
| controller | 86 | 88 | 91 |
| trainer | 308 | 309 | 318 |
| predictor | 253 | 257 | 261 |
| store | 80 | 84 | 89 |
| etcd | 170 | 185 | 180 |
| Open files, all roles | 798 | 718 | 703 |

The ledger grows by 1.1 kB for each single erasure, on each of its nodes. Trainers and gateways index it in memory.

Disk, etcd and open files are level. **Memory is not yet flat after 10,000 swaps**: it rises by 1 to 3 MB for each process
between the first and the last third. `tracemalloc` over 60 s of a second run showed growth only in bounded caches: the
predictor's request heads, and the store's owners of 16,384 batch keys. By reading, the leader's feed of 200,000 statuses
explains the controller. No run was long enough to fill those two bounds, so their plateau is inferred, not measured.

### 50,000 swaps

The same benchmark at 8ffc87a, on an idle 8-core machine: 50,003 swaps and 52,961 single erasures in 1,302 s. Private memory
in MB, summed over a role's processes:

| | First | Middle | Last | Change over the last 5,000 swaps |
|---|---|---|---|---|
| Predictor | 308 | 312 | 311 | 0.2 |
| Store | 92 | 99 | 107 | 0.1 |
| Controller | 99 | 115 | 128 | 0.9 |
| Gateway | 357 | 384 | 416 | 6.5 |
| Trainer | 454 | 522 | 583 | 16 |

The bounded caches did fill. **Wrong guess: that the ledger's index was negligible.** Trainers and gateways grow with the
number of erasures, not of swaps, by about 0.6 kB each. At 3,000 erasures a day, a trainer would have passed its 1 GB within
about a year. The index kept each erasure as Python objects beside its arrays. With arrays only, a million single erasures
take 167 MB instead of 487 MB, and a receipt's lookup by id takes 5 ms, in a thread, instead of a dictionary's microseconds.
The growth itself cannot end, because tombstones are permanent. One mapped index for each node would share it among the
processes; that was not built.
