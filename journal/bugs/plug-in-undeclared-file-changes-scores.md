# A plug-in's undeclared file changes, and one version gives two scores

Status: open.

## Found by

The model-run review of the stated limits of 0.8.0.

## How it showed

A plug-in reads a file that it does not declare, and the file changes. Its scores differ for 1 to 30 s, or for good if no probe input depends on the file.

## Cause

`ChangeMonitor` watches only declared files. The periodic probes cover only their own inputs.

## Attempt

[A prototype](../experiments/undeclared_files.py) records the files that Python opens during the load and the probes, with an audit hook, and adds their digests to the pin. Each row changes the file between two processes.

| The plug-in reads the file | Scores differ | Refused |
|---|---|---|
| In Python, at its load | yes | yes |
| In Python, only for an input that is no probe | yes | no |
| With `safetensors`, at its load | yes | no |
| With SQLite, only for such an input | yes | no |
| In Python, at its load, without effect on a score, like a host name or a credential | no | yes |

## Why it remains

The prototype finds one case of four, and stops a correct plug-in. Trainers share the pin's digests, so that would stop its retraining too. The first and the last row open the same files and pass the same probes, so only a declaration tells them apart.

Watching the files within one process would pass the test below and fix nothing: its replacement, or another predictor, reads the new content and matches the pin. A file that only a later input opens cannot be in any pin beforehand.

## Second attempt

[A Landlock sandbox](../experiments/undeclared_files_sandbox.py) lets the process read only the interpreter, the code and the system's directories. It sees native code and late reads too.

| The file is | The four plug-ins above | The correct one |
|---|---|---|
| Elsewhere | Refused | Refused |
| Beside the code | Two scores | Runs |

So it misses a model that ships in a package, and stops each working plug-in that reads a cache or a credential, which 0.8.0 allows. Libraries must stay readable, and nothing marks a file among them as data.
A sandbox also leaves the clock, the environment and the network. Whether a program's result depends on a file cannot be decided by running it on other inputs, so A5 stays an assumption.

## Tests

- `tests/services/test_undeclared_files.py::test_score_is_equal_or_refused_after_a_change_of_an_undeclared_file`
