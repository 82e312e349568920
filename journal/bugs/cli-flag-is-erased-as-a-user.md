# A mistyped flag, or the value of a flag, was erased as a user

`erase --file list.csv --yes 1` also erased user 1, since `--yes` takes no value. `erase 16 -- dry-run` erased user 16 in place of a
preview, and `erase -- -1001 --timeout-seconds 60` erased user 60. Earlier fixes each matched one spelling of a dash.

The cause is that every word which the parser does not consume is an id. `cli/id_arguments.py` now has two rules for those words. They must
be adjacent and not stand beside `--file`, which covers a value after any flag. None may equal a flag's name once punctuation is removed,
alone or with the next word, which covers every way to split or lose the hyphens. The names come from the parser, so a new flag is covered too.

`erase --yes 1 42` cannot be decided: it is also the ordinary way to erase two users. Cost: a user named `json` or `wait` needs
`--verbatim-ids` or a file when listed with others. Tests: `tests/cli/test_erase_arguments.py`.
