# Pages of the manual of 0.8.0 contradict each other

Status: fixed.

## Found by

Two independent, model-run readings of the manual.

## How it showed

They listed 28 contradictions, and six facts that the manual no longer stated. For example, the list of the only cases in which predictions stop lacked `archive_unreadable`.

## Cause

A behavior is described on several pages, and only some of them had its exceptions.

## Fix

Most statements got the exception that another page or the code has. Two had a fix in the product: the [commit of a Kafka erasure](kafka-erasure-committed-before-archive.md), and [a plug-in that crashes a predictor](serving-candidate-crashes-predictor.md).
A later model-run reading compared each of the 28 with the pages, and some with the source. It ran no cluster for them. 25 were settled, and three were still false:

| Statement | Now |
|---|---|
| P6 excepts only an archive that cannot be written. | It links to all three waits for the archive. They were already described below its table. |
| Processes that match a plug-in's pin give one score. | It names the [open bug of undeclared files](plug-in-undeclared-file-changes-scores.md). |
| A plug-in cannot stop another ensemble's predictions. | It names the [open bug of a pod's memory](helm-plug-in-memory-kills-node.md). |

These three edits correct the pages, and change nothing in the product.

Three of the six facts are stated: no core dumps, no swap, and the mode of `cluster.json`. Three are not, which makes no page false: the handling of a 404 without an S3 error code, the delay before `up` restarts a process, and its failure on a port in use.

The readings also listed 29 ways in which the promises are weaker than those of 0.3.0. Those are not false statements, and were not compared again.

## Tests

None was added. `tests/test_documents.py` checks the links and the pages' sizes, and not what they say.
