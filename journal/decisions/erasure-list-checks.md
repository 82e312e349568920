# Totals and files of records in erasure lists

**Problem.** `erase --file` took the `500` of a row `Total;500;` for a user, and accepted the training file, which erased 14,305
of 14,307 records. Neither can be undone. A false refusal costs a minute.

**Totals.**

| Option | Fails on |
|---|---|
| A list of words | Every language that is not listed, and a total without a label. |
| The id equals the row count | The list 0 to 1000, and a count that is out of date. |
| The row has an empty cell | A last request that has no date yet. |
| Two of four signs: the id is a count, no other id has its length, a usually filled cell is empty, a word stands in a column of tickets or dates | Chosen, together with the words and the sum of the ids. |

A row with a ticket or a date wherever the others have one is a request, even if user 6 follows six rows. `--verbatim-ids` does
not skip the check in a table, because someone who erases damaged ids needs it as much. A total that has an unknown label, in a
column of names, and a number as long as some id, has one sign only; [a later fix](../bugs/lists-other-users-are-erased.md) finds it if it is the exact count.

**Records.** The headings decide first: a text and a label, or `record_id`. Requests have comments and categories too, so those
two names count only with binary values. Without known headings, a column of texts, binary labels and many repeated users decide.
A limit on the share of records that one erasure removes was rejected: it needs a scan before every erasure, and a real wave on a
small cluster exceeds any limit.

## Joined rows and second fields

Two stray quotes in a comment column hid the requests between them. Refusing every line break would refuse ordinary ticket exports, whose
comments have several lines. So each line of such a row is also split with quotes as text, and the row is refused if the id column then
holds another id of the shape that all ids share. The first version took the postal code in `90210",May` for an id; a field with an
unpaired quote now counts as part of the text.

A list of lines such as `2811:gdpr` erased nobody. A longer list of separators cannot fix that, because `auth0|2811`, `Ann Lee` and
`@ann:chat.example` are real ids. The stored records can: for up to 200 lines that hold a possible separator, `erase` previews the lines and
their fields, and refuses the file if more lines match by a field than as a whole. A list of numbers, addresses or UUIDs needs no preview.
A search after the erasure would not delay it, but could no longer see which whole lines had matched.
