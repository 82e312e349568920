# Receipts, previews and lists of ids

All times are single runs on a shared 32-core machine with a load average of 190 to 260, on three nodes with 3 million
synthetic records in 1,024 shards.

## What is signed

A receipt must be readable, and what is read must be what was signed.

| Option | Result |
|---|---|
| JWS, or another Base64 payload | Not tried. A person cannot read the payload, so the file needs a readable copy, which can differ from it. |
| A page whose script renders and checks the data | Not tried. A forger replaces the script. |
| Compare only the page's visible text with the data | Not tried. One CSS rule hides the list of what is not covered and changes no text. |
| Sign canonical JSON; verify a page by rendering it again and comparing the file | Chosen. |

The signed data has no floats and only ASCII keys, so Python's sorted, compact JSON is its RFC 8785 form, and
`openssl pkeyutl` verifies it. A repeated key is refused, because a reader sees the first value and a parser keeps the
last. The receipt holds only the key's fingerprint, so no verifier can fall back on a key from the file.

The price is that the template is frozen for each format version; `tests/privacy/receipt_format_1.html` enforces that.
The first template listed every shard, which made the receipt of a 100,000-id erasure 1,024 rows long. Above 16 shards
the digests now stay in the signed data.

## The version check

Comparing a version with `first_clean_version` is not enough. A record-level erasure has such a version too, and says
nothing about the user's other records. And in a bulk erasure, that version belongs to the last shard, while the user's
shard may have been clean long before. So the check uses only whole-user erasures, and then the erasure sequence of the
user's shard in that version. We do not answer "no" because an erasure matched 0 records: an earlier erasure, or a
restore from an older backup, can have removed records that the version was trained on.

## The preview

The user filters cannot give counts, since they hold each user once. So the preview reads segments, and decodes only
their hash column. For under 32 users of a shard, the filters first exclude segments; that threshold is reasoned, not tuned.

| | 1,000 ids | 100,000 ids | Gateway CPU for 100,000 |
|---|---|---|---|
| One gateway reads all shards | 9.1 s | 35.6 s | 34 s |
| Each of three gateways reads a third | 3.9 s | 11.9 s | 17 s |

One gateway spent about 1 ms of CPU on each of about 37,000 small segments, so more threads could not help. The SDK
cannot split the ids by shard, so it sends all ids to each gateway with a share of the shards. We did not find out why
the total CPU time also halved; the load varied. All 100,000 counts equalled those of the erasure that followed, and
their sum, 333,596, equalled a count of the source file.

## Lists of ids

A wrong erasure is permanent, and a missed one looks like success. So the reader refuses where the record importer
would be lenient: one suspect id stops the file, while the importer needs a whole suspect column.

No heuristic finds every header: pandas writes `0` above a Series, and `0` is a plausible user. So a `.csv` or `.tsv`
file must have a named column or `--no-header`. A plain list must keep working without flags; there we refuse a first
line that is a usual heading or lacks a shape that all other lines have, and print which lines were read. The first
version also refused words such as `name` on every line, which would have stopped lists of real user names.

Of 87 generated re-savings of three sample lists, none was misread, 77 gave the expected result, and 8 were rightly
refused (empty, a NUL byte, a Markdown fence). The other two had spaces around the ids. Ids are compared exactly, so we
kept the refusal and added `--trim-ids`.

The importer's CSV scanner was not reused: it requires record columns, and loads Numba, which was 0.6 s of the 1.4 s
that importing the readers took. The list reader shares its decoding, decompression and column matching.

## Scheduled audits

The scheduler's `audited_at` is also set by a shard's first training, to delay the first audit. Shown in the status, it
would have reported an audit that never ran, so the time of a real audit is a separate field.
