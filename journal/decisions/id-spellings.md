# One check for every id

**Problem.** A file with `2201` and `2201.0` was imported, erasing `2201` succeeded, and a record stayed. The first release had
three rules: import refused a column only if all ids of its first block were damaged, `erase --file` had its own patterns, and
requests and arguments had none.

**Refuse or repair.** Repair was rejected. `1.29403E+18` cannot be repaired, and any other repair would change what an id means in
an existing cluster, whose tombstones cannot be hashed again. So `normalize_id` refuses, and `verbatim_ids` skips the refusal. The
type `auto` respells only what standards define as equal, plus the case of an address, and only in new clusters.

Applying the erasure list's patterns to every record would have refused real ids, so these are exempt: IPv4 addresses (they
resemble thousands separators), joiners inside Persian words and emoji, `Bob-42` (it resembled a date), `NA` and `null`.

**Large JSON numbers.** A number from 2^53 on is refused if a double prints as it. By itself that rule would refuse some rows of
every large export with 64-bit ids. One number in the same request or block that no double prints as shows that the writer is exact.

**Speed.** CPU time of `validate_records` in ns a row, 500,000 rows with three for each user, three runs on a busy machine:

| Ids | First release | One RE2 pass, then Python for each distinct candidate |
|---|---|---|
| Numbers (`ascii_is_alnum` skips the pass; the first run is a warm-up) | 256, 55, 56 | 204, 51, 41 |
| `user-17` | 54, 50, 48 | 152, 145, 140 |
| Lower-case addresses | 56, 54, 57 | 170, 166, 162 |
| UUIDs | 46, 44, 43 | 207, 199, 200 |
| Addresses that all have a capital | 63, 42, 43 | 1,183, 1,723, 2,174 |
| Cyrillic names | 50, 40, 34 | 2,071, 1,930, 1,948 |

Two things were wrong in that version. Every id beyond ASCII went to Python, so the pass now skips the scripts that are always in
NFC (Cyrillic: 119, 98, 113). And Arrow compiles the pattern in each call, which took a one-record request from 0.9 to 1.6 ms, so a short column skips the
pass. Addresses with a capital stay in Python: Arrow's `utf8_lower` is a second implementation, and the two must never differ.

Reading 3 million generated records from Parquet, alternately, took 2.92, 2.17 and 1.84 CPU seconds before and 1.98, 2.20 and 1.89 after.

**Ids that are already stored.**

| Option | Verdict |
|---|---|
| Add tombstones for the damaged spellings | Rejected: it changes erasure ids and counts, and erases another user for ever if `7.0` is one. |
| Look for them before the acknowledgment | Rejected: an erasure would wait for reads of other shards. |
| Look for them in `erase` after the erasure, and before a user's receipt is signed | Chosen. It covers eight common spellings. `POST /v1/erasures` [searches too](../bugs/ids-http-erasure-misses-damaged-spelling.md). |
| Read every stored id | Chosen too, as `check-ids`. It finds every spelling, and costs an export. |
