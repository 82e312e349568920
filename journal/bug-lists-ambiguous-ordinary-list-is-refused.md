# `erase --file` refuses an ordinary list that has the form of a faulty one

The title `2026 erasure requests` above four-digit ids stops the list if user 2026 exists. So can a user name without records whose row reads as a header or names another user. Nothing is erased.

Status: open.

## Found by

The independent check of the fixes of lists and imports.

## How it showed

`erase` exits with 1 and names the line. 0.3.0 accepts the title.

## Cause

The title has the form of the request `2811 by letter`, and the row `Gus,Ivo` that of the header `Bearbeiter,Kunde`. If a user is named `urgent`,
the row `eva77,urgent` has the form of `art17,bob`, whose id and note are swapped.

## Fix

None was found. Only the meaning of the words differs, and accepting both readings would skip a listed user or erase another one. Delete the line, and
pass its id, if it has one, as an argument.

Accepting `eva77,urgent` if the next row has the header's order was tried and undone: it erased `art17` and left `bob`, with exit status 0.

## Cost

None.

## Tests

Expected to fail:

- tests/cli/test_erasure_lists.py::test_ordinary_list_with_the_form_of_a_faulty_one_is_erased
