# On Kubernetes, a plug-in that exhausts the memory limit kills its whole node

Status: open.

## Found by

The model-run comparison of 0.8.0 with the sources of its outside services.

## How it showed

By reading only. Since 1.28, the kubelet sets `memory.oom.group` under cgroup v2, so the kernel kills every process of a container together (kubernetes/kubernetes#117793). An unpromoted ensemble's jobs could so end several members at once, and again at each retry.

## Cause

The chart runs all roles in one container, with one limit.

## Why it remains

A container cannot create a cgroup of its own under the `restricted` security level. A second container for the trainers needs a node with two supervisors. `RLIMIT_DATA` bounds one process, and not the sum of the slots.
None was built. The kubelet's `singleProcessOOMKill`, from 1.32 on, avoids it.

## Tests

`tests/deploy/test_helm_chart.py::test_trainers_share_no_memory_limit_with_the_quorum`, which is expected to fail. It checks the chart, and exhausts no memory.
