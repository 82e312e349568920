# Review against etcd, S3, HTTP and the Open Inference Protocol

The code was read against each protocol's documentation, and its parsers were fuzzed.
Times are single runs on a 32-core x86-64 machine with a load average of 100 to 250.

## etcd

Sources: etcd.io, "System limits" and "Maintenance". Tried on 3.4.23.

| Assumption | Result |
|---|---|
| A transaction has at most 128 operations and 1.5 MiB | Holds at 4,096 shards, by count: 64 voter pages, 40 registrations and 5 other operations; about 350 KB of pages and one log part of 512 KiB. |
| Which errors may have landed | Every gRPC error of a write is treated so. That is necessary: the documentation says that even a write refused with "database space exceeded" can be applied. |
| Compaction during a paged read | The read fails as unavailable and starts again. Managed etcd compacts one interval behind. |
| The NOSPACE alarm | Raised by hand: consensus reads work, writes fail with etcd's message, and the first write after `alarm disarm` succeeds. **There was no runbook**; now there is. A database really at its quota was not tried. |
| Paging | **Mismatch.** `limit` counts keys, not bytes. A page of 256 snapshot parts is 128 MiB, it must arrive within the 3 s of one call, and the hedging repeats it every 150 ms. A slow link would keep every controller from taking over. |

Pages now start at 4 keys, and each is sized by the largest value of the one before. Reading a 64 MiB log on loopback took
2.49 and 1.46 s before, and 0.74 and 0.33 s after. The members' memory rose from 200-320 MiB to 600-680 MiB in the first
read with large pages. A run of large values directly after small ones can still make one large page.

## S3

Sources: the Amazon S3 User Guide on delete markers and suspended versioning; `AmazonS3Builder` in `object_store`. Tried
with obstore 0.12.1 against Garage only.

| Assumption | Result |
|---|---|
| Deleting an absent key succeeds | **False on Garage**: DeleteObjects gives `NoSuchKey` for a key that never existed, and obstore raises it. The sweep deletes the key of every upload that started, so one failed upload would have blocked every purge until that store restarted. The batch is now halved until the absent keys are alone. |
| A DELETE removes the data | **False with versioning**, and the documentation did not say so. A store now writes an empty object, deletes it, and reads it by its version id. If that works, writes and deletes fail, so no erasure becomes `purged`. The versioned case is tested with a mock. |
| An explicit endpoint wins | **False.** `AWS_ENDPOINT_URL_S3` redirected requests, `AWS_SKIP_SIGNATURE` unsigned them, and `HTTP_PROXY` and `all_proxy` were used, even for loopback. These variables are now hidden while the client is created. |
| A range past the end is short | Only if it starts inside the object. Otherwise it is **416**, which counted as an outage, so a truncated model would never be recomputed. It now counts as a digest mismatch. |
| A missing bucket | A delete raised `NotFoundError`, which the sweeper does not catch. It is now an outage. |
| 1,000 keys a request; paged listings | obstore splits and pages. The split is tested; a listing of over 1,000 keys is not. |

Wrong guess: a version id in the reply to a PUT would show versioning. Garage returns one and keeps no versions.

Not fixed: an upload that timed out can land after a purge, and stays until the next listing. The documentation now says so.

## HTTP and the Open Inference Protocol

Sources: RFC 9112 3.2.2; KServe's "Open Inference Protocol (V2)"; uvicorn 0.59's source. The rules of RFC 9110 and 7240 were
applied from memory. Raw requests to a running cluster:

| Request | Gateway | Predictor |
|---|---|---|
| Content-Length with Transfer-Encoding, twice, or negative; CONNECT | 400 | 400 |
| Chunked; three pipelined requests; HEAD | 200 | 200 |
| A declared body of 256 MiB, not sent | 413 | 413 |
| `Upgrade: h2c` with a body, as Java's HttpClient sends without TLS | **400**, now 200 | 200 |
| A target in absolute form | 200 | **404**, now 200 |
| Content-Length with 5,000 leading zeros | **500**, now 200 | **no reply**, now 200 |

