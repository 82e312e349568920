# The container image and the Helm chart

## Kernels in the image

A node without cached kernels starts in 41 s. Numba's cache has three properties that an image must respect:

- It is keyed by each source file's modification time, and a layer keeps whole seconds. The build sets whole seconds before it compiles.
- Numba uses only a writable cache. The entry point copies it to `/tmp`. A copy on the data volume would survive a change of CPU, but merging a new image's files into it could pair one
  build's index with another's machine code.
- It is keyed by the CPU's name and features, so no list of targets can match every machine. The default is the building machine's CPU, where a mismatch costs only the compilation. A default of `x86-64-v3`
  would start fast everywhere on x86, and silently give up AVX-512.

Selecting that CPU with `FROM stage-${ARG}` failed: buildah 1.28 skips the stage as unused. A shell file that the entry point reads replaced it.

## The chart

| Decision | Alternative | Why |
|---|---|---|
| One StatefulSet, with the zone from the pod's label | One for each zone | A disruption budget does not limit rollouts, so three sets would restart three nodes at once |
| The label needs Kubernetes 1.35 | An init container that reads the Node | That needs a ClusterRole and a client of the API in the image |
| An empty `--zone` is an error | It means no zone | A missing label would silently leave the copies unspread |
| The predictor's readiness is the startup probe | An `exec` probe for both | A pod has one readiness probe. The startup probe also holds the liveness probe back while a node waits for its peers |
| A `pre-upgrade` Job drains surplus nodes | A `preStop` hook | A pod cannot tell a scale-down from a restart, and the grace period would end a long drain |
| Volumes are retained | `whenScaled: Delete` | `kubectl scale` would delete three undrained volumes at once |
| KEDA | A HorizontalPodAutoscaler | It does not scale to 0, and needs a metrics adapter anyway |

## What ran

No container runtime works on the development machine: `podman run` was refused a resource limit, and a kubelet would change the machine's cgroups. `journal/experiments/helm_chart.py` therefore has the real
controllers of Kubernetes 1.34.3 create, schedule, roll and evict the pods, and runs each rendered command from a copy of the image's `/opt/expunge`, in namespaces. One run, on six CPUs of a busy machine:

| Step | Time |
|---|---|
| `helm install`, until five pods had been ready for 10 s | 25 s |
| A change of the configuration, rolled over five pods | 99 s, of which 50 s are `minReadySeconds` |
| From SIGTERM to the next pod's first grant | 5 s |
| The drain from seven nodes to five, with 600 records | 10 s |

A second eviction was refused with 429. None of 5,373 predictions failed. All 981 lines of the nodes' standard output were JSON, and none had a message's text or a user id.

A second run used an image with `CPU_NAME=x86-64-v3` and the extra `kafka` (930 MB), and the chart after its tokens became files. Its steps took 29, 96 and 11 s, and none of 5,226 predictions failed. The kernel cache of the first pod
was afterwards identical to the image's, so that pod had compiled nothing. Both images ran on the CPU that built them.
