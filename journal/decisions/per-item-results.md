# Results for each item, and one count for each id

## Problem

An evaluation of 0.7.0 fed a cluster from two topics. One empty id refused its whole batch of erasures, so a consumer either skipped the valid ones or blocked its partition. Ingest named only the first bad row, in prose.
A replay with other batch boundaries made the report count 300 users as 500, and list the repeats as ids without a match.

## Results for each item

It is a query parameter, because the gateway must know before it decodes, and an Arrow body has no fields. It stays off by default: a person with a file wants the refusal.

The lists are split into undecoded items, and each is decoded alone. The columns are then validated once, by the code that validates a whole request, which already collected every violation for `import --rejects`.
A first attempt with the strict decoder would not save time where it matters: at 0.1% of invalid messages, nearly every batch of a pipeline has one.

**A wrong guess.** I kept the rule that one exact large JSON integer proves that the request's writer keeps all digits. An independent test showed that a pipeline's batch has several writers: the exact id of a Go producer made the
rounded id of a JavaScript producer pass, and that user was not erased. Each integer is now judged alone. The check for a spreadsheet's rounding still compares the items, since it can only refuse more than it would alone.

## One count for each id

| Option | Why not |
|---|---|
| The leader drops known ids at admission | It has no tombstones, and an erasure's id must depend only on its request. |
| Distinct ids within the report's period | Two months would then not add up to their sum, and a replay in April would count March's users again. |
| **An id counts for its first erasure in the ledger** | Chosen. It is also the erasure for which its records count. |

The gateway has the whole tombstone index, so this stores nothing, and applies to the erasures of earlier releases too. A report looks up each tombstone of its period once in each run.
