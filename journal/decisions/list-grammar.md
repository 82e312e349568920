# One grammar for erasure lists, and a count for the rest

## The problem

After 30 fixes, the list reader had 11 files and 1,484 lines. It knew "total" in over 20 languages, parsed dates in titles, and asked the
cluster which of two readings named more users. A short test still found three new ways to erase a wrong user or miss a listed one, and
`500,王伟` as a last row was refused as a total. The two open bugs were mirror images: `Samtals,500` and `Cher,500` have one structure, so every
rule that refused one refused the other.

## Options

| Option | Result |
|---|---|
| More guesses | Not tried again. Each of the last three rounds of fixes caused a regression. |
| Header on line 1 only, no empty rows, always `--count` | Simplest, but it breaks every script and most saved spreadsheets, also where nothing is ambiguous. |
| Erase nothing if any id is unknown | Real lists have users without records. It also misses the total, since 500 is a user. |
| **Decide only whether a list could be misread; if so, ask for its count** | Chosen. The program never chooses between two readings, so a false alarm costs a flag and not a refusal. |

`files/lists/ambiguity.py` knows no word of any language. It needs one form for all ids, and then excludes headings (words), totals (numbers up
to the line count, sums of adjacent runs by prefix sums, and short numbers beside other cells) and several fields. The list code went from 1,484
lines to 775, of which the CSV grammar and the command's own checks are most. `--multiline-quotes` is gone.

## What the tests changed

Every list that the old tests refused is still refused without `--count`, except `Ann,` above a header when no user `Ann` exists. The old
property test now also passes the true count, and that found two mistakes that leave the count unchanged:

- With a column position, a header that was sorted down among the rows: the first request was skipped, and the header was read as one. So a position now
  needs a word as its heading and no word among the ids, whatever the count.
- `cat` of a file without a final line break turns `u7` into `u7user_id`. That is refused whatever the count.

`--count` counts rows and not distinct users. With distinct users, five requests of which one repeats, plus a total, would pass as 5.

The first version reported the first line with any second reading. In a list of short numbers that was always line 2, which sent the reader to
an innocent row. It now reports unusual lines first, and otherwise says that the whole list is of a kind that needs a count.

## One question still goes to the cluster

`Urgent: 28` and `Week: 28` above long ids have one structure. The old tests refused the first if user 28 exists, and accepted the second by a list of
words. Without a lookup, a listed user would be skipped silently. So every fragment of a title is previewed, and a title that names a user
needs the count. The cost falls on clusters with small sequential ids, where `Requests of week 12` now needs `--count`. Full dates are
exempt. Years were too, until an independent test skipped the stored user of `2026,gdpr` above long ids. The lookup never selects a reading. If the records cannot be read, the list needs its count, where it used to be erased with an error afterwards.

That test, of 112 new lists, also showed that the first version trusted the count too far. `48213907 gdpr` or `bo@x.orgemail` is one line and one
request, so the true count accepted it, and the user was missed with exit status 0. An irregular id that names no user, although a part of it does, is now refused
whatever the count. Refusing every irregular id without records was rejected, since lists of mixed forms have many.

The command also used to guess the cluster's id type by trial. It now asks `POST /v1/id-checks`, so an id that fails `user_id_pattern` in a later
part of a long list is refused before the first part is erased.

## What no program can decide

- A row whose id and another cell are swapped, if both have one form. The file is then byte for byte a valid list of other users.
- A damaged id that still has the ids' form, such as `3.cy@x.net`, and a footer that has it, such as a contact address below addresses. An empty row does not mark
  the end of a list, since lists have those between requests. The output counts the ids without a match.
- Two mistakes that cancel in the count, such as a request in the title and a total at the end. The operator has been shown the first.
- A title of one word that is meant as a request for a user without records. Nothing stored is missed; only later records are not suppressed.
- A count that is copied from the command's own output confirms nothing. The manual says to take it from the list's source.

## Exit status 3

An erasure in which no id matches is almost always a wrong column or a wrong cluster, and it used to exit with 0. It is still recorded, since the records may
arrive later. With `--wait retrained` the counts of the retrain decide, at no cost. With `--wait acknowledged` there are none yet, so a preview runs first:
of the first id, which reads one shard, and of the whole list only if that one is unknown.
