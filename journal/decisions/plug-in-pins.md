# An ensemble is pinned to what its plug-in has loaded

## The problem

A plug-in loads pretrained weights that Expunge knew nothing about. After the file changed and a predictor restarted, one version
[gave one text 0.884 and 0.122](../bugs/models-pretrained-weights-change.md). `version` and `libraries` cover only what the author remembers.

## What is pinned

| Option | Result |
|---|---|
| Export the base with each shard | 90 MB more in each model of MiniLM |
| Record the files that the constructor opens | Native loaders bypass Python's audit hooks, and caches, locks and logs would be pinned too |
| **Digests of declared files** | Exact, but a plug-in of 0.7.0 declares none |
| Logits under the initial weights | A head that starts at zero hides the whole base |
| Logits after training on the probes | A predictor would have to train, perhaps without the device |
| **Logits under synthetic weights** | They depend only on `compute_logits` and what it has loaded |
| **The state after one probe slice**, for trainers | Covers a base that only `create_state` reads. It is the warm-up too |
| **Logits under the initial weights with their zeros filled**, for predictors | Added after a trial with MiniLM in a full fine-tune: under synthetic weights a shorter truncation changed a logit by only 6e-6, which a deeper model would round away |

The last two depend on the initial state, which an unseeded constructor varies between processes. They are not compared for a plug-in that has failed the
conformance checks, because it could otherwise never retrain. With LoRA, scaling one frozen matrix by 1.001 moved a synthetic logit by 1.8e-4. A probe of MiniLM
takes 0.13 to 0.24 CPU-seconds, and a trainer's fingerprint about 2.

Synthetic floats are multiples of 1/64, so a fixed-point model stays exact on any CPU. They come from BLAKE3, because NumPy does not promise its
generators' streams. Each probe runs twice, and a result that one process cannot repeat pins nothing: otherwise a model that
`allow_nonconforming_model` admits could never train. The comparison has no tolerance, since P3 and P5 have none.

## Who pins

The pins are in the catalog, so jobs, versions, backups and restores carry them without further code. The first report of a role wins, and a predictor
loads no version without a pin. That one rule covers a new cluster, a new ensemble and an upgrade.

- Pinning at the creation, in the gateway's check, misses existing ensembles, and the gateway's hardware may be neither role's.
- A majority would let a rollout outvote the predictors that are right.
- The first design also required equal logits of both roles if their environments read the same. It was dropped, because the environment names no GPU,
  so trainers with one would have been refused for ever.
- Moving the pin automatically when no predictor matches, within a tolerance, is a guess. But without any way to move it, a new CPU type would stop
  predictions for a whole rebuild. `ensemble unpin` removes the pins in a new version. A matching predictor that still runs sets the same pin again.

## Limits that no program can remove

- The first report after an upgrade is trusted. Nothing that 0.7.0 stored says which files its shards were trained with.
- An undeclared change that the probes do not reach, such as one row of an embedding, is invisible. Only a declaration names the file.
- A plug-in that maps a file, or reads it in each call, changes while it runs. A trainer probes before it commits anything. For an undeclared file a
  predictor probes every 1 to 30 s, and may answer wrongly until then, because a probe in each batch would multiply the cost of a prediction.

The first version treated declared files in the same way, and an independent test got 69 wrong replies in the 0.9 s after `cp new old`. A predictor now calls
`stat` on them around each batch. Stopping on any change would stop every predictor that holds the right weights in memory as soon as a deployment copies
the new ones. So a change triggers the probes, and the digests too if the process [may use the file](../bugs/models-changed-declared-file-is-served.md).

## Skipped checks

A start gives the checks of training 5 s, which the first check of a slow model exceeds. The leader names one trainer for each unchecked ensemble in its
assignment, and stores the verdict in the catalog, so a lost trainer only repeats the work. That trainer also sets the training pin of an idle ensemble.
Running the checks in each supervisor would repeat minutes of CPU at every start of every node, and would miss the created ensembles.
