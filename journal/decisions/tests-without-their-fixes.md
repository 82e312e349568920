# Do the regression tests of 0.9.0 fail without their fixes?

At fe9ad117, 236 fixed bugs had an entry that 0.8.0 lacks. For many, nobody had recorded a failure of the test. A model that wrote none of the fixes saw a named test fail for 230 of them.

## Method

| Way | Entries | How |
|---|---|---|
| A mutation | 78 | One condition, call or constant of the fix was disabled in a copy of the tree. This covers the identity, the archive, the bucket's rules, `quorum resume`, certificates and estimates, most of the health, and most entries that the other way did not decide. |
| The earlier source | 152 | The tests of the fix's commit ran on its parent's source, with the commit's new top-level names added so that they import. |

A failure counted if it was an assertion, a wait for the expected state, or the bug's own error. A missing name or argument did not.

## Results

Of 143 mutations, 7 survived the named tests. Each now fails one. Three others seemed to survive, but had not disabled the fix, and were corrected.

| Surviving mutation | Change |
|---|---|
| A restore without a mode leaves no pointer in its backup's archive | A new test on real processes. The tests' own model of a restore had made that call itself. |
| A claim is written without its checksum | A new test flips several bits. The copy already reveals a single one. |
| The leader never reads the archive's position | A new test runs the term's checks. The system test was not tried with this mutation. |
| The store never checks the bucket's rules on a timer | A new test of an idle store. |
| One denial blames a member | A new test of the sequence of problems. |
| The consumer keeps the deliveries of revoked partitions | The test now waits for the second copy of the messages, which the later erasure could overtake. |
| A deposed leader takes its successor for a second writer | A test existed, and the entry now names it. |

Two more tests changed. That of a deposed leader's answer reached only a timeout in its setup, and now fails on its assertion. That of `archive_repaired` now checks the message, which was the whole fix.

A script checked each entry for a finder, a cause, a fix, a cost and tests that exist. 29 lacked a cost, 3 a test's path and 2 a cause. They were added, from the entries' text and without a measurement.

## Not shown

- Six entries have no failure here: the three about races of tests, [the old uvloop](../bugs/sdk-old-uvloop-closes-descriptor-twice.md), [the listener's count](../bugs/listener-counts-opening-connections-twice.md), whose test hung, and [the harness's stalls](../bugs/harness-excuses-its-stalls.md), whose test did not import.
- The earlier source lacks all fixes of a commit at once, and runs the test as it was then. It shows neither that each part of a fix is tested, nor that the test is as strict today.
- One failing test sufficed for an entry. The unchanged tests were not run again as a control. The fault campaigns were not run, nor the tests of older entries that 0.9.0 has fixed, except one.
- Nobody else has checked the three changed tests. Each keeps its assertions and limits.