Found by reading, and fixed:

- The gateway kept a connection open after it refused a request with `Expect: 100-continue`, although the body may never come.
- `Prefer: no-respond-async` counted as `respond-async`, and `wait="10"` as 0. The Arrow content type was case-sensitive.
- `Inference-Header-Content-Length` could exceed the body.
- The SDK's liveness probe followed redirects.

Left as they are:

- The predictor sends no `Date` header.
- The SDK treats a date in `Retry-After` as no delay beyond its own backoff.
- An error names an unknown JSON field, and so returns that key to the caller who sent it.
- The SDK closes idle connections after 4 s and the servers after 75 and 120 s, and it retries a lost race.

## Input past the limits

msgspec checks a list's length after it has built the list, and the size of an Arrow stream says nothing about the size of its
records. `PYTHONPATH=. python journal/experiments/oversized_bodies.py` decodes each body under a 4 GiB limit. The peak includes
building the body. The old code got its Arrow decoder as a function, to run the same script.

| Body | Before: CPU s, peak MiB | After |
|---|---|---|
| 128 MiB of `"ab"` in `texts` | 2.1, 2,164 | 0.02, 442 |
| 128 MiB of `[]` in `features` | 14.1, 3,395 | 0.02, 443 |
| 128 MiB of `"ab"` in `user_ids` | 2.0, 2,370 | 0.01, 442 |
| 128 MiB of minimal `records` | 0.8, 701 | 0.01, 441 |
| Arrow, 676 KB of zstd | out of memory | 0.00, 248 |
| Arrow, 427 KB that repeat one dictionary value | out of memory | 0.00, 200 |
| Arrow, 224 bytes with 2^30 nulls | out of memory | 0.00, 320 |

The first two ran on the predictor's event loop, and 14 s is longer than its lease. A kernel now counts the commas outside
strings first. For Arrow, the decoded size is computed before anything is expanded. Compressed streams are refused, because pyarrow
decompresses a batch before its size can be seen; the SDK already asked for uncompressed ones.

## Fuzzing

`tests/fuzzing/` mutates valid inputs with Hypothesis. It ran 6,000 examples for each of ten targets (96 s on three cores),
with `NUMBA_BOUNDSCHECK=1`: predictor HTTP with binary tensors, RPC frames, Arrow ingest, JSON ingest, record files (quotes, dates,
labels, features), id files, the text kernel, the segment index, checkpoint deltas and receipts. The fixes above were already in.

One finding: the segment index passed a damaged width to the unpacking kernels, and did not check offsets or the row count
either. Digests keep such input away, but a writer's defect could have read outside the file. The reader now checks them.
Another 20,000 examples each for Arrow and segments found nothing.

The fuzzer has no coverage guidance, and bounds checks do not cover the kernels' raw pointer loads. Invalid UTF-8 and Arrow offsets
are refused before any kernel runs.

## Warnings and safety options

| Caveat | Verdict |
|---|---|
| "A new client starts at version 0" | **A wrong default**: a restarted application could see an older version than before, and the command line already overrode it. The first prediction now has no token, even after an erasure has shown the client a version. |
| The reference advised the token 0 at first, and its Triton example always sent 0 | **Wrong advice**; removed. |
| S3 "may keep object versions" | **Covered for a missing check**; see above. |
| Two long-lived SDK clients are not ordered against each other (A4) | Kept. Without its token, every SDK prediction would wait during an election. |
| A shard with a failed audit keeps voting | Kept. One plug-in that is not deterministic would otherwise empty the vote. It raises a warning and an alert. |
| `--allow-lost-ledger`, `--allow-two-ledgers`, `--trust-disk`, `allow_plaintext`, `--verbatim-ids` | Each is off by default, and the default refuses. |
| Backups, exports, results and rejects files outlive an erasure; rolling back every disk at once is undetectable | Inherent, and stated where the files are made. |
| SQLite | The default of the one-machine `up` only, with a status warning. |
| An existing etcd needs auto-compaction | Kept. Compaction affects every other user of that cluster. |
