# Subpackages, a manual of short pages, and a generated reference

## The problem

`control/` had 52 modules in one directory, `data/` 63 and `storage/` 41, so a new line often did not know its package. 39% of `data/` was file readers that only the
command line uses. The manual had 21 flat pages with a median of 10.5 KB, and two thirds of the README were known issues.

## The move

One script moved 161 modules, mirrored the tests, and renamed about 40 identifiers, before any other change of this release. `lint-imports` has a contract for each of the three
packages, and each is exhaustive, so a new module must name its layer. The layout needed no import to be changed.

Strict mypy, the import contracts and 3,744 unit tests passed, and still the move broke two things:

- Every `erase --file` failed with a circular import. The list code and the readers imported each other, which had worked while they were one package. pytest hid it, because
  its collection imports the readers first. Importing each module alone in a fresh interpreter found it.
- The fault harness names functions in strings without the package, which the script did not match. A test now resolves each of those names.

So a scripted move needs one cluster test and one real command before it is merged, not only the unit tests.

Journal entries keep the paths of their time, and the test of paths skips them.

## The manual

A script cut the pages at their headings and rewrote every link, so that no fact was lost; the text was then revised page by page. A test keeps each page under 8,000 bytes. Each runbook is a page.

The commands, the configuration and the routes are generated by `scripts/generate_reference.py`. The keys' descriptions are the comments in `config.py`, and a key without one fails
the generation. The routes come from the `/openapi.json` of a real one-node cluster. Building the route tables with a mock context would be faster, but would be a second way to assemble a gateway.

The changelog went from 56 KB to 9 KB. The steps of earlier releases that still apply, most of them checks for data that an old bug has left, are one page of the manual. The
lists of earlier fixes are in the git history and in `bugs/`.

## Fixes that were lost

A branch with 31 further fixes of 0.7.0 was never merged, and only its list of names survived. Each loss and wrong answer on that list was reproduced again or disproved, under the rule of its kind. The entries are in `bugs/`, and those of restores in the entry on the required archive.
Three items were not looked at again: `restore-restored-member-counts-as-lost`, whose flag no longer exists; `cli-write-only-terminal`, a regression of a fix that main never had; and a report that in one outage of
the bucket, predictions stopped a lease earlier than documented.
